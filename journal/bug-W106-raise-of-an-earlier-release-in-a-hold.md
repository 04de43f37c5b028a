# W106: a replay expires cells at a TTL that release 0.4.0 raised in a hold

Status: open. `TestRaiseByAnEarlierReleaseInAnEndedHoldExpiresNoCell` is expected to fail.

- **Found by:** independent model tester, with random restores during a rolling upgrade.
- **Symptom:** A family's TTL was raised during a hold of expiry, with servers of 0.4.0. After the upgrade and `clock confirm`, `restore --at --no-ttl` for an instant just after the raise gave 1 of 2 rows, and no warning. Without the raise it gave both. `snapshot restore --at --no-ttl` once lacked 10 of 702 cells in such a state.
- **Cause:** That release records no TTL clock with a change of families. `estimateExpiryTime` limits the change's time only by the current hold, so after its end the replay expires cells by that time. During the hold, the limit is its recorded start, which can follow a region's TTL clock: an in-process replay then had 39 of 48 rows.
- **Not tried:** Limiting it by the recorded hold that contains the change's time. A date can lie in a hold that the change preceded ([W104](bug-W104-date-of-an-earlier-hold.md)), so that needs its own tests.
