# W68: a partly applied range restore reported a plain refusal

Status: fixed.

- **Found by:** model review of the code, confirmed by the test.
- **Symptom:** The leader changed during a range restore, and its snapshot was dropped. The error did not match `ErrOutcomeUnknown`, although a region was restored.
- **Cause:** A server repeated the request, unseen by the client. The new leader ran the checks before the first write again, and reported their refusal. A changed family or a lost file had the same path.
- **Fix:** The first outcome of those checks is stored. After a success every refusal says that the range may be restored in part, and after a refusal no attempt writes.
- **Test:** `TestRefusedRetryOfARangeRestoreReportsAnUnknownOutcome`.
- **Limit:** A leader of 0.4.0 or earlier stores no such outcome.
