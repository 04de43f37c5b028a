# H2781: a verified backup could not be restored if its regions shared many files

Status: fixed.

- **Found by:** an independent model tester. Release 0.6.0 has the same code.
- **Symptom:** 150 regions with bounds of 4 KB shared 60 files. `backup` and `restore --dry-run` succeeded, and `restore` failed with a frame of 73 MB. The first copy of `replicate` takes the same path.
- **Cause:** All parts that shared files went to one server in one request, so that each file is copied once.
- **Fix:** Such a group ends at 4 MiB of parts, which every memory budget accepts.
- **Rejected:** The client does not know the servers' budgets, and halving a group after a refusal would depend on the text of two errors. Passing the imported files to a later request changes the protocol.
- **Cost:** A file is stored once for each group that has it, until the regions are compacted. The check of free space and the progress count that. With short keys a group has tens of thousands of file references.
- **Test:** `TestBackupOfRegionsThatShareManyFilesIsRestored`.
