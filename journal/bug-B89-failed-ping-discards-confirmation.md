# B89: equal writes through nginx got `Unknown` without a fault

Status: fixed.

**Found by** an independent model tester, review of the gateway's fixes. Release 0.4.0 does not show it.

**Symptom.** Six Python clients sent equal writes with server timestamps through nginx. Up to 27 of 600 failed.

**Cause.** nginx acknowledges the ping that follows a reply, and closes its connection. An equal call's ping then failed, and the gateway closed the socket before it had read that acknowledgment. So the reply counted as lost.

**Fix.** A failed ping only marks the connection as broken. The reader ends it, after the received bytes.

**Tests.** `TestUnreadAckConfirmsAReplyAfterAFailedPing`.

**Cost.** None.
