# B83: the status counted a live holder without the file as a copy

Status: fixed.

- **Found by:** an independent model tester, operator tools.
- **Symptom:** After an accepted loss of metadata, manifests listed deleted files. Their regions never opened, and the status named neither the cause nor a command.
- **Cause:** The status used the holders' answers only for its count of under-replicated files.
- **Fix:** If each live holder reports a region's file absent, the region is unavailable, and the status names the holders and proposes the declaration. It reads the manifests again first, because a compaction may have replaced the file.
- **Test:** `TestStatusNamesTheLiveHoldersOfMissingFiles`.
- **Cost:** None.
