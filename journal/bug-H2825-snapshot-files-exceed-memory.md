# H2825: the files of many snapshots take a small server beyond its budget

Status: open. No fix has been tried.

- **Found by:** a model that ran a suspicion of [B117](bug-B117-unmeasured-memory.md).
- **Symptom:** Four servers of 128 MiB had 1,500 regions, and each was written between two snapshots. A server passed the limit of 160 MiB after 80 snapshots, with 99,000 files on its disk, and took 197 MiB after 95.
- **Cause:** Repair keeps a manifest for each snapshot part and a reference for each distinct file, and the file store an entry for each copy. That is about 1 kB for each file, and none of it is charged.
- **Remains:** A charge would not help, because the block cache of that run was empty. A fix must repair the parts in pages, and keep no entry for an idle file.
- **Test:** `TestRecordsOfSnapshotFilesFitTheMarginOfTheSmallestBudget`, which is expected to fail. It measures only the records of repair.
