# H104: full disks refuse writes beyond the bound of 30 seconds

Status: limit. `TestFullRackRefusesWritesUntilItHasSpace` asserts the refusal and its end.

**Found by** an independent model reviewer, comparison of the guarantees with those of 0.4.0.

**Symptom.** Writes fail with `ErrNoSpace` while fewer than three machines have space, as in 0.4.0, and also while all machines with space are in one of several live racks. The availability promise of 0.4.0 has neither exception.

**Cause.** A write needs three copies, and since the fix of [L10](bug-L10-full-rack.md) two racks.

**Why it stays.** A full disk cannot store a copy. So an accepted write would have fewer than three, or all in one rack, whose loss must lose no data. 0.4.0 accepted the latter, and lost it. Using the full rack's reserve only delays the refusal, and takes the space that deletions need.

**Moves wait too,** because they need a flush. Seed 1248 of the cluster's simulation at 2e47de8a, with `REGIONDB_FAULTS=power_loss_of_all,empty_disk,failing_disk,corrupt_file,full_disk`, fails for that reason. A move began before the only disk of the second rack filled, and completed 40 ms after its 30 s without space. The checker then exempted only snapshots, restores and backups from that time; it [now](bug-T2002-failing-seeds-were-accepted.md) exempts these waits too.

**So do compactions and merges.** Seed 56608 at f547a47c fails in the same way with the default faults. The only disk of the second rack was full from 9.160 s to 39.174 s, and compactions and flushes failed with "only one of several live racks". A merge and a compaction had begun 11 ms and 7 ms before, and completed 92 ms and 205 ms after it had space again. The compaction's 30.22 s are thus 30.01 s without space.

**So can reads.** If the full server restarts together with a write's owner, that row is undecided until there is space ([L74](bug-L74-recovery-drops-second-rack.md)).
