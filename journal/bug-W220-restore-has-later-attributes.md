# W220: a restore to an instant had later attributes and grants

Status: fixed.

- **Found by:** an audit of the limits of fixed bugs ([W40](bug-W40-latest-restore-revives-revoked-grant.md)).
- **Symptom:** `backup --follow` was stopped at the instant. `restore --at` gave a table without the deletion protection that it had then.
- **Cause:** A segment has the definition of the time at which it is written.
- **Fix:** A definition also has the number and time of the last change of its attributes and of its grants. A restore takes the reading whose change precedes the instant, if the next change is known to follow it, and otherwise refuses a new table or `--grants`.
- **Without that record:** Segments of 0.5.0, and grants before cluster version 4, have none. The first fix accepted equal readings around the instant, which was wrong for a change that was undone between them. The attributes now come from a later segment with the record, or from the table's own history if the cluster still has it, and are otherwise refused. Grants need a recorded change or a backup of version 4.
- **Tests:** Those of `backup/definition_test.go`.
- **Cost:** Another cluster restores an instant of 0.5.0's segments in two commands.
- **Rejected, by reasoning:** Accepting equal readings that are a few seconds apart: a segment does not show a short stop of its follower. A history of grants would decide more instants, but needs a bound in the table's record.

**A replaced test.** `TestContinuousBackupUnderFaultsRestoresEachInstant` then failed in 5 of 28 runs. Its killed follower stores a last segment without a reading of the attributes, so the refusal of an instant in it is right. Only within 4 s of the covered end, the test now follows the refusal's two steps, and compares the same rows.
