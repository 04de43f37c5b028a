# H1340: a failure beside evictions stalls some regions for seconds

Status: not reproduced by a test, and not fixed. Its cause is inferred.

- **Found by:** [the second run on 60 servers](where-the-time-goes.md#the-second-run), at b86a6589.
- **Symptom:** A rack of ten servers was cut off while other servers were evicted as slow. The regions that had first belonged to three servers stalled for 2.3 to 2.6 s, and the others for at most 0.7 s. One successor logged requests of 2.3 s.
- **Probable cause:** Those regions had no standby outside the rack, and replayed their logs. On one machine, two evictions under 0.2 s apart left 16 or 17 regions without a standby, and their reads took 594 and 743 ms. A region has one standby, and its replacement needs a flush. This is what remains of [H1005](bug-H1005-regions-without-standbys.md).
