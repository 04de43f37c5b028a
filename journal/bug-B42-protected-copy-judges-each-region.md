# B42: a protected copy follows a deletion or restore of every row

Status: open. It is fixed for a source at cluster version 3, unless that is an unprotected copy or the deletion is of an ingestion with several ranges or from an earlier client.

- **Found by:** independent model tester, backups.
- **Symptom:** An unprotected source had rows in four regions. After a restore of all of them, `replicate` replaced every row of the protected copy. After their deletion, it stopped with only one region's rows left. Release 0.4.0 stops at the last region in both cases.
- **Cause:** The feed has one `delete_range` for each region, each with its own time and without the range of the whole call. The copy judged each by itself.
- **Fix:** Each range deletion in the log and the feed has the result of the source's protection check, which an unprotected table simulates. Only the first request of a `DeleteRange` has the whole range, also from earlier clients. It is acknowledged before the others begin, so the command reads to the feed's present end before it applies a deletion, and holds back possible later parts of a refused call. It completes a check that timed out with the copy's rows at that time.
- **Without a check:** The command joins deletions that meet at region boundaries within 10 s, and judges the joined range as in [H59](bug-H59-protected-copy-stops-replication.md). It misses parts that are further apart or whose regions have merged, and joins [separate calls](bug-H88-protected-copy-joins-separate-deletions.md). No exact rule exists before cluster version 3: one delayed call and separate calls give the same feed. Removing the guess would leave such a copy only its last region.
- **Through a copy:** A copy receives each part as a call of its own. From cluster version 3, `replicate` sends a failed check with its part, and the copy records it.
- **Of an ingestion:** The first step of each upload has the rest of the run's deleted range, in a field that earlier servers ignore there. The commit records its check, as a request of `DeleteRange` does.
- **Needless refusals:** Without a complete check, the copy also stops in the cases of [H59](bug-H59-protected-copy-stops-replication.md) and [H87](bug-H87-protected-copy-after-backward-step.md).
- **What remains:** That does not cover parts that the intermediate copy applies over 10 s before the first. Nor does it cover a restore, which arrives row by row, without a range deletion that could carry the check. A check has one range, so it cannot describe an ingestion with several. Recording each such ingestion as failed would stop the copy at those that leave rows.
- **Tests:** `TestProtectedCopyRefusesADeletionOfEveryRowWithDelayedRegions`, `TestProtectedCopyRefusesARestoreOfEveryRowAfterMerges`, `TestProtectedCopyRefusesLaterPartsThatArriveBeforeTheFirst`, `TestProtectedCopyOfAnUnprotectedCopyRefusesADelayedDeletionOfEveryRow`, `TestProtectedCopyRefusesASlowIngestionThatDeletesEveryRow`, `TestProtectedCopyFollowsIngestionsThatEachLeftARow`. `TestProtectedCopyOfAnUnprotectedCopyRefusesARestoreOfEveryRow` is expected to fail.
- **Cost:** In an unprotected table with a change retention, each region's deletion or restore, and each file of an ingestion with a deleted range, first searches for a remaining row, for up to 250 ms. The command reads a protected copy's backlog twice after a deletion. A deletion that ends at a region boundary delayed `replicate --once` by 10 s, and with a check by under 1 s.
