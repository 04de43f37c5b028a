# H102: a plain `declare-gone` ended every change feed

Status: fixed.

- **Found by:** an independent model tester, operator tools.
- **Symptom:** All four servers crashed, three returned, and the operator ran the proposed declaration. No row was lost, but `replicate` and `backup --follow` ended, and no earlier instant could be restored.
- **Cause:** Recovery recorded a possible loss for any silent member of an open segment, also without an accepted loss.
- **Fix:** A silent member counts only if its loss was accepted.
- **Tests:** `TestPlainDeclarationRecordsNoLoss`, and a mutant.
- **Cost:** If every remaining disk is an older copy, which the proposal names as its exception, feeds do not report the lost writes.
