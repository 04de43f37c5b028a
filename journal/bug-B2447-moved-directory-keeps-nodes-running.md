# B2447: `cluster down` on the renamed directory of a running cluster stopped nothing

Status: fixed.

- **Found by:** a model that tried to break the fix of L2008
- **Symptom:** The command exited with 0, and all nodes went on running.
- **Cause:** The fix of L2008 forgot the process ids after a move, as after a copy. No release has this bug.
- **Fix:** If the stored directory is absent and one of its nodes runs, each command fails and names that directory.
- **Rejected:** Stopping those processes: the directory may be a copy whose original was moved.
- **Test:** `TestDirectoryThatMovedWhileItsNodesRunIsRefused`.
