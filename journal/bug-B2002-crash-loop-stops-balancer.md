# B2002: one server in a crash loop stops the balancer for the whole cluster

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** One server crashed a second after each start. For 60 s no hot range was spread, and a new server got no region. `status` said that the balancer was running.
- **Cause:** Every pass was skipped within 2 s of a change of any server's record, without a bound. Evictions, fences and readmissions are such changes too, and a large cluster always has some.
- **Fix:** No pass is skipped. The delay now applies to the one server: it counts in the means at once, and receives regions when it has been eligible for 2 s. It also receives none while its own may not return, so the delay doubles with each restart. Before, a server that ran for 5 s each time was given regions.
- **Rejected:** Skipping at most every second pass. The other passes would still give regions to the server that is about to crash.
- **Cost:** The 2 s count from a pass, so an added server may wait 2 s longer. Of a group that starts over more than 2 s, the first may receive regions that it later passes on.
- **Test:** `TestBalancerWorksBesideACrashLoop`.
