# W85: a resend gets `PermissionDenied` although its first attempt applied

Status: fixed.

**Found by** a model developer, while fixing [W84](bug-W84-applied-resend-is-refused.md), in a simulated cluster.

**Symptom.** An unmarked write applies and loses its reply. Its caller then loses the write right, and the resend gets `PermissionDenied` at another gateway. By the code, a dropped table gives `NotFound` likewise. The first gateway answers so too if it fails before it looks for a record: at a revoked certificate, or at the lookup of the granularity for a timestamp in microseconds.

**Cause.** Only the claim in the region identifies the resend, and the caller may no longer open a claim.

**Fix.** The gateway checks the right and the table before it issues a [cookie](bigtable-cookies.md). Their loss after that gives `Unknown`. A caller without cookies reaches only one gateway, which now compares its records also for a refusal that precedes the write. A record's digest includes the caller's name.

**Tests.** `TestMissingRightOrTableIsUnknownOnlyWithACookie`, `TestRefusedResendOfAnAppliedWriteGetsUnknown` and `TestResendAfterARevokedRightGetsUnknown`.

The rest of this entry describes the claims of release 0.5.0, which are deleted with their tests.

**Fix for readers.** An owner that refuses a claim for the write right looks for an equal open claim of another gateway, if the caller may read the table. It logs nothing, and reports a match in the error's detail, which earlier releases ignore. The gateway then answers `Unknown`.

**Cost.** Such a caller cannot use up that claim, so each equal call at another gateway gets `Unknown`, with the missing right in its text, while the region keeps the claim.

**Tests.** `TestResendToAnotherGatewayWithOnlyTheReadRightGetsUnknown`. `TestResendToAnotherGatewayAfterARevokedRightGetsUnknown`, without any right, is expected to fail.

**Failed attempt.** `Unknown` for every claim that is refused for its right. Then no Go, Python or Node caller of a remote gateway ever gets `PermissionDenied` for a write, and `TestEveryMethodChecksItsRight` fails.

**Rejected.** The same lookup without the read right, for the callers of a TLS gateway. A claim's hash includes its caller's name, but is not cryptographic, so a caller could construct the hash of another's write.

**Why the rest has no fix.** A refused first attempt and this resend have the same bytes. So a different answer must depend on what the table or the gateway remembers of earlier writes. That lets a caller without a right, or the holder of a revoked certificate, test guesses of those writes' content.
