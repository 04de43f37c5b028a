# L2970: a copy that was mounted over a running server passed for its disk

Status: fixed.

- **Found by:** a model that tried to break the fixes of L2780 and H2782. 0.6.0 loses the same rows.
- **Symptom:** The servers were copied to disks of their own, and next started before those were mounted. After a later crash of all, the cluster was healthy and lacked 800 of 1,600 rows. An empty disk that was mounted late was not noticed either (B2971).
- **Cause:** The fix of [H2782](bug-H2782-late-mount-does-not-end-wait.md) compared ids, and a copy has the same ones. The journal stayed open in the hidden original.
- **Fix:** The server compares the directories themselves, by device and inode. If the new one has its id, it deletes that identity before it stops, so the copy counts as another disk. With three such machines the cluster waits, and the operator unmounts the copies. The script that showed the bug now stops at that wait, as inconclusive.
- **Cost:** None on requests. A crash within a second of the mount leaves an older copy with the accepted id, which is [L88](bug-L88-damaged-last-entry.md).
- **Test:** `TestLateMountStopsTheServersAndTrustsNoCopy`, `TestWatchedDirectoryChangesOnlyWithItsInode` and two mutants.
