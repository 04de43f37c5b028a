# B108: behind nginx, a reply of about 4 KiB failed the next equal write

Status: fixed.

**Found by** an independent model tester, review of the fix of [L115](bug-L115-refused-stream-repeats-call.md) with Google's Go client.

**Symptom.** Without any fault, the append after a cell of 3,976 or 3,978 bytes got `Unknown`. So did the repetition of a batch of 593 rows. Release 0.4.0 passed both loads, and HAProxy the appends.

**Cause.** A ping after the trailers confirms a reply. If the trailers end near the end of nginx's 4 KiB buffer, nginx finishes the call without reading that ping. The reply then counts as lost.

**Fix.** A proxy gets a ping before the trailers too, which confirms nothing. nginx goes on reading while it has one to acknowledge. Both loads then had no failure.

**Tests.** `TestProxyGetsAPingBeforeAndAfterWatchedTrailers` checks the frames. No test runs nginx.

**Cost.** One more ping for each reply to a proxied write. A proxy that receives the second ping only after it has finished still leaves the reply unconfirmed. The known issues list that under [B51](bug-B51-equal-writes-behind-proxy.md), and no test shows it.

**Rejected.** Confirming a reply by a ping before its trailers. A proxy that then loses the gateway fails the call, and its resend would apply again.
