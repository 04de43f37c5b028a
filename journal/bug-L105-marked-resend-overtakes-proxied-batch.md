# L105: a proxied batch repeated the entries of its marked resend

Status: fixed.

**Found by** an independent model tester, review of the gateway's fixes.

**Symptom.** With the Java client and the fault of [L104](bug-L104-proxied-resend-beside-running-attempt.md), 14,320 and 19,000 of 20,000 increments applied twice.

**Cause.** A batch issues its ids round by round, so some followed those of the resend. The region refused them [as for L90](bug-L90-first-attempt-in-paused-gateway.md), the proxy answered the gateway's ping, and the gateway sent them again.

**Fix.** A resend version is the issue time of the resend. If it follows the arrival of the call, the write gets `Unknown` without a ping.

**Tests.** `TestRunningBatchRepeatsNoEntryOfItsMarkedResend`.

**Cost.** Any entry of a running batch gets `Unknown` if an equal resend overtakes it, as a single write already did.
