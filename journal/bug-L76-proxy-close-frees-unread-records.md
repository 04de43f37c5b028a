# L76: a TCP proxy's close freed the records of unread replies

Status: unfixable for a resend after its record has ended. The rest is fixed.

**Found by** a model developer, from a lead of the gateway's reviews.

**Symptom.** A Python program was blocked beyond its attempt timeout, and `socat` closed its connection meanwhile. The resent batch restored a deleted row in 3 of 3 trials.

**Cause.** The gateway took the end of a connection for the end of its caller, which resends nothing.

**Fix.** It does so only after a `GOAWAY`, or if the caller's `:authority` is the connection's local address or `localhost` with its port. Otherwise any connection can match the records until they expire.

**Tests.** `TestCloseByATCPProxyKeepsUnreadRecords`; `TestCallerThatLeavesReleasesItsUnreadRecords` guards the other direction.

**Cost.** If Python programs dial a host name, a batch that equals one of an ended process can get one `Unknown`, for 10 minutes after the first one's deadline.

**Limit.** A transparent proxy, which intercepts the gateway's own address, sends exactly the bytes of a caller that exits. That is a case of [L39](bug-L39-resend-to-other-gateway.md).

## No fix exists for the rest

**Symptom.** A Python program is blocked for over 10 minutes after a batch's attempt timeout, with a longer operation timeout than the default. Its resend applies again, and restores a row that was deleted meanwhile. So does the resend of any client without cookies after 10 minutes and 131,072 further lost replies.

**Proof.** gRPC's C library acknowledges a reply before the program has read it. So a blocked program's resend, and the deliberate repetition of a program that has read the reply, are the same bytes at the same times. A record that never ends is safe for the first. It fails the second without any fault: each equal batch, such as an hourly deletion of the same rows, would get `Unknown`, and each batch ever sent would take a record until writes are refused. [L39](bug-L39-resend-to-other-gateway.md) has the same argument for a bounded store of lost replies. Only an id from the client decides it, as [cookies and tokens](bigtable-cookies.md) are.

**Test.** `TestResendAfterItsRecordHasExpiredUndoesNoLaterWrite` is expected to fail.
