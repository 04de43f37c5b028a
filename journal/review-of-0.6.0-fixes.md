# A review of the fixes of 0.6.0

A model that wrote none of them read the fixes for lost data and wrong answers, tried them as a user, and compared each replaced test with its predecessor.

## Found and fixed

- [W220](bug-W220-restore-has-later-attributes.md) remained for segments of 0.5.0, and for grants before cluster version 4.
- A resend with a [cookie](bigtable-cookies.md) applied again to a table that was dropped and created again.
- [Totals](bug-W210-import-succeeds-with-other-data.md) were refused in CSV, and imported from JSON and Parquet.
- `verify` and `bench` sent no cookies. With the cookie's ids removed from the gateway, `verify` now reports six violations in 40 s. `bench` now sends client timestamps, so each write pays for the handshake, and its Bigtable figures are not comparable with earlier ones.
- Of 98 mutants of the engine, ingestion, changes and snapshots, one survived: only cluster version 1 had shown a restored region's clock. A restore during a freeze of expiry now does.
- After one accepted loss, `verify` tolerated every discontinuity of a feed. It now requires a loss since the feed's snapshot.
- The test of a failed granularity lookup had gone with the claims, although cookies need the same rule.

## Tried without a finding

- Future cells through `put`, `import`, `import --bulk`, `replicate`, a promotion, a range restore and both restores to an instant.
- Sixteen series of interval ends in October, most with retransmitted lines. Each gave the true times or a refusal. An hourly line that is repeated exactly at the change reads as two equal readings, which no rule can exclude.
- A gateway of 0.5.0 beside new servers: the writes that relied on claims are refused with the cause.
- A server of 0.4.0 that is paused while the others are raised to version 3. The cluster waits for `declare-gone`. After the server resumed, it returned no old value and lost no write.

## Takeover, eviction and client

Another model read these changes, with a second failure at each step. It found no lost data, no second owner and no wrong answer.

- It fixed three waits: [H960](bug-H960-leader-cannot-dial.md), [H961](bug-H961-failure-after-an-eviction.md) and [H962](bug-H962-activation-awaits-fenced-successor.md).
- `TestClusterNearItsCapacityComesToRest` had been given 20 minutes to settle, and still failed on new seeds. [The balancer](balancer.md) was at fault, and the test has its 10 minutes again.
- The test of a return's streams covered only their two bounds, and now has a case between them. No test bounds a return's rate any more, because the budget that did is gone.
- The tests of permanent limits, of evictions and of the delayed commits are as strict as before. The in-memory test of H148 changes the leader itself, so only the test with etcd shows the handover.
- It only read the shared request ids, the learner's earlier stop, the region index, the fix of H33, and the behavior beside 0.5.0. An owner of 0.5.0 makes ordinary moves of an eviction, so the balancer refills it instead of a return.

## The end of a recovered log, and slow servers

A third model read the fixes of H1000, B1001 and B1003, and the cancellation of a move's copies.

- [H1000](bug-H1000-recovery-reads-from-the-fenced-writer.md) is safe. Every acknowledged record is on each authoritative replica of its segment, so the new end is one that a silent fenced server already gave. `fenced_copies_test.go` covers old, empty and corrupt live copies, live spares, an undecided tail, and two recoveries with different ends. The log's simulation passed seeds 141,000 to 141,499. Standbys, a change of leader and 0.5.0 were only read.
- It fixed [H1040](bug-H1040-two-slow-holders-leave-no-successor.md). `check-stop` still requires three copies, available regions and standbys; only its wait for returns is shorter.
- A transition that bypasses the leader's `inProgress` is missing from `status` and from its target's load. The owner still excludes a second one.
- The two changed tests of slow servers are as strict for the new rule. The test of arrivals halved its sleep with `arrivalInterval`, so it has the same bounds; it passed 40 of 40 runs.

## Left as it is

- [B42](bug-B42-protected-copy-judges-each-region.md) after a promotion: the copy equals its source, and a protection never stopped writes of single rows.
- [B66](bug-B66-overtaken-range-restore.md): the partial restore ends with an error that says so.
- `17,5` and `1,234.25` are stored as the file has them, and `aggregate` refuses such a value.
- The cluster simulation lets a log await two replaced disks even if its third server still runs. `TestTwoReplacedDisksBesideARunningServerNeedNoOperator` covers that case. The log's own simulation restarts every node first, so its allowance is exact.
