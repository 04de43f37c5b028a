# L74: a recovery listed a log only in the first rack

Status: fixed.

- **Found by:** the test of [H93](bug-H93-write-waits-for-full-rack.md), and then shown on real processes.
- **Symptom:** The second rack's disk filled during a write, and the owner restarted. That write became visible with three copies in the first rack. After the loss of that rack and a restart in the second, the region was unreadable without `--accept-data-loss`.
- **Cause:** Recovery copied the tail to any three machines that accepted it, and listed only those. That also dropped the second rack's copy of the acknowledged records in a tail of up to 16 KiB. No flush could succeed meanwhile. The repair of a closed segment likewise dropped a second rack that missed one inspection.
- **Fix:** If a failed disk confines the tail to one rack, recovery ends the log where that disk's copy ends. This needs its registered process in each open segment, which proves that no later record was acknowledged. Otherwise those records stay undecided. Recovery and repair keep the second rack listed.
- **Tests:** `TestRecoveryDiscardsTheRecordsThatAFullSecondRackLacks`, `TestRecoveryLeavesUndecidedWhatARestartedFullSecondRackLacks`, `TestRepairKeepsTheCopyOfALiveSecondRackThatMissesAnInspection`.
- **Cost:** If the full server has restarted too, the undecided rows are unreadable, and writes to their regions wait, until it has space or is down.
- **Remainder:** [L95](bug-L95-recovery-skips-silent-rack.md), a second rack that is silent.
