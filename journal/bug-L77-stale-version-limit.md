# L77: a stale version limit acknowledged a skipped write

Status: fixed.

**Found by** a model developer, from a lead of the gateway's reviews.

**Symptom.** A family's version limit was raised while a server was cut off, and the coordinators then lost their majority. A skipped `SetCell` was acknowledged although the row lacked its cell and would have kept it. The fix of [B51](bug-B51-equal-writes-behind-proxy.md) caused it, so no release has it.

**Cause.** The gateway judged a cell displaced by the last known schema of any server. It also reused that schema for rows that it read later.

**Fix.** It reads the current schema, after all rows of the call.

**Tests.** `TestStaleVersionLimitAcknowledgesNoSkippedWrite`.

**Cost.** Without a coordinator leader, such a write gets `Unknown` after 2 s.
