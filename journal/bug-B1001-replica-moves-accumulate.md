# B1001: moves of replicas overloaded the emptiest server

Status: fixed. The fix has not run on those machines.

- **Found by:** the logs of 60 machines with 8,000 regions of 40 MB and 4,000 clients, at db6ba24d. Their hosts withheld 40 to 80% of some machines' time.
- **Symptom:** Some 200 regions moved "to other replicas" under full load, with 19 moves in flight on one owner. The receiver ran out of request memory, and 125 moves failed. Its free space fell from 9.3 to 6.7 GiB, the least of all, and 45 replicas then moved off it again. In the next 20 minutes 1,715 such moves succeeded, and over 2,400 steps failed for a receiver's memory or timeout.
- **Cause:** A pending move counted only against the region's owner, whom the planner did not check. So each pass, every 2 s, planned another GiB for the same receiver. A difference of 5% started this at any utilization.
- **Fix:** A pending or planned move counts on its sender and its receivers, and a move for the disks or the successors involves no server that has two. Unless the source is 5 points above the mean, the receiver's free fraction must be a third larger: a difference of 11 points at 67%, and of 5 from 85% on. That third is judgement.
- **Tests:** `TestReplicaMovesDoNotAccumulateOnASlowReceiver`, with 15 concurrent moves before and 2 after, and `TestReplicasMoveOnlyForFreeSpaceThatMattersAndFewAtATime`.
- **Failed attempt:** The wider difference for every source. The small disk of `TestDisksOfUnequalSizeFillEvenly` ended with 27 MiB free instead of 33, and was high in half of the runs, with or without the limit of two.
- **Cost:** Such moves fill a server by at most two regions a pass, and not at all from disks near the mean and below 25%. Moves for the counts are unchanged.
