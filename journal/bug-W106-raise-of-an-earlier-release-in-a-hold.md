# W106: a replay expires cells at a TTL that release 0.4.0 raised in a hold

Status: fixed.

- **Found by:** independent model tester, with random restores during a rolling upgrade.
- **Symptom:** A family's TTL was raised during a hold of expiry, with servers of 0.4.0. After the upgrade and `clock confirm`, `restore --at --no-ttl` for an instant just after the raise gave 1 of 2 rows, and no warning. Without the raise it gave both. `snapshot restore --at --no-ttl` once lacked 10 of 702 cells in such a state.
- **Cause:** That release records no TTL clock with a change of families. `estimateExpiryTime` limits the change's time only by the current hold, so after its end the replay expires cells by that time. During the hold, the limit is its recorded start, which can follow a region's TTL clock: an in-process replay then had 39 of 48 rows.
- **First fix, since deleted:** If one recorded hold contained both the base and the raise, the raise advanced no TTL clock. That trusted the base's date, which is [W104](bug-W104-date-of-an-earlier-hold.md).
- **Why no exact fix exists:** A base from before the hold lacks the times at which the TTL clocks stopped, and nothing else has them. Keeping the base's clocks would revive the cells that expired between the base and the hold.
- **Fix:** Before a raise without a recorded TTL clock, the replay scans the clone, and refuses if a cell's TTL had ended by then. A backup's latest state still restores with `--no-ttl --accept-expired-cells`.
- **Test:** `TestRaiseByAnEarlierReleaseIsRefusedIfACellWasDue`.
