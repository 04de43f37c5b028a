# V11: `certs revoke` took only the first certificate of a file

Status: fixed.

- **Found by:** model review of the code, confirmed by the test.
- **Symptom:** With two leaked certificates in one file, the command succeeded, and the second kept its rights. If the first was damaged, only the second was revoked.
- **Cause:** It decoded one PEM block.
- **Fix:** It revokes every admin and client certificate, and skips authorities, keys and byte order marks. A node certificate or a damaged block refuses the whole file.
- **Test:** `TestRevocationCoversEveryCertificateOfAFile`.
