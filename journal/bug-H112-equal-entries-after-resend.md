# H112: after one resend, a batch of equal increments stalled

Status: fixed.

**Found by** an independent model tester, review of the gateway's fixes. The fix of [B80](bug-B80-skipped-entry-loses-its-order.md) caused it, so no release has it.

**Symptom.** For the retry window after Java resent an increment, a batch of 5,000 equal ones took 16 s instead of 0.4, and one of 30,000 failed at its deadline.

**Cause.** Each entry learned the resend version from its own refusal, which took a round and a ping, and held back its row's later entries.

**Fix.** The equal entries of a call share one version.

**Tests.** `TestEqualEntriesShareOnePingAfterAResend`.

**Cost.** None. Different entries of one row that each equal a recent resend still take a round each.
