# H129: a plain `declare-gone` ended the replication of a protected copy

Status: fixed.

- **Found by:** a model developer, with a Go test, from a lead. The fix of [W94](bug-W94-feeds-after-old-disks.md) caused it.
- **Symptom:** `replicate` lagged behind a range deletion when all servers crashed. After the declaration it ended with `ErrDiscontinuity` and the advice to drop the copy, although no write was lost.
- **Cause:** Before a deletion that covers its rows, a protected copy reads all regions up to that time. An idle region refuses an `Until` between its last recovered record and its recovery.
- **Fix:** The command reads such a region up to its recovery instead. No change lies in between, so it applies the same changes. A cursor in those times is still refused.
- **Tests:** `TestProtectedCopyPassesADeletionInTheUnconfirmedTimesOfAnotherRegion`, `TestProtectedCopyStillRefusesADeletionOfEveryRowBeforeADeclaration`, `TestRaisedUntilPassesUnconfirmedTimesButNoCursorInThem`.
