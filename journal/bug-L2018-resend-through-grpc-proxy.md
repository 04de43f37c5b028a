# L2018: behind a gRPC proxy, Python's resend restored a deleted row

Status: fixed.

- **Found by:** a model that tested 0.6.0. [L39](bug-L39-resend-to-other-gateway.md) had noted it as a limit.
- **Symptom:** A reply was lost between a proxy that is built on gRPC and the Python client. The resend applied again.
- **Cause:** The proxy dialed the gateway's own address with gRPC's settings, so it counted as a direct caller. It confirmed the reply, which deleted the record.
- **Fix:** Beyond loopback, a write without a cookie needs an `--exclusive-address`; the gateway's own address and host name no longer count. On loopback, the language that the client names must agree with the connection's library. See [the decision](declared-paths.md).
- **Rejected:** A flag for loopback too, and keeping confirmed records; see there.
- **Cost:** Python, Node and Java with its own channel need the flag to write to a gateway on another machine.
- **Test:** `TestWriteWithoutACookieIsRefusedOnAnUndeclaredPath`.
