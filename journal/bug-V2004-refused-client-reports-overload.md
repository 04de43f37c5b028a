# V2004: a refused client made an idle cluster report overload

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** Twenty gets a second with the delayed flag, from a revoked client or one without a grant, made `status` say `overloaded`.
- **Cause:** The flag was recorded as a wait before any authorization or limit.
- **Fix:** [One place authorizes every call](authorizing-first.md).
- **Test:** `TestRefusedRequestsReportNoOverload`.
