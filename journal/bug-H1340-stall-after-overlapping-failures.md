# H1340: a failure beside evictions stalled some regions for seconds

Status: fixed for the causes below. A second failure within one to three seconds still replays logs, and a region without a healthy holder still reads from slow machines.

- **Found by:** [the second run on 60 servers](where-the-time-goes.md#the-second-run), at b86a6589.
- **Symptom:** A rack of ten servers was cut off while other servers were evicted as slow. Some regions stalled for 2.3 to 2.6 s. That run was not traced, but later ones on 24 and 60 servers had such stalls of 1.1 and 13.6 s.
- **Cause:** Regions opened without a standby.
  1. A recovery left a successor's standbys unused once it had 1.45 times the mean number of regions.
  2. The standbys that an eviction had ended took 2.5 s to replace.
  3. A slow server was fenced although no healthy server had the files or the standby of some of its regions. Their new owners read the files from slow holders.
- **Fix:** A recovery always promotes the standby. Lost standbys are replaced by unpaced flushes while a server is slow or several are down. An eviction demotes at once, but waits up to 15 s with its fence until each region has a standby or its files on a healthy server, and up to 4 s for every standby. [The measurements](overlapping-failures.md).
- **Rejected:** A second standby, and a shared or wider read of the log.
- **Cost:** A successor can exceed 1.45 times the mean until moves relieve it. The flushes make more reads slow in the second after an eviction. A slow server keeps all its regions while it builds those standbys.
- **Test:** `coordinator/overlapping_failures_test.go`, and its mutants.
