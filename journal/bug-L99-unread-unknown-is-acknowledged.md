# L99: the resend of an unread `Unknown` was acknowledged

Status: fixed.

**Found by** an independent model tester, connectors.

**Symptom.** A Python batch got `Unknown` for a delayed deletion, while its event loop was blocked. Its resend succeeded, and the first attempt then deleted a later write, in three of three runs.

**Cause.** The ping confirmed the reply, which deleted the record with the request id. The unread record withheld the resend, and the empty row showed its effect.

**Fix.** A write whose reply may stay unread keeps its record while its id may still apply. The resend sends that id, so the first attempt becomes a duplicate.

**Tests.** `TestResendOfAnUnreadUnknownOutcomeSendsTheFirstID`.

**Cost.** After an `Unknown` in a Python batch, one later equal write can get `Unknown` too.
