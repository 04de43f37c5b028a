# W1301: a shed call could end with `Internal`

Status: fixed before its release.

- **Found by:** reading, in [the last check of 0.6.0](promise-check.md#the-last-check-of-060). No run showed it.
- **Symptom:** If gRPC's write buffer ended inside the reset of a [carrier](gateway-shedding.md), that call got `PROTOCOL_ERROR`, which clients report as `Internal`. For the resend of an applied `MutateRow` without a cookie, that is a definite error instead of `Unknown`.
- **Cause:** The status must precede the reset, whose start was already written.
- **Fix:** The reset's last byte, which is still unwritten, becomes `REFUSED_STREAM`. Clients repeat such a call, or report `Unavailable`.
- **Test:** `TestRefusalsAreWrittenWithTheResetOfTheirCarrierAtEverySplit`, which had expected `PROTOCOL_ERROR` at those offsets.
