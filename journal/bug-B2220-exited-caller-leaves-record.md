# B2220: a caller that exits at once makes the next equal write fail

Status: open.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** In loops of equal `cbt` commands, about 30% got `Unknown` and did not apply. A Node job that calls `process.exit` cannot repeat a deletion, or a write with its own timestamp.
- **Cause:** These clients send no cookie, and exit before they answer the ping after the reply. The record stays, and the next equal write counts as its resend. If that caller exits in the same way, the record returns.
- **Fix:** None for identical requests. [B2224](bug-B2224-node-job-cannot-repeat-write.md) has that for Node's other writes.
- **Failed attempt:** Taking the end of a connection within 1 s of a reply for its confirmation. Four tests of resends then failed, such as `TestResendOnAnotherConnectionUndoesNoLaterWrite`: a refused write became a repeated one.
- **Why no rule on the connection can decide:** In one run a caller reads its reply and exits, and a new process sends the same request. In another, a TCP relay drops the reply's last frame and closes, and the caller resends. The gateway receives the same bytes at the same times, and must apply the second request only in the first run. An earlier ping does not help, because these callers resend unless the last frame arrives.
- **Rejected, by reading:** Deleting the record with the first `Unknown` repeats a write after a second lost reply. On loopback, Linux can name the peer's process, but the end of an `ssh -L` session or of a forked `socat` is not that of the caller.
- **Cost:** None.
- **Test:** `TestWriteOfAnExitedCallerFailsNoEqualWrite`, which is expected to fail.
