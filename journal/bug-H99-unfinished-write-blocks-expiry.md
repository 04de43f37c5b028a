# H99: one unfinished write blocked the reads of a region's other rows

Status: fixed.

- **Found by:** an independent model tester, recent fixes of expiry. The fix of [K10](bug-K10-expired-cells-during-outage.md) caused it; release 0.4.0 returns the expired cell instead.
- **Symptom:** One of three servers died during an increment, or as the owner during any write. A get of another row, with a live cell and one that expired later, waited for the third server.
- **Cause:** A read of an overdue cell waits until the region has stored the time. A region stored none while it had undecided records, or any pending write that had read its row.
- **Fix:** A region commits its clock despite pending writes. Once a cell that such a write has read may have expired, that row keeps an earlier TTL clock until the write is durable, and so do compactions. A read of the row is refused only if the two clocks give different cells. A region with undecided records commits its clock after a refused read. Their rows are unreadable, so they restore nothing that a read has omitted.
- **Tests:** `TestOtherRowsStayReadableAfterTheCellOfAPendingAppendHasExpired`, `TestRowsOfPendingAppendsStayReadableWhileMinVersionsKeepsTheirCells`, `TestCellsOfOtherRowsExpireWhileTheTailIsUndecided`. `TestScanStopsAtTheExpiredCellOfAPendingAppend` and `TestCompactionKeepsTheExpiredCellOfAPendingAppend` guard the other direction.
- **Cost:** Up to one commit a second for each such region that is read, one at a time on each server. A scan page ends before and after each row with an earlier clock. A write that reads a cell with a TTL copies its key.
