# L2010: the documented move of a journal left its sentinels behind

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** After the move to `--journal-dir`, two servers lost a journal file unnoticed, and a plain `declare-gone` of the third lost about 4,000 of 20,000 rows. After a move back, the stale sentinels made two intact disks count as damaged.
- **Cause:** The sentinels of [L117](bug-L117-missing-journal-file.md) are beside `log/`, and the manual moves only `log/` and `identity.json`.
- **Fix:** `identity.json` names the directory in which the journal was last opened. A start in another one copies the sentinels from there, stores the new name, and removes the originals. It leaves a directory alone that still has a journal. For an identity of 0.6.0, the former directory is the data directory; if 0.6.0 has already run on the moved journal, the sentinels there are only removed.
- **Rejected:** Sentinels inside `log/`, where 0.6.0 would refuse or misread them after a rollback. Sentinels that stay in the data directory, whose syncs the journal would then wait for. A change of the manual alone, which existing scripts would not follow.
- **Cost:** One rewrite of `identity.json` at the first start. If the former directory is not mounted at that start, the moved files stay without sentinels, for at most an hour.
- **Test:** `TestSentinelsFollowEachMoveOfTheJournal`, `TestCopyOfADirectoryLeavesTheSentinelsOfTheOriginal`.
