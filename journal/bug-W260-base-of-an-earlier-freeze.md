# W260: a restore took a snapshot of an earlier freeze for one of the current

Status: fixed.

- **Found by:** seeds 18 and 94 of the [model of time](monotonic-time.md).
- **Symptom:** The cluster started with clocks two hours ahead, which were corrected. Expiry later froze again. A restore to an instant of that freeze had cells that had expired between the two.
- **Cause:** The snapshot of the first freeze is dated into the second. The leader and `backup --follow` therefore took no new one, and the replay kept its TTL clocks.
- **Fix:** All three compare the freeze that a snapshot records. Its date decides only if it records none.
- **Tests:** The model's script "a snapshot of an earlier freeze is no base of a later one", and `TestReplayOnABackupThatIsDatedIntoALaterHoldIsRefused`.
