# L115: behind HAProxy, a gateway's crash applied Java's writes twice

Status: fixed.

**Found by** a model developer, load of Google's Java client while fixing [L113](bug-L113-proxied-batch-applied-twice.md).

**Symptom.** After kills of a gateway behind HAProxy 2.6, acknowledged writes applied twice, 10 ms apart: 14 of 18,724 appends and conditional writes, and `MutateRow` and `MutateRows` too. Both attempts had `bigtable-attempt: 0`. Neither nginx nor the Python client showed it.

**Cause.** HAProxy can refuse the caller's stream when it loses its gateway before the reply. gRPC takes that to mean that no server has seen the call, and repeats it with the same headers. The gateway matched no marked first attempt, and no `CheckAndMutateRow` or `ReadModifyWriteRow`, which Google's clients do not retry.

**Fix.** Behind an HTTP/2 proxy, these calls have a [claim](bug-L39-resend-to-other-gateway.md). The proxy has not confirmed the reply, so the claim is still open, and the repetition is withheld. The two conditional methods have no record in the gateway, so their claims block its own calls too. The same load then applied none of 53,774 writes twice, with 100 kills.

The first form of this fix let a late first attempt match the record of a resend that had not applied, and send its id without the resend's condition. Two of 48 seeds of the random orderings showed that. A matched marked write now always has the condition.

**Tests.** `TestCallThatAProxyRefusesAfterItAppliedUndoesNoLaterWrite`, `TestLateFirstAttemptThatMatchesAnUnappliedResendUndoesNoLaterWrite`; `TestEqualProxiedAppendsAllApply` guards the other direction.

**Cost.** Those of claims, only behind such a proxy: two more writes for each call, and a ping and a third for a repeated conditional one. A Python load of such writes fell from 930 to 650 calls a second, on four shared cores, in one run each. Equal calls cost more, because they wait for each other: 32 Go callers of one counter behind HAProxy made 1,170 and 1,540 increments a second, against 6,260 and 8,650 with 0.4.0. A gateway's crash stops them for 5 s. No call of the Python load failed without a fault, but others did: [B108](bug-B108-trailers-at-the-end-of-a-proxy-buffer.md) and [B109](bug-B109-timeout-fails-equal-calls.md). After a lost reply, the next equal call can get `Unknown`, even if a marked resend has succeeded.

**Servers of 0.3.0 and 0.4.0** refuse claims. With either, a repeated `DropRowRange` through gateways of this release deleted a later write. Without a claim, that method and the two conditional ones now start only once the proxy has their reply's headers, as in [L123](bug-L123-repeated-admin-call.md), with its limit. Google's clients do not retry them, so the headers suppress no retry. Sixteen Go callers sent increments through HAProxy, in one run each:

| Servers | Applied twice before | After |
| --- | --- | --- |
| 0.3.0 | 80 of 23,722, with 19 kills | 0 of 20,540, with 19 kills |
| 0.4.0 | 90 of 26,539, with 21 kills | 0 of 24,551, with 20 kills |

A call that a crash interrupts gets `Internal` from the proxy instead. Without a fault none failed, and the ping cost 7 to 10% of the calls a second behind HAProxy or nginx. The test is `TestProxiedCallWithARefusedClaimAppliesOnlyAfterItsHeadersHaveArrived`, with a mutant. No independent tester has reviewed this part.

**Remains,** under [L39](bug-L39-resend-to-other-gateway.md). A `MutateRow` or `MutateRows` can apply twice at such a server, as `TestRepeatedMutationWithARefusedClaimUndoesNoLaterWrite` shows. Early headers were not tried there: they would change which failures clients retry, and such a server would still apply a client's own resend. By reading, any call can also apply twice if its first attempt had a claim and its row then moves to such a server.
