# Checks of racks, copies on the disks, and invariants

**Decision.** `verify` and the simulation read the disks whenever the status reports full replication (`internal/testing/copycheck`). They draw racks from the seed, and fail whole racks, refuse connections to live nodes and fill disks. The build tag `invariants` adds assertions and lowers size thresholds by seed.

## Problem

Independent tests of 0.3.0 found three faults that no seed could produce: all copies in one rack under a healthy status, a dropped table's missing copies that nobody counted, and a sealed log that was never replaced. The checks had no racks and no refusals, kept no snapshot for longer than a few seconds, and took the status's word for a repair. Their data was too small for a Ribbon filter, a wide row or a log fragment.

## Does each check find its fault?

The simulation on 962460b, which precedes the fixes of placement, status and full disks, with the fix of the seal (cd3e099) reverted:

| Fault | Run | Failed seeds |
| --- | --- | --- |
| Copies in too few racks | all kinds; two seeds in three have racks | 14 of 40 |
| Sealed log of a live server | `refusal_and_leader_change` | 24 of 30 |
| Uncounted copy of a dropped table | `empty_disk` | 0 of 30 |
| | a script that empties disks as soon as the status allows | 0 of 12 |
| | that script, with lagging followers in a quarter of the seeds | 1 of 24 |
| Full disks | `all_disks_full`, `all_disks_nearly_full` | 0 of 30 |

The wrong guess was that a dropped table and emptied disks would suffice. That fault also needs a follower whose view lags behind the leader's, and the model of the metastore had at most 2 ms of lag. It now has up to 100 ms in one seed of four.

The full-disk kinds show that no promise breaks and that the cluster recovers. They do not require that deletions succeed meanwhile, so 0.3.0 passes them.

## The audit

| Option | Result |
| --- | --- |
| Call the placement function | Rejected: its mistakes would cancel out. The audit decodes the records and counts by itself. |
| Stop the load first | Rejected: the false status lasts seconds, just after a rejoin. |
| Read the metastore before the status and after the disks, and report what lacks copies under both | Chosen. |

The first version failed one run wrongly, probably because an owner had dropped three flushed segments from memory and had not yet stored that. The audit now omits a segment that is truncated within 500 ms, which happened twice in 400 seeds. It exempts a disk that a fault has corrupted, and cannot tell an active segment from a standby, so it requires only two racks of open segments.

## Thresholds

`invariants.DrawThreshold` is a package variable's initializer, so one process has one value; the simulation has a process for each seed. Fields in each configuration would have let parallel tests differ, at the price of seven more options through four layers. Six seeds together now execute every function of the Ribbon filter and the queueing of log fragments.

A fragment threshold of 128 bytes failed 2 of 300 seeds through its own fault. A region reuses the buffer of a small record, which the log then retained; and four fragments of 32 bytes per round trip took minutes for one long value on a slow link. The log now copies such records, and the threshold is 16 KiB.
