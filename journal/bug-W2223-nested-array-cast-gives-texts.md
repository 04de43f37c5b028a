# W2223: an array of two dimensions, cast to `text[]`, became one of texts

Status: fixed

- **Found by:** a model that tested 0.6.0, and at the same time by a mutation test, as part of [W2320](bug-W2320-sql-accepts-four-forms-wrongly.md).
- **Symptom:** `ARRAY[[1,2],[3,4]]::text[]` was `{"{1,2}","{3,4}"}`.
- **Cause:** The cast of an `ARRAY` applies to each element, and any type converts to text.
- **Fix:** An element that is an array is refused, as it is without the cast.
- **Rejected:** Arrays of several dimensions, which would be a new feature.
- **Cost:** None.
- **Test:** Two lines of `testdata/refused.sql`.
