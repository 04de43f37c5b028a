# W102: the repetition of an applied increment got `Unavailable`

Status: fixed.

**Found by** an independent model tester, review of the fix of [L115](bug-L115-refused-stream-repeats-call.md) with Google's Go client.

**Symptom.** Behind HAProxy, an increment applied, and its gateway died before the reply. The other gateway reached no server, and answered gRPC's repetition with `Unavailable`, which says that the write did not apply.

**Cause.** Without its claim, a gateway cannot tell a repetition from a first attempt. It reported the claim's own error.

**Fix.** Behind an HTTP/2 proxy, `CheckAndMutateRow`, `ReadModifyWriteRow` and `DropRowRange` get `Unknown` in place of any `Unavailable`. Google's clients retry none of them.

**Tests.** `TestRepetitionThatReachesNoServerGetsUnknown`.

**Cost.** A first attempt that is refused during an outage or an overload gets `Unknown` too.

**Not covered.** `MutateRow` and `MutateRows`, which are [W105](bug-W105-repeated-mutation-gets-unavailable.md).
