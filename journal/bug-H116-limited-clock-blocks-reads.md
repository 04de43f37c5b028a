# H116: with two servers, reads waited after a hold of expiry or a backward step

Status: fixed. Before `upgrade finalize` the wait remains, as a case of [H105](bug-H105-read-of-expired-cell-waits.md): an earlier release would return the omitted cell as the next owner.

- **Found by:** an independent model tester, fixes in the region server. The fix of [K10](bug-K10-expired-cells-during-outage.md) caused it.
- **Symptom:** One of three servers died before `clock confirm`, or just after cluster time had stepped back by 20 s. A get of a row with an expired cell waited for that server.
- **Cause:** The expiry limit of a region's last record replaced the TTL clock of its manifest, so such a region committed no clock.
- **Fix:** It commits its clock too. Later commits and a new owner take the later of the two.
- **Tests:** `TestCellsExpireWhileTheLogStallsAfterARecordWithAnExpiryLimit`, `TestCellsExpireAfterAnUndecidedRecordThatHeldExpiry`. `TestHeldExpiryStandsStillWhileTimestampsAdvance` now expects the wait only before the finalization.
- **Cost:** These regions commit as often as other stalled ones.
