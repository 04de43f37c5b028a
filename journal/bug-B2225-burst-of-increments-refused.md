# B2225: a burst of increments got `Unavailable` at once

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** With 512 MiB, up to 5,300 of 27,000 increments failed within 3.6 s, in bursts of 9,000.
- **Cause:** At most 896 calls could wait for memory, since each may buffer 64 KiB. No client retries an increment.
- **Fix:** A request under 2 KiB of a method that clients send once waits for its 10 s behind any number of others. The limit of 10,000 calls bounds them.
- **Rejected:** The same for reads, which clients retry.
- **Cost:** Such waiters are outside the budget, at about 10 KiB each by estimate.
- **Test:** `TestBurstOfIncrementsWaitsForMemory`.
