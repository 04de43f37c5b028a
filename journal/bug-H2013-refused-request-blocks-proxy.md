# H2013: after refusals of large reads, every call through HAProxy hung

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A gateway refused reads of 115 kB at their headers. That client's calls then timed out, also after the overload.
- **Cause:** Only the first stream of a group of refusals was reset. The others got no window, so the proxy could never finish their requests.
- **Fix:** Each refused stream gets `RST_STREAM` with `NO_ERROR` after its status.
- **Rejected:** Resetting only unfinished streams, which needs state for each.
- **Cost:** 13 bytes for each refusal.
- **Test:** `TestRefusalsAreWrittenWithTheResetOfTheirCarrierAtEverySplit`.
