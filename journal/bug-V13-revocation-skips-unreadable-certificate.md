# V13: `certs revoke` skipped a certificate without an intact first line

Status: fixed.

- **Found by:** independent model tester, recent fixes of certificates and the feed.
- **Symptom:** Of two certificates in a file, one had lost its first character or line, or was appended as UTF-16 or DER. The command succeeded, and revoked only the other.
- **Cause:** The fix of V11 recognized a skipped block only by its `-----BEGIN`.
- **Fix:** An unmatched `-----END` or a zero byte refuses the file too. The same holds for `revoked.crt`.
- **Test:** `TestRevocationCoversEveryCertificateOfAFile`.
- **Remainder:** [V15](bug-V15-revocation-skips-unmarked-certificate.md), a certificate without either marker.
