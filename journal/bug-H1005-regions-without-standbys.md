# H1005: regions lack a standby for seconds after each change of their holders

Status: not reproduced by a test, and not fixed. It was seen on 60 servers, and its cause is inferred from their logs and the code.

- **Found by:** the logs of 60 machines with 8,000 regions of 40 MB and 4,000 clients, at db6ba24d. Their hosts withheld 40 to 80% of some machines' time.
- **Symptom:** A paused server's 167 regions were assigned in 88 ms, but 39 had no standby, and took about 900 ms to replay its log. Later, servers that had just been readmitted took 1 to 4.5 s for such regions.
- **Cause:** The successor is a function of the holders that are live and not slow, so a failure, an eviction and a readmission each change it. The owner then drops the old feed, and the new one needs a flush. That waits 5 s while a holder is down or the region is displaced, and then for the background budget. In the 2.5 s before this pause, one peer had been fenced and had registered again, and two servers had been readmitted. A move in progress also starts no feed, and [moves lasted for minutes](bug-B1001-replica-moves-accumulate.md).
- **Not tried:** An owner could keep its feed to a healthy holder until the new one is complete. The leader would then have to learn who has the standby, which it now computes.
- **Related:** Six of 60 clean stops ended with "too few servers are live and active", as when both other holders of a region are slow or down. Such regions are recovered without a standby.
