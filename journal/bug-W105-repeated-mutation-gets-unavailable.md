# W105: the repetition of an applied write with a server timestamp gets `Unavailable`

Status: fixed.

**Found by** an independent model tester, review of the fix of [W102](bug-W102-repetition-gets-unavailable.md) with Google's Go client.

**Symptom.** Behind HAProxy, a `MutateRow` with a server timestamp applied, and its gateway died before the reply. The other gateway reached no server, and answered gRPC's repetition with `Unavailable`, which says that the write did not apply. The client does not retry such a write, so its program got that status.

**Cause.** W102's fix left out `MutateRow` and `MutateRows`, so that clients go on retrying them.

**Fix.** Any failure of an attempt with a [cookie](bigtable-cookies.md) is `Unknown`, with `RetryInfo` if it is temporary, so the client goes on retrying. A call that is sent only once applies after the proxy has its reply's headers, so gRPC cannot repeat it.

**Tests.** `TestOverloadedGatewayAnswersACookieWithUnknown` and `TestCallThatIsSentOnceAppliesOnlyAfterItsHeadersHaveArrived`.

The rest of this entry describes release 0.5.0.

**Partial fix.** Behind an HTTP/2 proxy, a call with a server timestamp or an aggregate input gets `Unknown` in place of `Unavailable`, unless that write has a token or the call is a marked resend. A batch fails as a whole, because no claim identifies the resend of a part.

**Tests.** `TestRepetitionOfAnUnrepeatableWriteThatReachesNoServerGetsUnknown`. `TestRepetitionAtAnOverloadedGatewayGetsUnknown` is expected to fail.

**Cost.** A first attempt of such a call gets `Unknown` too, once the gateway's own retries have ended. A client that would have retried it, as Go's `ApplyBulk` does, stops there.

**Remains.** A gateway that is short of memory, or has 10,000 calls, refuses a call before it decodes it. Any other write also keeps `Unavailable`, which reaches a program whose retries are off or used up. By the code, so does an entry of a batch in which another entry has matched a record of the gateway.

**Rejected, by the code.**

- `Unknown` for every proxied write that is refused. No client would then retry any write through an overload or a long outage.
- Confirmed reply headers before each write, after which a proxy cannot refuse the stream. That adds a round trip to every write, and replaces gRPC's repetition after a crash by a status of the proxy's choice.
