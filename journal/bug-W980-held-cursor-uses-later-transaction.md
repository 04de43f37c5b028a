# W980: a held cursor used the time and zone of a later transaction

Status: fixed before its release.

- **Found by:** two independent reviews.
- **Symptom:** In a cursor `WITH HOLD`, `now()` was the time of the first `FETCH`, and hours and dates followed the time zone of that moment. PostgreSQL uses those of the declaring transaction.
- **Cause:** The query started at the first `FETCH`.
- **Fix:** `DECLARE … WITH HOLD` runs the query up to its first row. A commit in another zone closes the cursor.
- **Test:** `TestHeldCursorKeepsTheTimeAndZoneOfItsDeclaration`.
- **Cost:** A change of the zone while such a cursor is open gives an error, where PostgreSQL answers.
