# B109: one caller's timeouts failed the equal calls of others

Status: fixed.

**Found by** an independent model tester, review of the fix of [L115](bug-L115-refused-stream-repeats-call.md) with Google's Go client.

**Symptom.** Without any fault, 32 callers incremented one counter through a proxy, one of them with timeouts below 20 ms. Its 49 failures gave the others 343 `Unknown` through HAProxy, and 440 through nginx.

**Cause.** A call that timed out while it waited for an equal one consumed that call's claim, although its caller was still waiting. It then lost its own reply, and abandoned the claim. That failed every running equal call, although it had written nothing.

**Fix.** A call that fails within 500 ms of waiting consumes no claim, as a canceled one does not. The other callers then had no failure. More claims stay open, so no resend passes that did not before.

**Failed attempt.** No consumption after any timeout. The resend of a caller with a timeout of 1 s then left a dead gateway's claim, and `TestResendAfterALostUnknownOutcomeUndoesNoLaterWrite` failed.

**Tests.** `TestProxiedAppendThatTimesOutBeforeItsWriteFailsNoEqualAppend`.

**Cost.** After a gateway's crash, a caller with a shorter timeout gets `Unknown` for an equal call for 5 s, and then once more. A call that times out after its write or a longer wait still fails the equal ones that are running: any of them may be its resend.
