# W100: a replay in a cluster with an earlier time revived expired cells

Status: fixed.

- **Found by:** independent model tester, operator tools.
- **Symptom:** The restoring cluster's time was two minutes behind the source's. A restore that replayed a raised TTL, or had `--no-ttl`, kept a cell that had expired in the source.
- **Cause:** A region advances no TTL clock beyond cluster time, and the replay took the advance for complete.
- **Fix:** The replay waits for a lead of up to 10 s. Beyond it, a restore is refused if it replays a raise, or if its requested instant has an expired cell that its target would retain.
- **Test:** `TestReplayInAClusterWithAnEarlierTimeRevivesNoCell`.
- **Cost:** That wait, and the refusal until the clocks are corrected or have reached that time.
- **Limit:** This fix exempted the latest state with `--no-ttl` or without a raise, which is [W103](bug-W103-latest-state-has-expired-cells.md).
- **Rejected:** A TTL clock in the future would lose cells if the source's time was the wrong one.
