# B84: alterations made the instants of a hold of expiry unrestorable

Status: fixed.

- **Found by:** independent model tester, restores.
- **Symptom:** `snapshot restore --at` restored an instant during a hold, and refused it six alterations later.
- **Cause:** The fix of [L91](bug-L91-start-of-a-hold-is-approximate.md) needs the first base of the hold, but the limit of seven bases preferred to delete it.
- **Fix:** A snapshot records its hold, and the leader deletes another base if that loses no instant. One exists while the retention has up to two holds.
- **Test:** `TestInstantDuringAHoldOutlastsLaterAlterations`.
- **Cost:** One more field in a snapshot's record.
