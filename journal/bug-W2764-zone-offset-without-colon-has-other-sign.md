# W2764: SQL read the zone `GMT+0100` as east

Status: fixed before its release

- **Found by:** a model that tested the fix of [B2016](bug-B2016-driver-calls-for-listed-features-are-refused.md), which caused it.
- **Symptom:** `AT TIME ZONE 'GMT+0100'` was one hour east, and `'GMT+01:00'` one hour west. PostgreSQL reads the first as 100 hours west. Under WIN1252, a cursor with an umlaut in its name was not found.
- **Cause:** A name no longer needed a slash, so the text reached `timezone.LoadZone`, which also reads the offsets of `import`. The names in protocol messages were not converted, but that in `DECLARE` was.
- **Fix:** The first component of a name has no plus sign, and a hyphen only before a letter. Every text of a message is converted.
- **Cost:** None.
- **Test:** `TestOffsetZonesEqualPostgresAndCanBeSetAsReported` has those spellings, and `TestClientEncodingsEqualPostgres` the names.
