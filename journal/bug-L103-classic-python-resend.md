# L103: the resend of an older Python client had no claim

Status: fixed.

**Found by** an independent model tester, connectors.

**Symptom.** With release 2.35.0 of the Python client, `row.commit()` with a server timestamp lost its reply. Its resend to another gateway restored a deleted row.

**Cause.** A [claim](bug-L39-resend-to-other-gateway.md) omitted the writes that release 2.52.0 does not resend.

**Fix.** A claim covers them too. Its hash still omits them if the call has another write, so that the resends of both releases match.

**Tests.** `TestPythonResendWithAServerTimestampUndoesNoLaterWrite`.

**Cost.** Python calls with only server timestamps or aggregate inputs now have the cost of a claim too.
