# W2483: after a change of a column's type, asyncpg decoded a double as an integer

Status: fixed before its release

- **Found by:** a model that tested the fix of [B2014](bug-B2014-statements-fail-after-schema-change.md).
- **Symptom:** With `statement_cache_size=0`, a query within a second of the change returned 4621819117588971520 for 10.
- **Cause:** asyncpg describes a query, parses it again, and executes it without a description. The first statement had the cached type. The second counted as unseen by its caller, and took the new one. By reading, 0.6.0 did the same if the cached schema expired between the two.
- **Fix:** An execution changes the columns only together with a description that it can replace. A connection also remembers the latest description of the unnamed statement, and the next `Bind` of the same text fails if its columns differ. The driver then prepares again.
- **Rejected:** Reloading the schema for each description. A change between the two statements would still pass.
- **Cost:** Two hashes for a description of the unnamed statement, and for its `Bind`.
- **Test:** `TestRowsNeverHaveOtherTypesThanTheirDescription`.
