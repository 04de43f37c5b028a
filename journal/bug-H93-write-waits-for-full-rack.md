# H93: a write waited without limit for a full second rack

Status: fixed.

- **Found by:** the simulation, in seed 41160 at ff3cb2ae, and then shown on real processes.
- **Symptom:** The disk of the second rack's only server had no free byte. A write waited 31.5 s, until space was freed, instead of failing with `ErrNoSpace`. So did deletions and ingestions. Two such disks of four had the same effect.
- **Cause:** Only the admission of a write checked for space. A record that entered the log before the disk's state was published, and any deletion, waited for a replica that could not write.
- **Fix:** While writes are refused for space, and a full replica has stalled the log for 2 s, deletions are refused too, and all that waits for the log fails. The records stay, so their writes and every repetition get both `ErrNoSpace` and `ErrOutcomeUnknown`. Deletion protection counts such a range deletion until it applies. The owner reports no impairment: no other could write, and the failover exposed [L74](bug-L74-recovery-drops-second-rack.md).
- **Tests:** `TestWritesFailWhileTheLogHasNoSpace`, `TestDeletionProtectionCountsADeletionThatWaitsForLogSpace`. The checker [exempts no write](restored-checks.md#a-full-second-rack-in-the-simulation). Seed 41160 takes another course with the fix. Of 48 seeds with that topology and only `full_disk`, 778, 1079, 1248 and 1303 failed before it, and none with it.
- **Cost:** A deletion fails, where it would have succeeded once space was freed. Older clients still repeat a logged write until their deadline.
- **Rejected:** Counting the rack as down would acknowledge writes in one rack. A plain `ErrNoSpace` would deny a write that can still apply.
