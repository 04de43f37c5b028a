# H1005: regions lacked a standby for seconds after each change of their holders

Status: fixed. The figures after the fix are from cluster tests.

- **Found by:** the logs of 60 machines with 8,000 regions of 40 MB and 4,000 clients, at db6ba24d. Their hosts withheld 40 to 80% of some machines' time.
- **Symptom:** A paused server's 167 regions were assigned in 88 ms, but 39 had no standby, and took about 900 ms to replay its log. Six of 60 clean stops ended with "too few servers are live and active". At 74eea8e2, 67 regions of a fenced server had two slow holders; they replayed for 390 ms, and then [stalled for 4 s](bug-H1090-remote-reads-wait-for-one-holder.md).
- **Cause:** The successor was a function of the holders that are live and not slow. Each return and readmission changed it, the owner dropped a working feed, and the leader selected a server whose standby did not exist yet. The flush for the new feed waited up to 7 s for a restart, and then behind copies. A region with two slow or absent holders had no successor.
- **Fix:** The owner reports where the standby is, keeps a usable one, and may put one on a server that is no holder. See [standbys under churn](standbys.md#under-churn).
- **Test:** `coordinator/standby_churn_test.go`, and five mutants.
- **Remainder:** A region has no standby for about a second after its takeover, and for about three after its successor's failure; for five to six if nothing else has failed. [H1340](bug-H1340-stall-after-overlapping-failures.md) later shortened the first. The leader avoids a server for a minute after an impairment, which the owners do not learn, so their standbys on it are useless for that long.
