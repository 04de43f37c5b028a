# L3061: a server that stopped for a late mount flushed into the mounted copy

Status: fixed.

- **Found by:** a model that tried to break the fix of [L2970](bug-L2970-copy-mounted-late.md), which caused it.
- **Symptom:** Copies were mounted over four running servers, which then exited. With or without those mounts, regions stayed unavailable, and `--accept-data-loss` dropped 1,223 acknowledged rows.
- **Cause:** The stop hands the regions over, and so flushes them. New files are created by path, so they went to the copy, while the earlier ones were below the mount. A flush in the second before the stop did the same.
- **Fix:** Every new file needs a sync of its directory before it counts, and that sync now fails once a directory has changed. So the directories below the mounts have every write.
- **Rejected:** Stopping without a handover, which leaves that second open. Opening files relative to the locked directory: `os.Root` refuses the symbolic links that an operator may have in it.
- **Cost:** Two calls of `stat` for each sync of a directory.
- **Test:** `TestDirectoriesBelowALateMountKeepEveryWrite` and a mutant.
