# H100: a protected copy refused a restore into an empty table

Status: not reproduced since the fix. The code still allows the narrower case in the [known issues](../README.md#known-issues).

- **Found by:** independent model tester, recent fixes of certificates and the feed.
- **Symptom:** An unprotected source had no row. After `snapshot restore --all` or `delete-range --all`, `replicate` stopped and named the copy's protection. After a range restore during another region's outage, it stopped with half of the restored rows.
- **Cause:** The check of [B42](bug-B42-protected-copy-judges-each-region.md) failed every unbounded range. It read a bounded range only after all other regions, so an outage left it incomplete. The copy then counted the restore's own rows.
- **Fix:** The source searches the range at the same time as the other keys. A range without a row passes.
- **Test:** `TestProtectedCopyFollowsWhatCoveredNoRow`.
- **Limit:** If the range's own regions do not all answer within 250 ms, the copy can still refuse.
- **Cost:** One more search for a row in each region's deletion or restore.
