# H99: one unfinished write blocked the reads of a region's other rows

Status: open. The reported cases are fixed. Reads still wait once a cell that a pending write has read is past its TTL.

- **Found by:** an independent model tester, recent fixes of expiry. The fix of [K10](bug-K10-expired-cells-during-outage.md) caused it; release 0.4.0 returns the expired cell instead.
- **Symptom:** One of three servers died during an increment, or as the owner during any write. A get of another row, with a live cell and one that expired later, waited for the third server.
- **Cause:** A read of an overdue cell waits until the region has stored the time. A region stored none while it had undecided records, or any pending write that had read its row.
- **Fix:** A pending write stops the clock only at the first expiry among the cells that it read. A region with undecided records commits its clock after a refused read. Their rows are unreadable, so they restore nothing that a read has omitted.
- **Tests:** `TestCellsExpireUntilTheExpiryOfTheCellOfAPendingAppend`, `TestCellsOfOtherRowsExpireWhileTheTailIsUndecided`. `TestOtherRowsStayReadableAfterTheCellOfAPendingAppendHasExpired` is expected to fail.
- **Cost:** Up to one commit a second for each such region that is read, one at a time on each server.
- **Remains:** The bound is the read's oldest timestamp plus the shortest TTL of its families. It has passed already for a condition that reads only keys, or a cell that only `min_versions` keeps.
- **Not tried:** A separate TTL clock for the rows of pending writes would let the others go on. Gets and scans would then need two clocks.
