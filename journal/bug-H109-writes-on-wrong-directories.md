# H109: servers on the wrong directories acknowledged writes

Status: fixed. [Provisional disks](provisional-disks.md) have since replaced this guard, except for servers of 0.6.0 and earlier.

- **Found by:** an independent model tester, operator tools.
- **Symptom:** After a clean stop, three servers started without their mounts, and acknowledged a write. Back on their intact directories, every region awaited the log of that write.
- **Cause:** The fix of [L9](bug-L9-servers-on-empty-directories.md) covers only logs, and a clean stop leaves none. A region without recent request ids opens without reading a file.
- **Fix:** If all live holders of a file have changed their directories since the region's last route, one must confirm its copy before the leader assigns the region. [B83](bug-B83-status-ignores-absent-files.md) covers the status.
- **Tests:** `TestFilesAwaitTheirDisksAfterACleanStop`, and a mutant.
- **Cost:** Such a failover takes another round trip, or 2 s if a live holder is silent. A leader of an earlier release behaves as before.
- **Failed attempt:** The same check in the new owner. The manifest already named its log, so the region still waited if the servers were killed on the wrong directories.
- **Remainder:** [H119](bug-H119-empty-region-on-wrong-directories.md) covers regions without files.
