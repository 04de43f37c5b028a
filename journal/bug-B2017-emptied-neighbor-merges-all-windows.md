# B2017: merging an emptied region rewrote all of its neighbor's time windows as one

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** After `delete-range` emptied a region, its untouched neighbor's 8 windows were rewritten as one file.
- **Cause:** A file joins the window of any newer timestamp before it, and a merge listed the left region's files first. The emptied region's file had only a request id, but kept the newest timestamp of the purged rows. A merge of two regions with rows lost the right one's windows likewise, and so did an import of history into a region that had just been emptied.
- **Fix:** A merge interleaves the two lists by window, each in its own order. Files without rows come last, and get no window timestamp.
- **Rejected:** Only omitting that timestamp leaves the merge of regions with rows. Sorting by each file's own timestamp would move a late correction or deletion below the rows that it hides.
- **Cost:** None measured. Where both regions have a file in a window, the two are still rewritten as one. Windows that 0.6.0 has merged do not return until they expire.
- **Test:** `TestMergeOfRegionsKeepsTheWindowsOfBoth`, `TestHistoryThatIsImportedIntoAnEmptiedRegionHasWindows`. `TestSeriesOfMergedRegionsMatchModel` checks reads and erasure under frequent merges, and kills the mutant that sorts by own timestamps.
