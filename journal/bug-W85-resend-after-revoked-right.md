# W85: a resend gets `PermissionDenied` although its first attempt applied

Status: open.

**Found by** a model developer, while fixing [W84](bug-W84-applied-resend-is-refused.md), in a simulated cluster.

**Symptom.** An unmarked write applies and loses its reply. Its caller then loses the write right, and the resend gets `PermissionDenied` at another gateway. By the code, a dropped table gives `NotFound` likewise. The first gateway answers so too if it fails before it looks for a record: at a revoked certificate, or at the lookup of the granularity for a timestamp in microseconds.

**Cause.** Only the claim in the region identifies the resend, and the caller may no longer open a claim.

**Tests.** `TestResendToAnotherGatewayAfterARevokedRightGetsUnknown` is expected to fail.

**Failed attempt.** `Unknown` for every claim that is refused for its right. Then no Go, Python or Node caller of a remote gateway ever gets `PermissionDenied` for a write, and `TestEveryMethodChecksItsRight` fails.

**Why there is no other fix.** A refused first attempt and this resend have the same bytes. So a different answer must depend on what the table or the gateway remembers of earlier writes. That lets a caller without a right, or the holder of a revoked certificate, test guesses of those writes' content.
