# B96: a failover restored a released claim

Status: fixed.

- **Found by:** independent model tester, upgrades.
- **Symptom:** A late resend got `Unknown`. The owner was killed 100 s later, and the deliberate repetition got `Unknown` too.
- **Cause:** At its takeover, a standby added the [claims](bug-L39-resend-to-other-gateway.md) of an unchanged manifest again. It had forgotten the release with its request id.
- **Fix:** It adds a manifest's claims only if they differ from the last ones.
- **Test:** `TestLateFailoverRestoresNoReleasedClaim`.
- **Cost:** None.
