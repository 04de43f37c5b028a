# L2013: a takeover counted damaged log copies, and dropped the intact one

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** Both replicas stored a record wrongly, and the owner crashed within a second. After the loss of the one new copy, the row was gone, although the owner returned with an intact copy.
- **Cause:** A store serves the last second of a sealed log from memory, so the recovery read no disk. It took the two replicas and its new copy for three, and stopped listing the owner.
- **Fix:** The copied tail lists every server that may have it, as the rest of the tail already did. `RepairLog`, which begins 15 s later, reads each of the three copies before it drops such a server, and replaces those that are damaged.
- **Rejected:** Reading the disk in the recovery, which took 3 ms of each takeover. Writing the tail to its holders again, which makes a takeover wait for three syncs and for a holder whose disk has failed.
- **Cost:** A log that is still needed after 15 s has its tail read three times. The takeover itself does no more work.
- **Limit:** In four of five runs of the reproduction the region still waited for `--accept-data-loss` of the lost disk, after which the row was there. By reading, that is [the wait](bug-H131-torn-write-beside-replaced-disks.md) for the new owner's log, whose other two journals are damaged.
- **Test:** `TestUnverifiedCopiesDoNotReplaceThatOfTheOwner`.
