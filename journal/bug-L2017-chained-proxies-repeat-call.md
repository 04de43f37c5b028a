# L2017: behind two proxies, `DropRowRange` and increments applied twice

Status: fixed.

- **Found by:** a model that tested 0.6.0. [L123](bug-L123-repeated-admin-call.md) had noted it as a limit.
- **Symptom:** A machine with a gateway and its own HAProxy crashed behind a second HAProxy. A call that had applied was repeated at another gateway, and deleted later rows.
- **Cause:** The inner proxy answered the ping after the reply's headers. The outer one lacked them, and refused the stream, which gRPC repeats.
- **Fix:** A call that clients send only once is refused unless its connection is recognizably that of the caller's library, or the operator has passed `--single-proxy`. [The decision](declared-paths.md) has the reasons.
- **Rejected:** Counting proxies by their headers, which HAProxy does not add. A cookie, which clients do not repeat for these calls.
- **Cost:** A deployment behind one HTTP/2 proxy needs the flag, and so does a gRPC library that the gateway does not know. Behind two, these calls are unavailable.
- **Test:** `TestCallThatIsSentOnceIsRefusedOnAnUndeclaredPath`, and the route with two HAProxies in `.ci/clients`.
