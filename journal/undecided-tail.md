# A log tail with fewer than three copies stays undecided

**Decision.** A record is replayed only after it has had three copies. With fewer than three machines, recovery stores an upper bound for the log's end and assigns the regions anyway. The rows of the records below that bound that may be unacknowledged are unreadable until a third machine has them, or until they are known to be lost.

## Problem

Recovery copied the tail to every live machine and made it final, even if that was one. Simulation seeds 20009 (e2cbf3b) and 820958 (8d7872c) then lost that disk. The final length named records that no server had, so the regions waited with every node running. `accept-data-loss` refused live servers, and after a stop it reverted a value that had been read.

## Options

Compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| Discard the tail | A survivor cannot tell whether it was acknowledged. |
| Wait for three machines | One death in a cluster of three stops a third of all reads. |
| Expose a record with two copies | Every other datum survives two lost disks. |
| Withhold the rows of everything above the stored closed position | That position trails by up to 8 MiB, which is all of a small table. |
| Store the closed position whenever the log is idle | Metastore writes then follow the write rate of every server. |
| **Withhold the rows above the acknowledged position that the replicas heard** | |

The position costs 8 bytes an append. The last batch before a pause needs a frame of its own, without a sync. Sent always, it would double the frames of a lone sequential writer. Sent only after an idle period, it would miss a server that is killed directly after a reply. So it precedes the reply for up to 20 pauses a second, with a burst of 100, and otherwise waits for the sender's 10 ms poll. No design removes the window without a second round trip before each acknowledgment.

## Rules that follow

- **The bound never grows.** A region without a record below it accepts writes at once. A longer copy that returned later would put old records under new ones.
- **A region with undecided records accepts no writes**, because their sequence numbers depend on the decision. Writes need three machines in any case. The owner replays the region again when the log is final, instead of applying the records to the open region: that needs no second way to start a region.
- **A corrupt copy is a lost copy.** Recovery had treated it as a server that does not answer, and so waited for a live server until its restart. An I/O error still counts as no answer, because it may be transient.
- **A loss on a live server is accepted once**, for what every holder reports absent at that moment. A stored flag would let a later recovery ignore that server while it is merely silent. Damaged files are kept, since most of their blocks are readable.

The acknowledged position is not stored. If every replica has restarted, all three must answer in any case, and what all three report stands in for it.

## Checks

`internal/server/undecided_tail_test.go` scripts one and two survivors, puts and range deletes, a new owner and leader, and an empty, old or truncated disk. The log's own simulation had excused a tail with too few copies; it no longer does.

On three real servers, with a put that one survivor held, and that survivor's disk then emptied:

| | Other rows, one server live | That row, one server live | All three live again |
| --- | --- | --- | --- |
| 0.2.0 | read | the unacknowledged value | region unavailable |
| now | read | waits | the acknowledged value, at once |
