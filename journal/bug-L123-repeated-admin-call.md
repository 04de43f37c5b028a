# L123: behind HAProxy, one `DeleteTable` dropped a later table

Status: fixed.

**Found by** an independent model tester, review of the fix of [L118](bug-L118-repeated-drop-row-range.md) with Google's Go client.

**Symptom.** A `DeleteTable` or the drop of a family applied. The table or family was created and written again, and the gateway died before its reply arrived. The call succeeded, and the new cells were gone. Release 0.4.0 does that too.

**Cause.** HAProxy refuses a stream for which it has forwarded no headers, and gRPC repeats the call. These calls have no claim.

**Fix.** Behind an HTTP/2 proxy, each change of a table or a backup first sends its reply's headers, and waits for a ping after them. If they are lost, only the repetition applies. After a later crash, HAProxy 2.6 ends the call with `Internal`. Six callers that created and dropped families had 96 repeated calls in 59 kills before, and none in 60 after.

**Tests.** `TestProxiedAdminCallAppliesOnlyAfterItsHeadersHaveArrived`, and a mutant. No test runs HAProxy.

**Cost.** A round trip to the proxy for each such call, and `Unavailable` if it answers no ping in 10 s.

**Limit.** The ping shows that the nearest proxy has read the headers. A proxy that discards them, or lacks them because it is behind another, could still refuse the stream.

**Rejected.** A claim, which would end with its table.
