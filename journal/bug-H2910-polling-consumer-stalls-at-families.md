# H2910: a consumer that ended each call at its first heartbeat never passed a change of families

Status: fixed.

- **Found by:** an independent model tester. Release 0.6.0 has it too.
- **Symptom:** After a table got a family or a TTL, each call returned one heartbeat with the token that it was given. After 300 calls the consumer had 2 of 6 changes, and no error.
- **Cause:** A new feed stops at the report of such a change in its first round, and passes it in a later one. The gateway sent a heartbeat after every first round.
- **Fix:** A call that resumes at tokens sends no heartbeat until its watermark has advanced, or 5 s have passed. That holds whatever needs several rounds.
- **Rejected, by reading:** Storing the passed schema version changes the token's format. A feed without the stop would let one range pass the drop of a family before another, whose row deletions would then omit that family.
- **Cost:** A resumed stream whose watermark stands still gets its first heartbeat after 5 s, even with a shorter `heartbeat_duration`.
- **Test:** `TestPollingConsumerPassesChangesOfFamilies`.
