# H123: an earlier torn write counts as damage of later logs

Status: open. `TestEarlierJournalDamageBlocksNoLaterLog` is expected to fail.

- **Found by:** a model engineer, sweep of the simulation: seed 53459 at b7933ba5, one of 1,000.
- **Symptom:** After a power loss and two empty disks, 5 of 19 regions awaited `--accept-data-loss`, although the third disk had every record of their log. That disk had torn a write two restarts earlier.
- **Cause:** Since [L88](bug-L88-damaged-last-entry.md)'s end marks, a store attributes damage in any journal file to every log with an open segment on its disk. It does so at every start until the file is reclaimed, also for logs that began after the file's last write.
- **Rejected, not implemented:** putting the writer's process id into the file's marker, and attributing damage only to that process's segments. A later process relocates extents into its own files, so damage there would go unnoticed, which loses data.
- **Not tried:** recording in the journal, at the first start that sees the damage, the logs to which it was attributed; or relocating and removing the damaged file before the store accepts a new segment.
