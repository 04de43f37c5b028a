# W86: a change stream that was delayed beyond the retention omitted changes

Status: fixed.

**Found by** a model developer, from a lead of the gateway's reviews, in a simulated cluster.

**Symptom.** With a retention of 2 s, a stream without `start_time` reached its region after 6 s. It omitted a change that followed its call, without an error. Streams that start just after a retention begins omitted nothing.

**Cause.** The gateway took every expired start for one that precedes a new retention, and moved it to the oldest retained change.

**Fix.** It does so only if the delay is shorter than the retention. Otherwise the stream gets `FailedPrecondition`.

**Tests.** `TestChangeStreamThatIsDelayedBeyondItsRetentionFails`; `TestDelayedChangeStreamAtANewRetentionHasEachLaterChange` guards the other direction.

**Cost.** None.
