# B110: a change stream's partition splits with few regions

Status: open. `TestPartitionOfMergedRegionsDoesNotSplit` is expected to fail.

- **Found by:** an independent model tester, clients; confirmed on real processes by a model developer.
- **Symptom:** A consumer had a backlog of 20 MB, and its table's region split at a new key and merged again between its calls. The 16th call closed with `new_partitions`, at two regions. Release 0.4.0 does the same. Without splits and merges, 59 calls did not.
- **Cause:** The gateway splits a partition whose cursor has over 16 positions. The positions of merged regions join only once they are equal, and under a backlog each advances by its own pages.
- **Rejected on paper:** Counting regions instead leaves the size of a token and the memory of a round unbounded. Joining unequal positions repeats or skips changes. The feed would have to stop the leading position until the other has reached it, which changes the rounds of every consumer.
