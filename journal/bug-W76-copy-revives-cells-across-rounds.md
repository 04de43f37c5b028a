# W76: a copy revived cells when the reports of a raised TTL spanned rounds

Status: fixed.

**Found by** a model developer, with a Go test, while fixing [L82](bug-L82-replayed-ttl-raise-at-one-time.md).

**Symptom.** If the destination held expiry, `replicate` revived cells that had expired at the source.

**Cause.** The first region's report alters the whole table, and later rounds had the other regions' times.

**Fix.** `replicate` reads ahead to the last report.

**Test.** `TestRaisedTTLWhoseReportsSpanRoundsRevivesNoCell`.

**Cost.** Those changes are read twice.
