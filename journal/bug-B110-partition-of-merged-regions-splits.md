# B110: a change stream's partition split with few regions

Status: fixed.

- **Found by:** an independent model tester, clients; confirmed on real processes by a model developer.
- **Symptom:** A consumer had a backlog of 20 MB, and its table's region split at a new key and merged again between its calls. The 16th call closed with `new_partitions`, at two regions. Release 0.4.0 does the same. Without splits and merges, 59 calls did not.
- **Cause:** The gateway split a partition whose cursor had over 16 positions. The positions of merged regions join only once they are equal, and under a backlog each advanced by its own pages.
- **Fix:** With over 16 positions, the gateway asks the owners for the regions. It reads each region once, from its earliest position, and skips the changes that the token covers. The leading positions thus wait until the others join them. Only over 16 regions split the partition.
- **Rejected, on paper:** Counting regions alone leaves the memory of a round unbounded. Stopping the leading positions in the client's feed changes the rounds of every consumer. One position for the whole partition could be a time that a region refuses after a `declare-gone`.
- **Cost:** One more round of requests for each such call, and before each split. Sent changes are read again until the earliest position has passed them. A token may have 64 positions.
- **Limit:** Positions that are really ahead of the backlog cannot be joined. Beyond 64, the partition closes because its token grows too long, as the manual says.
- **Test:** `TestPartitionOfMergedRegionsDoesNotSplit`, `TestTokensOfManyPartsOfOneRegionResumeExactly`.
