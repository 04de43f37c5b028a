# L121: an undecided tail made a replaced disk pass for the original

Status: fixed.

- **Found by:** an independent model tester, log journal, from another's reading of the recovery.
- **Symptom:** During an upgrade from 0.4.0, all three servers stopped, and one returned on a new disk that was full. The two other disks were then replaced. The cluster was healthy with three empty tables of 1,000 acknowledged rows each, without `--accept-data-loss`.
- **Cause:** A segment of 0.4.0 has no disk ids, so recovery took a directory for the original if it was older than the log's state. The first recovery had stored an undecided tail, which made the state newer than the replacement.
- **Fix:** Once a log has an undecided tail, only a directory of release 0.4.0 or earlier is the original of a member without a disk id.
- **Tests:** `TestUndecidedTailHidesNoReplacedDisk`, and a mutant.
- **Cost:** If such a tail loses all its copies, and each remaining member has a directory that this release created, shortening the tail needs `--accept-data-loss`.
