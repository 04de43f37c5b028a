# L76: a TCP proxy's close freed the records of unread replies

Status: fixed.

**Found by** a model developer, from a lead of the gateway's reviews.

**Symptom.** A Python program was blocked beyond its attempt timeout, and `socat` closed its connection meanwhile. The resent batch restored a deleted row in 3 of 3 trials.

**Cause.** The gateway took the end of a connection for the end of its caller, which resends nothing.

**Fix.** It does so only after a `GOAWAY`, or if the caller's `:authority` is the connection's local address or `localhost` with its port. Otherwise any connection can match the records until they expire.

**Tests.** `TestCloseByATCPProxyKeepsUnreadRecords`; `TestCallerThatLeavesReleasesItsUnreadRecords` guards the other direction.

**Cost.** If Python programs dial a host name, a batch that equals one of an ended process can get one `Unknown`, for 10 minutes after the first one's deadline.

**Limit.** A transparent proxy, which intercepts the gateway's own address, sends exactly the bytes of a caller that exits. That is a case of [L39](bug-L39-resend-to-other-gateway.md).
