# H1090: remote reads of a file waited for one slow holder

Status: fixed.

- **Found by:** the logs of 60 machines at 74eea8e2.
- **Symptom:** A server was falsely fenced, and registered again 0.2 s later. Gets of 67 of its regions took up to 3.6 s for the next 4 s, of which up to 2.9 s were work on their new owners.
- **Cause:** Both other holders of those regions were slow, so the regions went to 12 servers without their files. A remote read asks the holders that are not marked as slow first: the returned server, whose host now withheld 40% of its time. It asked the next one only after a timeout of 2 s. That last step is inferred, since a read does not log its calls.
- **Fix:** A remote read also asks the next holder after 50 ms, plus the time for its bytes at 4 MiB/s. Such regions now also have [a standby](bug-H1005-regions-without-standbys.md), which has loaded their indexes and hot blocks.
- **Test:** `TestRemoteReadDoesNotWaitForLateHolders`, and a mutant.
