# L2383: a gRPC proxy on loopback that drops Google's headers lets a resend apply twice

Status: open.

- **Found by:** a model that tested the fix of [L2018](bug-L2018-resend-through-grpc-proxy.md).
- **Symptom:** Behind a Go proxy on the gateway's machine that forwards only listed headers, the resend of the Python client restored a deleted row.
- **Cause:** Without `x-goog-api-client`, the proxy looks like a direct Go caller.
- **Fix:** None.
- **Rejected:** Refusing Go's library if it sends `x-goog-request-params` without that header. That was built, and refused the reported case. It also refused every write of `cbt`, which sends the same headers. Only a flag for all loopback callers would decide it; see [the decision](declared-paths.md).
- **Cost:** None.
- **Test:** `TestWriteThroughALoopbackProxyWithoutGoogleHeadersIsRefused`, which is expected to fail.
