# H3060: a disk that was mounted during a server's start lost its identity

Status: fixed.

- **Found by:** a model that tried to break the fix of [L2970](bug-L2970-copy-mounted-late.md), which caused it. 0.6.0 does not have it.
- **Symptom:** The servers started before their disks were mounted, and the disks came before the coordinators. Each server joined, deleted its identity files a second later, and exited. Every region then waited for `declare-gone`. No row was lost.
- **Cause:** The watch began before the wait for the coordinators, and the ids were read after it. So the mounted disk had the claimed id, and counted as a copy of itself.
- **Fix:** The start fails, and deletes nothing, if a directory has changed after that wait, or [when the journal is opened](bug-L3061-stop-flushes-into-mounted-copy.md). The service's next start uses the disk.
- **Rejected:** Beginning the watch after the wait. The locks would stay in the hidden directories.
- **Cost:** One more start.
- **Test:** `TestMountDuringTheStartKeepsTheIdentityOfTheDisk` and a mutant.
