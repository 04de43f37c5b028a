# H100: a protected copy refused a restore into an empty table

Status: fixed.

- **Found by:** independent model tester, recent fixes of certificates and the feed.
- **Symptom:** An unprotected source had no row. After `snapshot restore --all` or `delete-range --all`, `replicate` stopped and named the copy's protection. After a range restore during another region's outage, it stopped with half of the restored rows.
- **Cause:** The check of [B42](bug-B42-protected-copy-judges-each-region.md) failed every unbounded range. It read a bounded range only after all other regions, so an outage left it incomplete. The copy then counted the restore's own rows.
- **Fix:** The source searches the range at the same time as the other keys. A range without a row passes.
- **If the range's regions took over 250 ms:** An unbounded range was recorded as failed, and for a restore the copy counted its own rows. The first is now an incomplete check, which the copy completes. A restore waits until it knows whether its range has a row.
- **Test:** `TestProtectedCopyFollowsWhatCoveredNoRow`.
- **Cost:** One more search for a row in each region's deletion or restore. A restore that finds no row in its range waits for all of that range's regions before its first write.
