# L39: an unmarked resend to another gateway applies twice

Status: fixed.

**Found by** an independent model tester, gateway, from the documented exceptions.

**Symptom.** The reply to a write of the Go or Python client is lost, and its resend reaches another gateway. It applies again, and a deleted row reappears. A proxy that terminates HTTP/2 has the same effect, because it answers the gateway's pings.

**Cause.** The resend has no id or mark, and only the first gateway has a record.

**Fix.** [Cookies](bigtable-cookies.md) give every attempt of a Go or Java call the same request ids. A gateway refuses the writes of other clients unless they reach only it, and its state directory outlives them. That includes a container that is created again, whose default directory was lost.

**Tests.** `TestAttemptsWithOneCookieApplyOnce` and the rest of `cookie_test.go`, `TestWriteWithoutACookieIsRefusedIfItsResendCanMissTheRecords`, `TestCallThatIsSentOnceAppliesOnlyAfterItsHeadersHaveArrived` and `TestDefaultStateDirectoryOutlivesOnlySomeCallers`. `.ci/clients` runs the real clients.

The rest of this entry describes release 0.5.0. Its fingerprints and claims are deleted, with their tests. Its proof assumes that a resend has the bytes of a new write, which holds only for clients without cookies.

**First fix: fingerprints.** If a cell of an unmarked call has a timestamp within 10 minutes of the gateway's clock, each request id of the call ends in a 56-bit *call fingerprint*: a hash of the whole call, the caller's machine and [its target](bug-B51-equal-writes-behind-proxy.md), plus the entry's index. A region skips a write if it remembers another id with that fingerprint. The gateway then answers with success if the row shows the effect, and else with `Unknown`.

- The ids of a batch stay consecutive, so they share bitmaps. They are logged and flushed as before, and survive a failover.
- Every attempt is checked, so their order and the age of the connection do not matter.
- A gateway gives no fingerprint to a call that it has recently seen itself, because its own records decide that case. So a deliberate repetition applies. Behind an HTTP/2 proxy, [every call has one](bug-L113-proxied-batch-applied-twice.md).

The same gateway also forgot a lost reply after 10 minutes, although the Go client resends until its context ends. It now keeps 131,072 such records without a time limit, and expires only the excess.

**Tests.** `TestResendAfterALongOutageUndoesNoLaterWrite`, `TestResendWithCurrentTimestampUndoesNoLaterWrite`, `TestResentBatchWithCurrentTimestampAppliesEachEntryOnce`, `TestUnmarkedFirstAttemptThatFollowsItsResendUndoesNoLaterWrite`, `TestResendThroughProxyUndoesNoLaterWrite`; `TestEqualCallFromAnotherMachineIsNoResend` guards the other direction.

**Cost.** A machine that deliberately repeats such a call within the retry window, through another gateway or a restarted one, gets one `Unknown` unless the row shows the effect, and through a proxy one each time. So does the next write that equals one whose reply was lost, however much later. A gateway keeps up to two million hashes. A region with such callers indexes its ids, at about 32 bytes for each single write or 64 entries of a batch. Servers of earlier releases ignore the flag.

**Second fix: claims.** An unmarked or Node call has a *claim* in the region of its first row: the hash of the call and its target, with ids of the gateway and the attempt. Each step of a claim is a logged write without operations, whose result holds the claim's state. So it needs only the caller's rights, and survives a failover, move, split or merge. A caller that dialed the gateway's own loopback address can reach no other gateway, and needs none.

- The gateway opens the claim before the writes. It releases it when the reply is confirmed, and abandons it when the reply is lost.
- If another gateway has had an equal claim, the call pings its caller and renews its claim, until each earlier one is released or renewed after a later ping. A caller ends an attempt before it sends the next, so no two of these calls are attempts of one write. They need not wait for each other's writes.
- A call that meets an abandoned claim, or one without a step for 5 s, is withheld. It succeeds if the rows show its effect. Otherwise it takes over that claim and gets `Unknown`, whose confirmation releases it.

An HTTP/2 proxy without a forwarding header is recognized by its `SETTINGS`, which differ from those of the library in the user agent. That was checked with nginx, HAProxy and Go's `httputil`.

Google's Go client sent increments through a TCP balancer of two gateways. The cluster, the gateways and the load shared four cores of a busy machine. Each figure is of one run.

| Load | Before | With claims |
| --- | --- | --- |
| Dropped replies: increments applied twice | 88 of 11,014 | 0 of 9,655 |
| The same, with five kills of a gateway | 184 of 20,994 | 0 of 16,452 |
| One caller: median latency | 4.2 ms | 5.9 ms |
| 32 callers, distinct rows: calls a second | 4,100 | 2,800 |
| 32 callers, one counter: calls a second | 2,200 | 1,200 |

