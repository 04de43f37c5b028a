# H123: an earlier torn write counted as damage of later logs

Status: fixed. A torn write of the segment's own processes still causes a wait, which is [H131](bug-H131-torn-write-beside-replaced-disks.md).

- **Found by:** a model engineer, sweep of the simulation: seed 53459 at b7933ba5, one of 1,000. It also failed seed 36 of the log's `TestSimulation`, in 60 of 300 runs.
- **Symptom:** After a power loss and two empty disks, 5 of 19 regions awaited `--accept-data-loss`, although the third disk had every record of their log. That disk had torn a write two restarts earlier.
- **Cause:** Since [L88](bug-L88-damaged-last-entry.md)'s end marks, a store attributed damage in any journal file to every log with an open segment on its disk. It did so at every start until the file was reclaimed, and an unverified end also outlasted the segment that it concerned.
- **Fix:** Three kinds of damage provably hide no acknowledged record of a segment, and no longer count for it.
  - Damage that a start saw before the segment's process ran. That start stores a damage record before it accepts an append: the checksums of the damaged files, and the unverified ends by log and process. Later starts attribute only a file that has changed. The record replaces the placeholders.
  - Damage within an entry of another log, if the header continues that log and the length leads to the next marker. The second fix of L88 removed this case and its test.
  - A recycled file that still begins with its former entries. A kill between the rename and the first write leaves one.
- **Tests:** `TestEarlierJournalDamageBlocksNoLaterLog`, `TestDamageConcernsOnlyTheSegmentsOfEarlierProcesses`, `TestDamageWithinAnEntryConcernsOnlyItsLog`, `TestDamagedDamageRecordConcernsEveryOpenSegment`, `TestRecycledFileIsUndamagedBeforeItsFirstWrite`, and six mutants. On real processes, two new disks beside an earlier damaged entry recovered in 24 of 24 runs, and in none of 3 before.
- **Cost:** A start on a damaged journal takes one more synced write, and so does each new file while the record is needed. A disk that cannot store the record keeps its damaged files, and attributes them again at the next start.
- **Rejected:** putting the writer's process id into the file's marker, and attributing damage only to that process's segments. A later process relocates extents into its own files, so damage there would go unnoticed, which loses data. Removing the damaged file at the start would still need a record of the unverified ends.
