# Checks that were weakened or missing

An audit of the history, by an independent model tester, found tests that had been relaxed after failures, and checkers with wide exemptions.

| Id | Fault | Now |
| --- | --- | --- |
| T1 | f1908ae widened the tolerance of change times to 650 ms under slow links. | It is 50 ms in every simulation. |
| T2 | 357ff0a accepted the feed's deletion of any unknown row. | Only of the row that the simulation deletes. |
| T2 | 73df2ef repeated a scripted write after any `ErrNoSpace`. | Each such refusal is in the history, and needs a disk that was filled within the last 30 s. |
| T2 | 140dae7 added a first call before the faults. | The first call is under faults again. It may fail only because every seed refuses its connection, as docs/client.md says. |
| T2 | 41c981c raised the reduced threshold of log fragments from 128 bytes to 16 KiB. | Seeds draw both. With 32-byte fragments the writer queues 4 KiB of them instead of four, which had made a long value take minutes. |
| T3 | Every error of a region operation was ignored. | Only timeouts, unavailability and the refusals that random arguments cause. |
| T3 | `ErrNoSpace` and `ErrOverloaded` were accepted at any time. | Each needs a fault within the last 30 s, the first a full disk. |
| T3 | The simulation bounded no call, and `verify` no scan or range deletion. | All have 30 s. The simulation does not count the time of a fault that need not be masked. |
| T3 | A run needed no success, and `lost_standby` was exempt from availability. | Gets and mutations must succeed, and so must any other kind with 20 calls. `lost_standby` must be masked. |
| T4 | CI skipped the S3 test without rclone, and had no wrong clock in `verify`. | It fails without rclone, and runs `verify` with `clock_skew`. |
| T6 | Clients on loopback never got compact scan pages. | Half of the seeds of the invariants build allow them. `TestCompactScanReturnsEveryRowAcrossFailover` uses such a seed. |

The bound on calls found [H73](bug-H73-lost-reply-blocks-ingestion.md). A first version required a successful scan in every run, which a short run lacks by chance.

## Review

An independent model reviewer read every changed or removed line of the tests and checkers of f701507, up to 2428d727. **Verdict:** T1, T2, T4 and [T5](bug-T5-view-and-lease.md) hold, T3 holds in part, and T6 did not. Two tests were weaker than necessary. The other changes are as strict, or follow a deliberate change of behavior.

- **T6.** CI's `verify --seed 3` was said to cover compact pages, but passes if every one is corrupted. The test in the table is new: it kills the owner during a scan, and counts the received bytes.
- **Restored, and passing.** The request id that is a day ahead in `TestWrongClocksDoNotBreakDeduplication`, and the one that is an hour ahead in `TestStaleStandbyRefusesTheIDsThatItsOwnerForgot`.

Each check got an injected defect. Counts are of the simulation's seeds 1 to 4, which pass without one.

| Id | Defect | Fails |
| --- | --- | --- |
| T1 | Change times are 200 ms late | 3 seeds |
| T2 | Another unknown row is deleted on nearly full disks | 2 seeds |
| T2 | A scripted write gets `ErrNoSpace`; a first call gets `ErrUnavailable` | The tests of schema changes; of grants |
| T3 | `Alter` returns an unexpected error | 3 seeds |
| T3 | One mutation, scan or range deletion takes 60 s | 4, 4 and 2 seeds |
| T3 | `lost_standby` stops every server | 4 seeds |
| T3 | One mutation gets `ErrNoSpace` | 3 seeds |
| T3 | One mutation gets `ErrOverloaded` | **No seed**, but `TestLoadRecordsEveryKindOfOperationAcrossFailover` |
| T4 | rclone's installation fails, or installs nothing | That step of `.ci/run` |
| T5 | Its mutant | Its test |
| T6 | A compact page has a wrong bit; no page is compact | The new test |

A run without success was checked only by the checker's unit test. Of CI's 40 seeds, 22 draw the fragment threshold of 128 bytes.

What remains weaker:

- The checks of restore chains and of the change feed have many steps, and may time out as a whole. The feed must catch up at the end of a run.
- No compact page was seen under random faults, in `verify` or the simulation.
- Runs with wrong clocks, CI's new one included, do not check that the feed has each write at its time.
- At the threshold of 128 bytes, the writer queues 128 fragments instead of four.
- Half of the simulation's upgrades start at cluster version 1, instead of all; the others start at 2.
- Inputs that 0.4.0 accepted are now refused, and their tests changed: a Bigtable token without `start_time`, a request id over 10 minutes ahead, an imported key that equals a `--null` text, and a time such as `09:30-05:00`, whose offset could be the end of an interval.

## The rest of T3

A run's faults are seconds apart, so they explained every `ErrOverloaded`. A region operation could always time out, after 10 s.

