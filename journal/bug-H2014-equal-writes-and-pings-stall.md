# H2014: equal Python writes stalled a gateway, and pings ended Node's connections

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** Of 12,000 additions to one counter, up to 9,898 failed in 44 s. A burst of 6,000 Node writes failed with `Flooding was detected`.
- **Cause:** Each call copied all equal calls into a map, under the tracker's mutex. Each call could also send a ping, and nghttp2 ends a connection at 1,000 unanswered ones.
- **Fix:** A call visits the equal ones in place, without an allocation or a reading of the clock. The 12,000 additions now take 5 s. A connection has at most 256 unanswered pings, and further ones become one.
- **Rejected:** An index of abandoned calls. Their deadlines and cancellations would each need an event, and the calls in progress are bounded.
- **Cost:** The time of a call still grows with the equal calls in progress. At the limit, a confirmation takes one more round trip.
- **Test:** `TestEqualConcurrentWritesNeedNoMoreMemoryThanDistinctOnes` and `TestProbesBeyondTheLimitShareThePingAfterAnAck`.
