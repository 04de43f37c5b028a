# L93: a protected copy followed a deferred deletion of every row

Status: fixed.

- **Found by:** an independent model tester, histories. The fix of [B42](bug-B42-protected-copy-judges-each-region.md) left this case.
- **Symptom:** A `DeleteRange` of a whole source ran beside increments of a large or uncached row in its first region. The protected copy went from 40,000 rows to 2,857.
- **Cause:** A write that waits behind such an increment, or for a snapshot, is copied. The copy listed its fields and omitted the deletion check, which only the first region has for the whole call.
- **Fix:** The copy takes every field, and resets those of the first attempt.
- **Test:** `TestDeferredRangeDeletionKeepsItsDeletionCheck`.
- **Cost:** None.
