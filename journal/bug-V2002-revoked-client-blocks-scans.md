# V2002: a revoked client made other clients' scans fail

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** Gets with a route version in the future each held a queue slot for 1 s. Five of five counts of an admin failed.
- **Cause:** `admitRequest` checked the certificate only when it had found the region, and only protobuf methods had a check at the port.
- **Fix:** [One place authorizes every call](authorizing-first.md).
- **Test:** `TestEveryMethodAuthorizesBeforeItDecodesOrWaits`.
