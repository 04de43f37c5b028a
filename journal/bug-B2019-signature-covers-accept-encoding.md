# B2019: S3 requests signed `Accept-Encoding`

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** Behind a service that rewrites that header, every command failed with `SignatureDoesNotMatch`. 0.5.0 worked.
- **Cause:** The AWS SDK sets the header before it signs.
- **Fix:** The client removes that middleware, and the transport asks for no compression. It was checked against a mock that rewrites the header, not against such a service.
- **Test:** `TestSignatureOmitsAcceptEncoding`.
