# W2017: `replicate` gave the copy the schema of a new table with the source's name

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** The source was dropped and created again, and `replicate` restarted. The copy lost its schema or got the other table's, and SQL on it answered wrongly.
- **Cause:** `copyDefinition` described the source by name, before the feed had compared the ids.
- **Fix:** `checkSourceIdentity` compares the cluster and table ids with those of the cursor, at all three places that describe the source: the definition, a raised TTL and the protection of a source that is a copy.
- **Test:** `TestCopyTakesNoDefinitionFromAnotherTableWithItsName`.
