# B23: a server of 0.3.0 acknowledges an expired cell

Status: fixed. [No server of 0.3.0 runs beside 0.6.0](one-earlier-release.md), and every later server refuses the cell itself. The client's check, which the rest of this entry describes, is deleted with its tests.

- **Found by:** independent model tester, upgrade.
- **Symptom:** During an upgrade from 0.3.0, `put` with a timestamp in milliseconds succeeded, and no read returned the cell.
- **Cause:** The refusal is a flag of the operation, which 0.3.0 ignores.
- **Fix:** Servers report the cluster version with their routes. Until it is 2, the client checks explicit timestamps against the table's TTLs. Before it refuses one, it looks the TTL up again and asks for cluster time.
- **What remains:** The cell is sent if the client has no read right, if the lookup takes over 1 s, if the TTL was lowered in the last 20 s, or if it has not expired by the client's clock or at the time of a caller's request id.
- **Rejected:** Refusing every unchecked write would stop every explicit timestamp of a client without the read right. An encoding that 0.3.0 rejects would stop those of all clients.
- **Attempt:** A lookup before every such write closed the case of the lowered TTL. But while no coordinator answered, each write then took 1 s instead of under 10 ms, so it was dropped.
- **Second attempt:** The lookup was repeated only for cells over a minute old, and not after a failed periodic one. The test below passed, and current cells took no longer. But 100 writes of hour-old cells made 101 calls to the leader instead of one, and a write took 1 s just after the coordinators had stopped. Servers of 0.4.0 report no cluster version, so every backfill there would pay that. It was dropped.
- **No complete fix exists:** Without the read right, a client gets the same replies from 0.3.0 under every TTL. It cannot refuse the expired cells alone.
- **Test:** `TestExpiredCellIsRefusedAtClusterVersion1`, `TestExpiryCheckRefusesNothingThatAServerAccepts`. `TestExpiredCellIsRefusedAtClusterVersion1AfterALoweredTTL` is expected to fail.
- **Cost:** At cluster version 1, and with servers of 0.4.0, a writer of explicit timestamps looks up its table every 10 s. Its first write, and one after a pause, waits for that, at most 1 s. Without a leader of 0.4.0 or later, a client with a fast clock refuses a cell that much too early.
