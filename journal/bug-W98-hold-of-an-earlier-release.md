# W98: a restore does not know of a hold of expiry under release 0.4.0

Status: fixed.

- **Found by:** a model developer, on real processes, from a lead.
- **Symptom:** `clock confirm` ended a hold under a leader of 0.4.0. After the upgrade and its finalization, `snapshot restore --at --no-ttl` gave 1 of the 14 rows of an instant in that hold. The TTL of the others had ended by that instant.
- **Cause:** That release records no hold, so the replay expires cells by the instant.
- **Why no exact fix exists:** If the base precedes the hold, it and the changes are the same as those of a table that was idle without a hold. Refusing both would refuse nearly every `--no-ttl` restore of an instant before the upgrade.
- **Backups:** A restore takes the holds that segments of 0.4.0 lack [from their cluster](bug-W101-backup-of-an-earlier-release-in-a-hold.md). Another cluster has no record of them, and expires the cells by the instant: it restored 2 of 14 rows with `--no-ttl`.
- **Fix:** If the base may [precede cluster version 3](replay-base-version.md), the clone keeps the base's TTL clock. The restore is refused if a cell's TTL had ended by the instant and the target would keep that cell. The snapshot or backup itself still restores.
- **Test:** `TestInstantInAHoldThatAnEarlierReleaseEndedIsRefusedIfACellWasDue`.
