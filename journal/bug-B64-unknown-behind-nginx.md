# B64: behind nginx, a repetition after `Unknown` failed again

Status: fixed.

**Found by** a model developer, while testing the fix of [L39](bug-L39-resend-to-other-gateway.md).

**Symptom.** Through nginx, 30 of 30 deliberate repetitions of a `MutateRow` got a second `Unknown`.

**Cause.** An error was a reply of only trailers. After one, nginx does not confirm the gateway's ping, so the `Unknown` counted as lost.

**Fix.** An `Unknown` of `MutateRow` has headers first. All 30 repetitions then applied.

**Test.** `TestUnknownOutcomeHasHeadersBeforeItsTrailers`.

**Cost.** None.
