# H88: a protected copy takes separate deletions for one

Status: fixed.

- **Found by:** independent model tester, recent fixes of backups and copies.
- **Symptom:** An unprotected source deleted one region's prefix, wrote a row, and 3 s later deleted the next region's prefix. It was never empty, but `replicate` stopped and named the copy's protection. Release 0.4.0 follows it.
- **Cause:** The fix of [B42](bug-B42-protected-copy-judges-each-region.md) joins such deletions, and judges them by the rows before the first.
- **Fix:** From cluster version 3 the feed has the source's own check of each deletion, and the copy joins none of those. It stops at a deletion without one.
- **Rejected:** Accepting deletions with a write between them would leave a busy table's copy unprotected. Undoing the fix would let the copy lose its rows, whereas the refusal loses none.
- **Test:** `TestProtectedCopyAcceptsSeparateDeletionsOfAdjacentRegions`.
