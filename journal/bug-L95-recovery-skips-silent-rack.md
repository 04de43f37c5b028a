# L95: a recovery left out a silent second rack

Status: fixed.

- **Found by:** an independent model tester, from the code. It was shown in a Go test, not on real processes.
- **Symptom:** The second rack's only server was live, but did not answer during a recovery. After the loss of the first rack, the log awaited only that rack's servers, although the second had every acknowledged record. A pending write became visible with all its copies in one rack.
- **Cause:** The fix of [L74](bug-L74-recovery-drops-second-rack.md) applied only if a disk had refused the copy.
- **Fix:** A tail in one of several live racks is incomplete whatever the cause. The second rack stays listed, and records that may be unacknowledged stay undecided.
- **Tests:** `TestRecoveryKeepsTheCopyOfASilentSecondRack`, `TestRecordInOneRackIsUndecidedUntilTheSilentRackIsDown`, and a mutant.
- **Cost:** Those rows are unreadable, and writes to their regions wait, until the rack answers or counts as [down or unreachable](bug-H81-unreachable-second-rack.md).
