# B2387: the manual did not say that `cbt` needs `--exclusive-address`

Status: fixed.

- **Found by:** a model that tested the fix of [L2018](bug-L2018-resend-through-grpc-proxy.md).
- **Symptom:** `cbt set` got `FailedPrecondition` from a gateway beyond loopback.
- **Cause:** Its Go client sends no cookie, but the manual named only Python, Node and Java.
- **Fix:** The manual and the upgrade step name it.
- **Rejected:** An exception for it, whose resends need the same records.
- **Cost:** None.
- **Test:** `TestWriteWithoutACookieIsRefusedOnAnUndeclaredPath` covers the refusal.
