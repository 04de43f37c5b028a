# B982: a gateway shed a burst that it could serve in time

Status: fixed before its release, for a burst that needs up to half of its timeout.

- **Found by:** an independent review.
- **Symptom:** 30,000 gets at once on one connection took 5 s of their timeout of 10 s. In one of three runs, 3,709 got `ResourceExhausted`, which only the Node client retries.
- **Cause:** Shedding began once a probe had waited for a quarter of the timeout.
- **Fix:** It begins at half, and three runs failed no get. A later start would leave no slack, because under a lasting overload the calls have waited up to twice as long as the probe.
- **Test:** `TestReadIsShedAfterHalfOfItsTimeoutInTheSocket`.
- **Cost:** In alternating runs of `BenchmarkOverload/gateway_frames` at twice the capacity, on four cores of a busy machine, goodput was 36, 38 and 32%, against 37, 38 and 48%. The p99 from 2 s after the load was 14, 11 and 28 ms, against 7, 6 and 4 ms.
