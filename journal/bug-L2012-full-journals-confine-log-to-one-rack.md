# L2012: with one rack's journals full, all three copies went to the other rack

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** In a cluster of two racks, the `--journal-dir` disks of one rack filled. Writes were acknowledged with three copies in the other rack, whose loss would have taken them.
- **Cause:** A full journal was published as `has_failed_disk`, and a rack with only failed disks is not awaited.
- **Fix:** `Server.has_full_journal` is published instead. Such a server still counts for its rack, and takes a log segment only if no other qualifies. `describeSpaceShortage` applies its one rule to the journals and to the data disks separately, so writes fail with `ErrNoSpace`.
- **Rejected:** `DISK_STATE_FULL` for a full journal: it moves the server's files away, which frees no byte of that disk.
- **Cost:** With two racks, writes stop while one rack's journals are full, as they do for full data disks. Servers of 0.6.0 ignore the field, so they try such a server for a segment, and leave it when the append fails.
- **Test:** `TestFullJournalsRefuseWritesThatLackThreeCopiesInTwoRacks`, and the mutant "a full journal disk is not a failed one".
