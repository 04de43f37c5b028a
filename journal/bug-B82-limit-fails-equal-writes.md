# B82: a client's limit failed equal writes through two gateways

Status: fixed.

**Found by** a model developer, from a lead of the gateway's reviews, in a simulated cluster.

**Symptom.** With a limit of 10 operations a second, 26 of 128 equal increments applied. The others got `Unknown`, although a limited call should wait.

**Cause.** The steps of a [claim](bug-L39-resend-to-other-gateway.md) and the write between them waited for the limit. After 5 s without a step, an equal call took the claim for that of a lost reply.

**Fix.** Only the first step counts towards the limit. While the writes of a direct caller are unfinished, the gateway pings it and renews the claim every second.

**Tests.** `TestEqualIncrementsOfALimitedClientAllApply`.

**Cost.** A slow call takes one more logged write a second. Behind an HTTP/2 proxy a ping says nothing about the caller, so there a call still gets `Unknown` if an equal one runs for over 5 s.
