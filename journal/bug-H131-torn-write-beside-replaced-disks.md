# H131: a torn write beside replaced disks needs an accepted loss

Status: limit. `TestTornWritesBesideAReplacedDiskNeedAnAcceptedLoss` asserts the wait. Since 0.6.0, a sole original disk causes it even without a torn write.

- **Found by:** a model engineer, as the remainder of [H123](bug-H123-earlier-damage-blocks-later-log.md).
- **Symptom:** All three processes of an open segment end. Before its recovery, one or two of their disks are replaced or declared gone. A power loss or a failed sync has torn a write on each other one, or a failed write has left a gap below later records, which is the cost of [L69](bug-L69-declaration-truncates-damaged-log.md). The regions wait for `--accept-data-loss`, which then drops nothing that was acknowledged.
- **Cause:** Recovery takes no disk for a complete copy if its damage may hide a record of the log. That is the fix of [L88](bug-L88-damaged-last-entry.md).

**Proof that no recovery can decide this case.** Take two histories that are equal until the last write is issued to all three disks. In the first, the power fails, and one sector of that write keeps its zeros. In the second, the write is synced and acknowledged, the power fails, and damage then zeroes that sector. Both lose the other disks. Nothing is written between a sync and its acknowledgment, so the remaining disk and the metastore are equal in both. Going on in the first therefore drops an acknowledged record in the second, which only `--accept-data-loss` may do.

The same holds for damage that only release 0.4.0 or earlier has seen, which stores no damage record: the first start of this release cannot date it.

**The proof does not cover every wait.** Two cases could be decided, and wait too. A process that survives a failed write knows that it acknowledged none of it, but does not store that. And of two remaining disks, one may be torn only within entries that the other has intact, while its end mark shows that it has no later one.

**Rejected.** Each of these makes the histories differ.

- A second synced write before each acknowledgment doubles the latency of the log.
- A synced pattern in all unwritten space, so that a torn sector differs from a zeroed one, writes the journal twice.

**The simulations** had required recovery in this case. They now take from the simulated disk which writes it tore, and expect the wait only if every disk of an open segment is replaced, or has a journal file that was torn or corrupted since the segment's process began and still existed at the next start. The log's simulation also expects it for records above a gap, which its seed 3030 has. It then accepts the loss, and still requires every acknowledged record. The cluster's simulation brings back the original disks after 5 s, and keeps all its checks. With only power losses and empty disks as faults, 3 of 250 seeds needed that.
