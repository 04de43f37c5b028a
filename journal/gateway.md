# The gateway and resends

**Decision.** Bigtable clients connect to a stateless gateway on their own machine. The servers check its callers' rights. A resend that
the client marks is matched by a hash of its content, and is never applied twice within the request window.

## The problem

Google's clients resend a write when their connection breaks, and the copy can undo a later write.
`TestGatewayHidesServerRestarts -gateway-rounds 10` writes with the stock Go client while a native client deletes each row
that it sees, through 40 kills and 40 clean restarts of four servers. One run each, on a shared machine:

| Way in | Deleted rows that reappeared | Failed increments |
| --- | --- | --- |
| One server's port (`-bypass-gateway`) | 34 of 4,579 | 7,244 of 7,706; a failure takes less time than a success |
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
Left open: a resend after the window, a first attempt that arrives after its resend, and clients that send no mark.

## Rules for garbage collection

Every rule is a union of terms "at least n newer versions and older than a". One term with an age and one without are
`min_versions`, `ttl` and `max_versions`. More terms would need a list in the merge's inner loop, so they are refused.
A partial merge counts too few newer versions, so it keeps too much and never too little.
