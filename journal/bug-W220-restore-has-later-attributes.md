# W220: a restore to an instant had later attributes and grants

Status: fixed.

- **Found by:** an audit of the limits of fixed bugs ([W40](bug-W40-latest-restore-revives-revoked-grant.md)).
- **Symptom:** `backup --follow` was stopped at the instant. `restore --at` gave a table without the deletion protection that it had then.
- **Cause:** A segment has the definition of the time at which it is written.
- **Fix:** A definition also has the number and time of the last change of its attributes and of its grants. A restore takes the reading whose change precedes the instant, if the next change is known to follow it, and otherwise refuses a new table or `--grants`. Segments of 0.5.0, and grants before cluster version 4, have no such record: the readings around the instant must then be equal. Segments of 0.4.0 have no definition, so their instants restore only into an existing table.
- **Tests:** `TestInstantOfAStoppedFollowerHasItsOwnAttributesAndGrants`, `TestInstantWithAttributesAndGrantsThatNoFollowerReadIsRefused`, `TestSegmentsOfRelease5RestoreAnInstantBetweenEqualDefinitions`.
- **Limit of stored data:** Without the record, nothing shows a change that was undone while the follower was stopped. Refusing for that would refuse every instant of such segments.
- **Rejected, by reasoning:** Comparing the readings alone has that limit for good. A history of grants would decide more instants, but needs a bound in the table's record.
