# W98: a restore does not know of a hold of expiry under release 0.4.0

Status: open. `TestInstantInAHoldThatAnEarlierReleaseEndedHasItsCells` is expected to fail.

- **Found by:** a model developer, on real processes, from a lead.
- **Symptom:** `clock confirm` ended a hold under a leader of 0.4.0. After the upgrade and its finalization, `snapshot restore --at --no-ttl` gave 1 of the 14 rows of an instant in that hold. The TTL of the others had ended by that instant.
- **Cause:** That release records no hold, so the replay expires cells by the instant.
- **Why no exact fix exists:** If the base precedes the hold, it and the changes are the same as those of a table that was idle without a hold. Refusing both would refuse nearly every `--no-ttl` restore of an instant before the upgrade.
- **Backups:** By the code, a backup that 0.4.0 cut during a hold has the symptom of [W97](bug-W97-snapshot-of-an-earlier-release-in-a-hold.md) until the hold ends, unless it is restored with `--no-ttl`. Its date does not show the hold, because a backup [can be dated ahead](bug-B100-backups-after-corrected-clocks.md).
