# H1302: one stopped caller made an idle gateway refuse all others

Status: fixed before its release.

- **Found by:** [the last check of 0.6.0](promise-check.md#the-last-check-of-060).
- **Symptom:** A caller sent 40,000 gets of 8 KB and was stopped. Every other caller's get then failed with `10000 calls are in progress`, also 10 s after their deadline, until the process was killed. A gateway of 0.5.0 served them.
- **Cause:** Since 5e1323ad, a call counted until its last frame was written, which waits for the caller's socket and flow control.
- **Fix:** It also stops counting when its handler returns. Such replies are outside the memory budget, as in 0.5.0.
- **Rejected:** Forgetting a connection's calls after a second without progress. It needs a timer, and misses a caller that reads slowly.
- **Test:** `TestUnreadRepliesOfOneCallerRefuseNoOtherCall`.
- **Cost:** In alternating runs of `BenchmarkOverload/gateway_frames` at five times the capacity, on six cores of a busy machine, goodput was 59, 67 and 55%, against 65, 64 and 55%. The capacity was 19,400, 15,000 and 15,400 gets a second, against 16,400, 17,100 and 18,800. Both vary too much to show a difference.