Without a fault no call failed, even with 1,500 callers of one counter. The tests are in `claim_test.go`.

**Cost of claims.** Two more writes for each call, one of them before the call's own, and at least a third if another gateway has equal calls. The first counts towards a client's limit, and each takes about 160 bytes for the retry window. A batch waits for the region of its first row. A proxied call gets `Unknown` if an equal one at another gateway runs for over 5 s. One lost reply can cost an `Unknown` at its own gateway and another elsewhere. Servers of earlier releases refuse a claim, and the call goes on without.

**Third fix: no resend of a part.** Fingerprints and claims cover a whole call, and a part of a batch has another hash. A client resent a part that had applied in two cases, both in `partial_resend_test.go`:

- It received only the first messages of a reply of over 2,000 entries. A reply is now one message, in which error texts beyond 1 MiB are omitted. So unread records no longer match a suffix, and `TestResendOfUnreadReplyUndoesNoLaterWrite` lost its case of a partly read reply.
- An entry of a whole resend got `Unavailable`. It now gets `Unknown` if an equal call is known and another entry has a final outcome.

**Why the rest has no fix.** Take two runs in which a write W applies, its reply is confirmed, and another caller then deletes the row.

1. The reply is lost after the component that confirmed it, and the client resends W.
2. The program has the reply, and deliberately writes W again, at the same instant.

The Go and Python clients put no id or attempt number in a call. So every gateway and server receives the same bytes at the same times in both runs, and must act alike whatever state they share. Applying W breaks the promise in the first run. Acknowledging it without applying it loses a write in the second. Failing it is safe, but the second run has no fault. Unless W has a reading of its caller's clock, that run is every second equal increment or deletion, so the promise that programs run unchanged breaks instead. These cases have both runs:

| The reply is lost | The deliberate write that equals the resend |
| --- | --- |
| In an HTTP/2 proxy, and W has no current timestamp | The next equal deletion or increment |
| Not at all, but a first attempt without a current timestamp [passes such a proxy after its resend](bug-L106-late-marked-attempt-behind-proxy.md), even a marked one | The same |
| In an HTTP/2 proxy, and a concurrent call [resets the header](bug-L34-node-attempt-header.md) of a Node resend, which has new timestamps. Under random faults, 664 writes applied twice beside 9,725 acknowledged ones; with an options object for each call, none of 7,785. | The next write of the same value |
| In a proxy that is built on gRPC's Go or C library and adds no forwarding header | A direct caller's repetition |
| Unread in a blocked Python program, whose batch has no current timestamp. The resend reaches another gateway, or follows a transparent proxy's close. | The same batch of a program that has read the reply and connected again |

A late first attempt with a current timestamp also applies if skewed clocks hide its order, or on macOS: the limits of [L106](bug-L106-late-marked-attempt-behind-proxy.md) and [L110](bug-L110-proxied-attempt-in-paused-gateway.md).

**Fourth fix: claims at a new owner.** After the retry window, a move, split, merge or failover forgot an open claim. The manifest now has the newest 64, at 56 bytes each, and a standby keeps those of the ids that it forgets. The test is `TestClaimOutlastsTheRetryWindowAtANewOwner`.

**Why the limits have no fix.** The Go client resends until its context ends, so no time makes a lost reply safe to forget. A store of n bits cannot distinguish all subsets of n + 1 calls. So two histories leave the same state, although a call W lost its reply in one and was confirmed in the other. An equal call then is a resend in the first and deliberate in the second, as in the two runs above. A filter with false positives, or refusing writes when the store is full, chooses to fail the deliberate ones, until every write fails. A larger store only moves these limits:

- A gateway with over 131,072 records of lost replies can forget any that is 10 minutes old. A Python batch's unread reply is remembered for 10 minutes after its deadline, which is that client's default timeout.
- Fingerprints and claims last for the retry window, 75 s or under memory pressure 10 s. After that, a region keeps open claims while it has those of at most 1,024 calls, or 64 under that pressure. A new owner gets at least the newest 64.

**Rejected, by calculation.**

- A 32-bit fingerprint collides for 1 write in 60,000 in a region with 1,000 writes a second.
- A hash of each entry would match a part of a batch. But such ids share no bitmap and take 64 times the memory, which shortens the retry window of every caller during a bulk load.
- A fingerprint on only the first entry says nothing about entries in other regions. A check only of timestamps that precede their connection misses a client with a pool of connections.
- Asking the other gateway in place of a claim gives `Unknown` for every repeated write after that gateway has stopped, even cleanly.
