# H134: the probe of direct I/O counted as journal damage

Status: fixed.

- **Found by:** an independent model tester, log journal, with a kill before each write of a start.
- **Symptom:** A server was killed after it had opened a journal file, and before its first entry. No write was torn. After two other disks were replaced, the regions awaited `--accept-data-loss`.
- **Cause:** On ext4, XFS and Btrfs, the appender tests `RWF_DSYNC` by writing zeros to the first block. That left a file without an end mark, and erased the former entry by which [H123](bug-H123-earlier-damage-blocks-later-log.md) recognizes a recycled file. The simulated disk has no such probe.
- **Fix:** The probe's block is the file's end mark.
- **Test:** `TestOpenedFileIsUndamagedBeforeItsFirstWrite`, which fails without the fix on those file systems.
- **Cost:** A disk that drops a file's only write, of one block, now looks unwritten, as after any other dropped write ([L88](bug-L88-damaged-last-entry.md)).
- **Rejected:** taking a block of zeros for an unwritten file, because damage leaves that too.
