# L2383: a gRPC proxy on loopback that dropped Google's headers let a resend apply twice

Status: fixed.

- **Found by:** a model that tested the fix of [L2018](bug-L2018-resend-through-grpc-proxy.md).
- **Symptom:** Behind a Go proxy on the gateway's machine that forwards only listed headers, the resend of the Python client restored a deleted row.
- **Cause:** Only a language in `x-goog-api-client` that contradicted the user agent showed such a proxy. Without the header, it looked like a direct Go caller.
- **Fix:** A write without a cookie or token needs `--exclusive-address` on loopback too, unless that header names the language of the connection's library. `cluster up` declares its own gateway, and `verify` sends the header.
- **Rejected:** Refusing only Go's library with `x-goog-request-params`, which misses a proxy that drops that header too. Exempting `cbt` by its other headers, which a proxy can forward. A flag for all loopback callers; see [the decision](declared-paths.md).
- **Cost:** `cbt`, generated stubs without tokens and other callers without the header need the flag.
- **Test:** `TestWriteThroughALoopbackProxyWithoutGoogleHeadersIsRefused` and `TestWriteWithoutACookieIsRefusedOnAnUndeclaredPath`.
