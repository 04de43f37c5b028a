# The gateway and resends

**Decision.** Bigtable clients connect to a gateway, and servers have no Bigtable port. The servers check its callers' rights. The gateway
keeps the digest and request id of each write until the caller confirms the reply, in a file that outlives the process.

Since release 0.6.0, only clients without [cookies](bigtable-cookies.md) use these records.

## The problem

Google's clients resend a write when their connection breaks, and the copy can undo a later write.
`TestGatewayHidesServerRestarts -gateway-rounds 10` writes with the stock Go client while a native client deletes each row
that it sees, through 40 kills and 40 clean restarts of four servers. One run each, on a shared machine:

| Way in | Deleted rows that reappeared | Failed increments |
| --- | --- | --- |
| One server's port, since removed | 34 of 4,579 | 7,244 of 7,706; a failure takes less time than a success |
| Gateway | 0 of 9,240 | 0 of 2,062 |

## Rights

A server's port checks grants in its catalog, under a lease. A gateway has neither. Only the last option was built.

| Option | Assessment |
| --- | --- |
| Look up the table for each call | Puts the coordinator leader on the path of every read. |
| Cache grants for a short time | A revocation applies late, and a silent server stalls all calls during a refresh. |
| Delegate: a connection declares the client for which it acts | No cache, and the native rules apply. It costs connections for each client name, so servers' ports, which may see thousands of names, keep their catalog. |

## Marked resends

`bigtable-attempt` counts attempts but does not identify the call. Again only the last option was built.

| Option | Assessment |
| --- | --- |
| Derive the request id from the content | Put, delete, the same put: the second put is dropped. |
| Do so only for resends, and acknowledge a match | The same loss, if the second put's first attempt never arrived. |
| Answer every resend with `Unknown` | Safe, but fails each write made while a gateway restarts or is overloaded. |
| Put a 32-bit hash into an otherwise unique id; apply a resend only if no remembered id has it | First attempts always apply. Ids already survive flushes, moves and failovers, so no stored format changes. |

A match is ambiguous, so it is acknowledged only if the row shows the write's effect, and is `Unknown` otherwise. A
collision of hashes therefore costs an error, never a write. The index of hashes is built at a region's first resend.
This remains for resends that reach another gateway.

## Unmarked resends

Sixteen callers each of the Python 2.52 and Node 6.5 clients and eight of Java 2.68 wrote new rows with default settings. While the
gateway was down or stopped, every visible row was deleted. One run each, on a shared machine:

| Fault | Deleted rows that reappeared with 0.3.0 | Now | `Unknown` now |
| --- | --- | --- | --- |
| 5 kills | Python 32, Node 27, Java 0 | 0 of 34,567 | Python 7, Node 35, Java 12 |
| 4 freezes of 22 s | Python, alone, 9; none in an earlier run of two freezes | 0 of 37,210 | Python 25, Node 16, Java 0 |

| Option | Assessment |
| --- | --- |
| Fingerprint every write, and treat all as resends while a gateway or connection is young | No file. But it ends with the regions' 75 s, whereas clients retry for 10 minutes; and each short-lived process has a young connection, so `cbt`'s put, delete, put would fail. |
| Record only digests, and never apply a match | A first attempt that is still on its way could apply after its resend was acknowledged. |
| Let the gateway choose the ids | The client could no longer correct them for a wrong clock. It reports the ids that it issues instead. |
| Keep a record for a fixed time after the reply | Seconds of writes become ambiguous after each crash, and a frozen caller or a stalled link outlasts any fixed time. |
| Keep it until an HTTP/2 ping after the reply is acknowledged | Built. gRPC does not expose pings, so a wrapper above TLS follows the frame boundaries and inserts them, at most ten a second on a connection. |

What the first sketch missed:

- The Node client builds its mutations again for each attempt, with a new timestamp. Its digests omit timestamps, by user agent.
- A success must not use up a record: it may have gone to another caller's equal deletion, ahead of the resend. An `Unknown` may,
  because that caller's write then accounts for one more application.
- After a freeze, the first attempt, its cancellation and its resend can all be in socket buffers, on different connections. So after
  0.5 s without a tick, new writes wait for one more tick, and a canceled call is refused before it is sent.
- A caller that exits right after its reply acknowledges no ping. A close within a second counts as a confirmation, which leaves a gap
  for a proxy that drops a reply and closes at once.

The file is a shared mapping and is not synced: a store costs no system call, and survives the process but not the machine.
An application on that machine does not survive either. Records carry no time, so an outage of any length expires none.

## Rules for garbage collection

Every rule is a union of terms "at least n newer versions and older than a". One term with an age and one without are
`min_versions`, `ttl` and `max_versions`. More terms would need a list in the merge's inner loop, so they are refused.
A partial merge counts too few newer versions, so it keeps too much and never too little.
