# H110: an alteration with two servers blocked reads of expiring cells

Status: fixed.

- **Found by:** an independent model tester, histories. The fix of [K10](bug-K10-expired-cells-during-outage.md) caused it.
- **Symptom:** One of three servers died under writes, and a family was added. 25 to 75% of the gets of other rows then timed out.
- **Cause:** The alteration pauses a region's writes and flushes, which waits for the pending records. A paused region committed no clock.
- **Fix:** A region commits its clock during that flush too. The operation that has paused it reads the clocks only afterwards. The longest get of the same load took 110 ms.
- **Test:** `TestCellsExpireWhileASchemaChangeWaitsForTheLog`.
- **Cost:** A flush of over a second in such a pause can cause a commit a second.
