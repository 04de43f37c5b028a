# H3001: after a large deletion, merges gathered all retained changes on three disks

Status: fixed.

- **Found by:** a model that tested the core. 0.6.0 merges alike.
- **Symptom:** Two minutes after `delete-range --all`, 40 regions were one. Three of five half-full disks were full, and other tables' writes got `ErrNoSpace`.
- **Cause:** A region without rows counted as empty, whatever changes it retained, and each merge moved them to the neighbor's servers.
- **Fix:** The balancer merges an emptied region only once it retains at most 1 MiB of changes.
- **Rejected:** Waiting for the last change. That keeps every emptied region for the whole retention, also when it costs no space.
- **Cost:** Emptied regions with more changes stay for up to twice the retention.
- **Test:** `TestBalancerMergesEmptiedRegionsOnlyAfterTheirChangesAreDiscarded`.
