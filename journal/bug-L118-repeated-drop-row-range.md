# L118: behind HAProxy, one `DropRowRange` deleted a later write

Status: fixed.

**Found by** an independent model tester, review of the fix of [L115](bug-L115-refused-stream-repeats-call.md) with Google's Go client.

**Symptom.** A `DropRowRange` applied, a row of its range was written again, and the gateway died before its reply arrived. The call succeeded, and the new row was gone. Release 0.4.0 does that too.

**Cause.** HAProxy refuses the stream, and gRPC repeats the call. L115's fix gave this method no claim.

**Fix.** Behind an HTTP/2 proxy it has one, in the region of its prefix. The repetition gets `Unknown`.

**Tests.** `TestDropRowRangeThatAProxyRefusesAfterItAppliedUndoesNoLaterWrite`.

**Cost.** Two more writes for each such call.

**Not covered.** gRPC repeats the calls of an admin too, which became [L123](bug-L123-repeated-admin-call.md).
