# H2825: the files of many snapshots take a small server beyond its budget

Status: open. A prototype showed that a change of repair alone cannot fix it.

- **Found by:** a model that ran a suspicion of [B117](bug-B117-unmeasured-memory.md).
- **Symptom:** Four servers of 128 MiB had 1,500 regions, and each was written between two snapshots. A server passed the limit of 160 MiB after 80 snapshots, with 99,000 files on its disk, and took 197 MiB after 95.
- **Cause:** Repair keeps a manifest for each snapshot part and a reference for each distinct file, and the file store an entry for each copy. That is about 1 kB for each file, and none of it is charged.
- **Measured:** With 76,000 files, a server had 71 MiB of live heap: 20 for the parts of repair, 13 for the file store's entries, and 9 for the collector's listing.
- **Tried:** A build without any repair of parts, which is the most that paging or compact records could gain. The same load passed 160 MiB after 137 snapshots, with 170,000 files, and took 176 MiB after 150. During a collection at 152,000 files, the collector had 39 MiB of the 96 MiB of live heap, and the entries 22.
- **Rejected:** A charge would not help, because the block cache of that run was empty. By reading the code: manifests built on demand from compact records would be allocated again for each file of a plan. Refusing a snapshot by the holders' budgets would stop programs that work today, and a server also gains files when another fails.
- **Remains:** Three changes are needed together, because the coordinators admit 1 GiB of parts. Repair must take the parts in pages, and still begin with the fewest copies. The collector and the scrubber need a listing in pages at one revision, which changes the protocol. The file store must keep no entry for an idle file, although the entry's generation is what protects a copy from the collector. A mistake in any of them loses a snapshot's file, so none was made shortly before a release.
- **Test:** `TestRecordsOfSnapshotFilesFitTheMarginOfTheSmallestBudget`, which is expected to fail. It measures only the records of repair, so its passing would not prove a fix.
