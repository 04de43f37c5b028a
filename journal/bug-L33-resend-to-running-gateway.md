# L33: a resend to the same running gateway applied twice

Status: fixed.

**Found by** an independent model tester, gateway.

**Symptom.** Deleted rows reappeared and sums counted twice after a TCP reset, after lost replies, with an attempt timeout under a second, through a TCP proxy, and when a Python event loop was blocked beyond its attempt timeout.

**Cause.** The record of a write was freed, or not yet matched, on weak evidence. Any close within a second confirmed a reply. So did a ping after the deadline. A record that awaited its ping was matched by nothing. And gRPC's C library answers pings on its own thread, while the program may never read the reply.

**Fix.**

- A ping follows the trailers of each write's reply, in the same system call. Only its acknowledgment before the deadline confirms the reply. So did a GOAWAY, until [L2950](bug-L2950-goaway-confirms-lost-reply.md). A reset of the stream or the end of the connection makes the records unconfirmed at once.
- A write that equals an unresolved one of another connection first pings that connection. If it does not answer in 2 s, the write counts as its resend.
- A confirmed `MutateRows` of the C library, unless marked, leaves one record for each message of the reply. From the call's deadline and for 10 minutes, an equal call on that connection, or on any if it broke, is not applied again.
- A matched write whose owner is unreachable gets `Unknown` instead of `Unavailable`, because its first attempt may have applied.

**Tests.** `TestResendOnAnotherConnectionUndoesNoLaterWrite`, `TestResendAfterShortTimeoutUndoesNoLaterWrite`, `TestResendOfUnreadReplyUndoesNoLaterWrite`; `TestEqualWritesOnLiveConnectionsAllApply` guards the other direction.

**Cost.**

- A ping and its acknowledgment for each write's reply.
- A Python program that deliberately repeats a whole batch, after the first one's attempt timeout, gets `Unknown` for each entry whose row has changed since. Repeating it once more applies it. No byte on the wire tells that program from a blocked one.
- A process that exits without closing its client, before it answers the ping, leaves a record. The next equal write may then get `Unknown`.
- The limit of records is two million, which 3,000 such batches a second reach.

**Rejected.** Taking later calls on the connection as proof that the program reads: one long iteration of an event loop can start any number of them. A proxy that terminates HTTP/2 answers pings itself; that case is in [L39](bug-L39-resend-to-other-gateway.md).
