# H120: a throttled server kept its regions for over 5 s

Status: fixed.

- **Found by:** a rare failure of `TestSlowServerLosesItsDutiesUntilItIsHealthy`, in a simulated cluster.
- **Symptom:** One eviction of 158 took 5.5 s.
- **Cause:** Until an owner's first inventory, it reports its files as under-replicated. The leader kept such a report for 2 s, refused the demotion, and started over. Each start waited for a probe of over 16 ms, which only about a quarter of a throttled server's probes take.
- **Fix:** Before it decides, the leader fetches those reports again. A probe of 8 ms starts a comparison, which still needs 16 ms in every round.
- **Tests:** `TestStaleReportDelaysNoEviction`, `TestHalfOfASlowResponseStartsAComparison`.
- **Cost:** During a repair, one more report for each comparison that finds a slow server. More comparisons at round trips of 8 to 16 ms. The first slow probe is still a matter of chance.
- **Failed attempt:** Repeating a refused comparison at once left one eviction of 3,301 at 5 s.
