# B2017: merging an emptied region rewrites all of its neighbor's time windows as one

Status: open. No fix has been tried.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** After `delete-range` empties a region, its untouched neighbor's time windows are all rewritten as one file.
- **Cause,** in that model's words, with the line numbers of 0.6.0: the purge of the emptied region leaves a file with only the deletion's request id. It inherits the newest `WindowTimestamp` of its inputs (internal/storage/region/compact.go:156). After 15 s the balancer merges the region with the next one, and `CoalesceManifests` puts the left region's files first (internal/storage/region/manifest_split.go:74). `ListWindows` starts no window at a file that is not newer than an earlier one (internal/storage/compaction/windows.go:71), so the neighbor's whole history is one window, and is compacted as a tier. The windows do not return. Confirmed by the file counts (8 files became 1), and the cause by reading. By reading, `region merge` of two regions with rows does the same to the right one; its 8 + 8 files became 8. By reading, a neighbor with 80 or more windows also blocks ingestions until that rewrite of up to 8 GiB ends, and is then split at 1 GiB.
- **Test:** The script `columnar/emptied-neighbor-merges-all-windows`, which is expected to fail.
