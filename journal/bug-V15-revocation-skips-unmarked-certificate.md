# V15: `certs revoke` skipped a certificate with typographic dashes

Status: fixed.

- **Found by:** an independent model tester, from the code. It was shown in a Go test, not on real processes.
- **Symptom:** An editor had replaced the dashes around one of two certificates. The command succeeded, and revoked only the other.
- **Cause:** The fix of [V13](bug-V13-revocation-skips-unreadable-certificate.md) needed one intact marker.
- **Fix:** Base64 outside the PEM blocks that starts like a certificate refuses the file. The same holds for `revoked.crt`.
- **Tests:** `TestRevocationCoversEveryCertificateOfAFile`.
- **Cost:** None.
