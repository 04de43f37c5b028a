# Cookies identify Bigtable calls

**Decision.** The gateway gives each write call of Google's Go and Java clients a cookie before it sends the write, and derives the request ids from it. Other clients may write only if every resend reaches the same gateway's [records](gateway.md). Claims, call fingerprints and resend marks are deleted.

## The problem

Google's clients resend a write without an id. Release 0.5.0 matched resends by content, in four mechanisms, and still left [L39](bug-L39-resend-to-other-gateway.md), [W85](bug-W85-resend-after-revoked-right.md), [W105](bug-W105-repeated-mutation-gets-unavailable.md) and [B51](bug-B51-equal-writes-behind-proxy.md). Through a proxy that lost a tenth of the replies, 2,000 additions summed to 2,226.

L39 proves that no rule by content is right. The proof overlooked that the Go and Java clients repeat any `x-goog-cbt-cookie-*` header or trailer in the later attempts of that call, and only of that call.

## The rules

| Call | Protection |
| --- | --- |
| Go or Java `MutateRow` and `MutateRows` | An attempt without a cookie applies nothing, and gets `Unavailable`, `RetryInfo` and a cookie. |
| Go, with an aggregate input or a batched server timestamp, without an HTTP/2 proxy | The cookie is in the reply's headers. The write follows the client's answer to a ping. |
| Sent only once, or with tokens and [no support for cookies](bug-W1300-token-resend-gets-definite-error.md) | Unless the caller is direct, the write follows the confirmation of the headers, after which a proxy cannot make gRPC repeat it. |
| Any other | Records, or a refusal. |

The cookie holds a request id from the gateway's estimate of cluster time, three counts of entries, and the id of the table. The gateway stores nothing.

## What the first design missed

- **The Go client changed.** We had read that 1.60.1 retries like 1.58.0. From 1.59 it resends no aggregate input or server timestamp, even with `RetryInfo`, and resends the rest of such a batch alone. On its caller's own connection it does not name its release. A handshake fails every addition of the new release, and applying the first attempt doubles those of the old one. A cookie in the headers suits both. Behind an HTTP/2 proxy nothing confirms that the client has it, so there the handshake stays, and its error names the remedy.
- **Parts of a batch.** The gateway returns no retryable entry: it fails the whole call with `Unknown` and `RetryInfo`. The ids are numbered by class of entry, so they survive the new Go client's narrowing. Any other part gets `Unknown`.
- **Refusals.** A refusal of one attempt says nothing about another, which may apply later. `Unknown` for each would hide a missing family or a full disk. So the gateway sends the refused id again with an empty mutation: the region returns the earlier result, or stores the id and never applies the write. The row's later entries wait for that. A caller without the right or the table cannot do so, and the handshake checks those two, at most once a second while writes succeed.
- **A table that is created again.** It does not know the ids, so a resend applied there too. The attempt now gets `Unknown`, as a native one does.
- **Java's backoff.** It doubles the last delay, so a `RetryInfo` of zero would remove its backoff for the rest of the call. It gets 1 ms.
- **Memory of ids.** Ids that are hashes of tokens take an entry each in a region. Consecutive ones share a bitmap, as in a native batch.

## Rejected, by the code

- A cookie in the headers for every direct caller. It saves sending the request twice. But Java's attempts time out, and its transport can acknowledge the ping after it has dropped the headers. It would also rest on the detection of proxies, which the handshake does not need.
- A new cookie after the retry window. Nothing shows that the old one has not applied.
- A keyed hash for records, whose digests a gateway inherits from its predecessor. A caller can still test a guess of an unconfirmed write, if it constructs a collision with another caller's digest.

## Costs

An outage beyond the retry window ends a write with `Unknown`, where 0.5.0 went on retrying. A program that repeats a timed-out call itself now writes twice, as it asks to. A record has no table id, so the resend of a client without cookies can reach a table that was created again during its call.

## Measurements

Through the lossy proxy, 2,000 additions of Go 1.58.0 now sum to 2,000, with 235 lost replies and no failed call.

`.ci/clients` loses a reply after its write has applied, and deletes the row before the resend. It covers Go 1.58.0 and 1.60.1, Java 2.80.0, the HBase adapter 2.15.6, Python and Node: directly, through a TCP balancer, and with the loss before or behind HAProxy. It also passed against servers of 0.5.0. With a gateway of 0.5.0, three of Go's six kinds of mutation applied twice. Java with its own channel announces no cookies, so it is treated like Python.

Single writes of the Go client without faults, in three alternating runs of each release. They shared eight cores of a machine with a load average near 70, so only large differences mean anything.

| | 0.5.0 | Cookies |
| --- | --- | --- |
| Direct: median of one caller, ms | 2.3, 2.4, 3.6 | 2.8, 2.3, 3.4 |
| Direct: calls a second, 32 callers | 5,546, 6,927, 4,306 | 3,570, 6,191, 3,329 |
| Proxied: median of one caller, ms | 5.3, 4.2, 7.0 | 4.2, 5.3, 6.1 |
| Proxied: calls a second, 32 callers | 1,981, 3,489, 1,356 | 3,039, 2,562, 2,422 |

Direct throughput was lower in each pair, by 11 to 36%: the second attempt replaces a shared sync. Batches were not measured.
