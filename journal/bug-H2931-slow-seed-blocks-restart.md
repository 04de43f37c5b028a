# H2931: one slow disk blocked the coordinators' restart, although the other two were fast

Status: fixed.

- **Found by:** a model that tried to break the fix of H2201. 0.6.0 has it too.
- **Symptom:** All coordinators restarted, and the first of `--members` took 700 ms for a flush. They had no metastore after 180 s. With the same disk on the third, they had one after 6 s.
- **Cause:** The first of equal logs seeds the new group, which takes about 70 flushes. The seed's admissions then exceeded their timeout.
- **Fix:** A stopped coordinator reports whether its disk takes 100 ms, and such a one seeds only if no other has an equal log. A leader's timeouts follow its disk without an election. The region then served after 4 s in both runs.
- **Rejected:** Comparing the current latencies. The slots would disagree about the seed from one poll to the next.
- **Cost:** A start waits for the first disk probe, at most 100 ms. While a coordinator of an earlier release answers, the first slot seeds as before, because that one would wait for it.
- **Limit:** A slow disk with the only longest log still seeds ([H3110](bug-H3110-slow-disks-delay-restart.md)).
- **Test:** `TestFastestOfEqualLogsSeeds`, `TestStoppedSlotReportsItsSlowDisk` and `TestLeaderOnASlowDiskRaisesItsTimeoutWithoutAnElection`, with two mutants.
