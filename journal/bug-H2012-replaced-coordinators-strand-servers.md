# H2012: after three quick replacements of coordinators, the servers never found them

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** All three coordinators moved to new addresses within about 3 s. The servers stayed without coordinators until their restart, and the next crash had no failover.
- **Cause:** A server learned the addresses only by polling those that it knew.
- **Fix:** The leader sends the addresses with each request for a report. A server adopts them if no coordinator that it knows can read the stored list for 5 s.
- **Rejected:** Adopting every suggestion: a deposed leader's list is stale, and has no machine ids.
- **Cost:** The leader polls only live servers. One that is fenced during all replacements still needs a restart with the new `--coordinators`.
- **Test:** `TestDirectoryAdoptsASuggestionOnlyIfNoKnownCoordinatorAnswers`.
