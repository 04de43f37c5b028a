# B92: `import` refused a column that was converted to UTC

Status: fixed.

**Found by** an independent model tester, review of the fix of W81.

**Symptom.** Without `--time-zone`, a column `cet_to_utc` was refused as a local time. 0.4.0 reads it as UTC.

**Cause.** Only the check of a given zone ignored the zone before `to`.

**Fix.** The check of the default zone ignores an abbreviation before a final `to_utc`. It is narrower than that of [W81](bug-W81-column-converted-to-utc.md), which would accept `local time (not in UTC)`.

**Test.** `TestColumnConvertedToUTCNeedsNoTimeZone`.

**Cost.** None.
