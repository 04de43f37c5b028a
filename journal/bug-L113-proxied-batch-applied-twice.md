# L113: a proxied Python batch with current timestamps applied twice

Status: not reproduced.

**Found by** an independent model tester, load through nginx and HAProxy without a forwarding header.

**Symptom.** Under random faults of connections, two gateways and the servers, three entries of one successful batch applied twice, 4.7 s apart. That run had the fix of [L111](bug-L111-timeout-exempts-proxied-resend.md), and 52,000 acknowledged writes.

**Cause.** Unknown, because the run did not log the attempts. A proxy may have lost the `Unknown` of an earlier resend, which is a case of [L39](bug-L39-resend-to-other-gateway.md).

**Tried.** Three runs with such faults logged every attempt. None of their 12,875 batches applied twice.
