# B68: one HTTP 408 ended `backup --follow`

Status: fixed.

- **Found by:** independent model tester, backups.
- **Symptom:** The command exited when a proxy answered one upload with 408.
- **Cause:** Every 4xx status without a known S3 code was final, except 429.
- **Fix:** 408, 499, `OperationAborted` and `ConditionalRequestConflict` are retried.
- **Test:** `TestProxyTimeoutIsTransient`, `TestConcurrentRequestConflictIsTransient`.
