# B1303: a refusal broke a new connection with a smaller HPACK table

Status: fixed before its release, for a size in the connection's first SETTINGS frame.

- **Found by:** reading, in [the last check of 0.6.0](promise-check.md#the-last-check-of-060), and reproduced with Node's `http2` module.
- **Symptom:** A peer set its header table to 0 or 1,024 bytes. If the first reply was [a refusal](gateway-shedding.md), neither that call nor a later one of the connection got a status. With 4,096 bytes or more, or after a served call, all did.
- **Cause:** The first header block after such a setting must begin with the new size. gRPC's encoder writes it, and a refusal bypasses that encoder.
- **Fix:** Such a connection's calls go to gRPC until it has written a header block. The handlers' limit of calls still applies.
- **Rejected:** A size update in the refusal. Its value would have to follow gRPC's encoder, or it would evict entries that are in use.
- **Remains, by reading:** A peer that lowers the size later, directly before a refusal, can still lose its connection.
- **Test:** `TestFirstReplyToAPeerWithASmallerHeaderTableHasTheSizeUpdate`.
