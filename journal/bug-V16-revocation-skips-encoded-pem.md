# V16: `certs revoke` skipped a base64-encoded PEM file

Status: fixed.

- **Found by:** independent model tester, operator tools, from an earlier lead.
- **Symptom:** A file had one certificate as PEM, and another as base64 of its PEM file, the form of a Kubernetes secret. The command succeeded, and revoked only the first.
- **Cause:** The fix of [V15](bug-V15-revocation-skips-unmarked-certificate.md) recognized only base64 of DER.
- **Fix:** An encoded `-----BEGIN` outside the PEM blocks refuses the file, at any offset and line length. The same holds for `revoked.crt`.
- **Test:** `TestRevocationCoversEveryCertificateOfAFile`.
- **Cost:** None.
