# L96: coordinators of a mistaken bootstrap counted as intact

Status: fixed.

- **Found by:** an independent model tester, from the code. It was shown in a Go test, not on real processes.
- **Symptom:** Two running coordinators of a mistaken bootstrap met the third on its own, outdated disk. The status proposed a plain declaration, and said "Nothing is lost". If one of them was a witness, no declaration was possible.
- **Cause:** The rule of [L83](bug-L83-logs-without-cluster-id-count-as-copies.md) did not cover the count of intact slots or the witnesses.
- **Fix:** A log without the cluster's id counts for neither.
- **Tests:** `TestIntactLogsWithoutTheClusterIDProveNothing`, and two mutants.
- **Cost:** That declaration needs `--accept-data-loss`.
