# W381: the latest state has a cell that expired during an outage under fast clocks

Status: fixed. No release had it.

- **Found by:** an independent model reviewer of the fix of [B120](bug-B120-another-cluster-refuses-latest-state.md), with a Go test.
- **Symptom:** The clocks were 10 minutes fast, and the servers outlived the coordinators by 4 minutes, in which a cell expired. The clocks were corrected before the next backup. Another cluster restored the latest state with that cell.
- **Cause:** The segments bounded the TTL clocks by the recorded start of the step or the freeze. Servers without coordinators pass that time.
- **Fix:** The bound holds only for a backup that was cut in the freeze or after the last backward step, which has the clocks themselves. With an earlier one, the restore refuses overdue cells, as in release 0.5.0.
- **Test:** `TestLatestStateHasNoCellThatExpiredDuringAnOutageUnderFastClocks`.