- The client promises to retry until the deadline. So `ErrOverloaded` before it is now a violation under any fault, and so is a region operation's early timeout or `ErrUnavailable`.
- Region operations are in the history, with the bound of 30 s and the required success of other calls. Their timeout is a minute, and the end of a run waits for them instead of canceling them.

That found [H101](bug-H101-requests-wait-after-impairment.md).

## Mutants

Of 327 mutants, 326 were detected, among them all 70 with a new name since f701507. "A server with files of a snapshot is not removed" survived: the new wait for uncommitted copies also delays the removal of a live server. `TestRemovalWaitsForTheRepairOfSnapshots` now removes a server that is down too, and detects it.

## A full second rack in the simulation

Seed 41160 at ff3cb2ae filled the disk of the second rack's only server, and required writes to succeed. Since L10 they must get `ErrNoSpace`. `CheckMasked` now accepts that error, only for such a fault and topology, and only after a scan of the whole table has succeeded. The period does not count toward the 30 s of snapshots, restores and backups, which need new files in both racks. Earlier versions exempted every operation, then ingestions, then all mutations. Independent model reviewers found that too weak: it hid [H93](bug-H93-write-waits-for-full-rack.md). No read, write or ingestion is exempt now.

## A raised TTL before the finalization

Seed 42622 at 84a4bb2a restored across a raised TTL before cluster version 3, and took the documented refusal for an error. The check now accepts it, but only if the version was below 3 before the restore began.

## A drain of a removed server

`TestServerRemovedUnderFaultsLeavesThreeCopies` failed once at ad570c04: a random drain chose the server that the scenario was removing, and correctly got `ErrNotFound`, which T3's check does not accept. The simulation now accepts that error from a drain, only for a server that a scenario has added.

## Reproductions that no longer fit

- B16's script restarts the only coordinator with a wrong clock as soon as the cluster serves. On a fast machine that is within a second, probably before the first checkpoint of cluster time, and the run is inconclusive, on 0.4.0 too. With a pause of 2 s it passes, and fails on 0.4.0.
- The check of size limits forbids `ErrOutcomeUnknown` for a batch of which one mutation applied. W17 requires it.
- The duplicate load sends request ids a day ahead, which are refused since W23.

## The tests that 0.6.0 removed

An independent model reviewer compiled the removed tests of the gateway, import, replication, restores, the log, the engine and the client against ff9de4a4, where their code still exists, and read the removed mutants. **No failure was a wrong answer under a promise that remains.** Those that were traced expect a deleted mechanism, a cluster version below 3, a skipped known issue, or an input that is now refused. Of the gateway's tests, those that name a claim or need a second gateway for a caller without cookies were classified by that alone.

- **Restored with cookies,** in `late_cookie_test.go`: an attempt that follows its resend at another gateway, also after a move, merge, failover or the retry window (L37, L90, L108, L110, L122); a running batch beside its resend (L105, L113); equal concurrent calls (B51, L75, L115). The first two fail without the cookie's request ids.
- **Import.** The removed inputs with titles were parsed under nine keys by both releases. This one accepts two more, both correctly, and reads none differently.
- **Narrower than 0.5.0, and not in the changelog.** Damage within another log's entry again counts for every open log ([H123](bug-H123-earlier-damage-blocks-later-log.md)), which matters if both remaining original disks have some. And a marked first attempt without a cookie can be taken for a resend, like Python's, and get `Unknown`. Neither changes a line of the guarantees.
- The entries of those bugs still name the removed tests.

Of 292 mutants of the log, leases, servers, coordinators and metastore, 265 ran at ff9de4a4. The other 27, among them eight of takeovers and two of leases, did not. Six survived, and each is now detected.

| Rule | Why it survived | Now |
| --- | --- | --- |
| Only one slow server keeps its copy | The region has a standby on another server anyway | The test counts the slow holders |
| No segment is dropped without coordinator contact | The test blocks the commit that keeps them | `TestCommitWithoutCoordinatorContactDropsNoSegment` |
| A recovery avoids an impaired server | The cluster test detects it in 3 of 10 runs | A test of the planner |
| An emptied journal makes another disk | One original disk is refused anyway | The test also empties only one |
| An incarnation ends when its log fails | A seal also ends the lease | `TestOwnerOfAFailedLogTakesANewIncarnationDespiteItsLease` |
| A new group's term is above a silent slot's | A declared start has a forced term | `TestSeedTermExceedsTheElectionsOfASilentSlot` |

The same reviewer read three changes, and found no loss of a write or a copy.

- **31e18648.** The fence of a sole holder takes the path of a timeout: recovery forgets that server's answer, and needs another one for each open segment. A hedged read verifies the bytes that it uses, and skips no holder.
- **bf9d5291.** A handover changes only the replica set that repair aims at. Each file keeps its own holders until repair has copied it.
- **491ca4e0.** Its tests follow the return to a fence, and H961's still fails if polls ignore a failover. Two gaps are closed: that the regions are open after an eviction during a replica move, and that a slow server is not fenced without a better owner.
