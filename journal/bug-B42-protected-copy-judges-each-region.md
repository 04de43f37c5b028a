# B42: a protected copy follows a deletion or restore of every row

Status: fixed.

- **Found by:** independent model tester, backups.
- **Symptom:** An unprotected source had rows in four regions. After a restore of all of them, `replicate` replaced every row of the protected copy. After their deletion, it stopped with only one region's rows left. Release 0.4.0 stops at the last region in both cases.
- **Cause:** The feed has one `delete_range` for each region, each with its own time and without the range of the whole call. The copy judged each by itself.
- **Fix:** Each range deletion in the log and the feed has the result of the source's protection check, which an unprotected table simulates. Only the first request of a `DeleteRange` has the whole range, also from earlier clients. It is acknowledged before the others begin, so the command reads to the feed's present end before it applies a deletion, and holds back possible later parts of a refused call. It completes a check that timed out with the copy's rows at that time.
- **Without a check:** The command stops. It first joined deletions that met at region boundaries within 10 s, which missed slower parts and merged regions, and joined [separate calls](bug-H88-protected-copy-joins-separate-deletions.md). No exact rule exists: one delayed call and separate calls give the same feed. A check has one range, so an ingestion with several has none.
- **Through a copy:** A copy receives each part as a call of its own, and a restore row by row. Relaying failed checks covered neither a restore nor parts in another order, and was deleted. Before each round, the command now refuses a protected copy of an unprotected copy. It also refuses the changes that precede that source's last protection, which the history of its attributes dates; otherwise protecting the source after a refusal would let the restore pass.
- **After a promotion:** In 0.6.0 the source then no longer showed that it was a copy, and its unread changes counted as its own writes of rows. A promotion now records `unprotected_copy_end_time`, and a protected copy refuses the changes up to it (`TestProtectedCopyRefusesWhatItsPromotedSourceAppliedAsAnUnprotectedCopy`).
- **Of an ingestion:** The first step of each upload has the rest of the run's deleted range, in a field that earlier servers ignore there. The commit records its check, as a request of `DeleteRange` does.
- **Needless refusals:** With an incomplete check, the copy also stops in the cases of [H59](bug-H59-protected-copy-stops-replication.md) and [H87](bug-H87-protected-copy-after-backward-step.md).
- **Tests:** `TestProtectedCopyRefusesADeletionOfEveryRowWithDelayedRegions`, `TestProtectedCopyRefusesARestoreOfEveryRowAfterMerges`, `TestProtectedCopyRefusesLaterPartsThatArriveBeforeTheFirst`, `TestProtectedCopyOfAnUnprotectedCopyIsRefused`, `TestProtectedCopyRefusesWhatItsSourceAppliedAsAnUnprotectedCopy`, `TestProtectedCopyRefusesASlowIngestionThatDeletesEveryRow`, `TestProtectedCopyFollowsIngestionsThatEachLeftARow`, `TestProtectedCopyRefusesASlowIngestionThatDeletesSeveralRanges`.
- **Cost:** In an unprotected table with a change retention, each region's deletion or restore, and each file of an ingestion with a deleted range, first searches for a remaining row, for up to 250 ms. The command reads a protected copy's backlog twice after a deletion.
