# The operator declares the path to a gateway

**Decision.** Where a resend or a repetition depends on what lies between caller and gateway, the gateway refuses the call unless it recognizes the path or the operator has declared it.

## The problem

Release 0.6.0 accepted every call in which it detected no proxy, and trusted a ping through any proxy. A proxy that is built on gRPC passed the first check ([L2018](bug-L2018-resend-through-grpc-proxy.md)), and two HAProxies defeated the second ([L2017](bug-L2017-chained-proxies-repeat-call.md)).

## The rule

| Call | Accepted without a flag | Otherwise |
| --- | --- | --- |
| With a cookie or token, and reads | Always | |
| A write without either | On loopback, from a known gRPC library whose settings agree, and whose language the call names | `--exclusive-address` |
| A call that is sent once | From such a library, at any address | `--single-proxy` |

The gateway's host name and its addresses beyond loopback no longer count as exclusive. An unknown library no longer counts as direct.

## Rejected, by reasoning

- **No detection at all.** Then either loopback needs a flag, and the deployment that the manual recommends refuses every write of Python and Node, or every sidecar counts as a direct caller, which 0.6.0 already refused. Go's aggregate inputs also need to know whether the caller itself answers a ping.
- **A flag for each remote call that is sent once.** It would stop the increments and the administration of all callers behind a TCP balancer, which is safe. It would not remove the remaining case, since a sidecar is on loopback.
- **Keeping the records of confirmed replies.** Each deliberate repetition would get `Unknown`, and a second gateway would still lack them.

## What remains

A proxy that is built on gRPC and adds no forwarding header, sends the bytes of a direct caller if it has the caller's own library. On loopback it still defeats the records. Behind a second proxy, it still lets gRPC repeat a call that is sent once, as does one that [drops `x-goog-api-client`](bug-L2383-loopback-proxy-drops-client-header.md): Go's client sends no such header in emulator mode, so those calls cannot require it.

## Costs

Only the flags; `cbt` and stubs without tokens need one on loopback too. A call is checked by a few comparisons of its headers, and one with tokens no longer waits for a ping.
