# B2220: a caller that exits at once makes the next equal write fail

Status: open.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** In loops of equal `cbt` commands, about 30% got `Unknown` and did not apply (B2220). A Node job that closes its client and calls `process.exit` could never write the same value again (B2224).
- **Cause:** These clients send no cookie, and exit before they answer the ping after the reply. The record stays, and the next equal write counts as its resend. If that caller exits in the same way, the record returns.
- **Fix:** None. The options below were examined by reading, and not built.
- **Rejected:** Taking the end of the connection for a confirmation. A caller that closes a connection and resends on another one sends the same bytes, as `TestResendOnAnotherConnectionUndoesNoLaterWrite` does, so a refused write would become a repeated one. Deleting the record with the first `Unknown` does the same after a second lost reply. Only the end of the caller's process decides it, and TCP does not name that process.
- **Cost:** None.
- **Test:** `TestWriteOfAnExitedCallerFailsNoEqualWrite`, which is expected to fail.
