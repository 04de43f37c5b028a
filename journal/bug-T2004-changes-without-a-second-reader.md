# T2004: four commits and some changed tests had no second reader

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** Nobody but their authors had read four commits of 0.6.0. Later, tests were changed, three fixes' tests were never seen failing, and two changes had no test.
- **Cause:** They landed last.
- **Fix:** A model that wrote none of them read each. Two tests had lost strictness without a cause, and have it again.
- **Rejected:** Restoring the levels of shedding, which were raised after a measurement.
- **Cost:** None.
- **Test:** Those in the last table.

## The commits

All four are sound by reading.

| Commit | What was checked |
| --- | --- |
| 0f36a254, huge pages for code | It advises only whole huge pages of the executable's read-only mappings. Every failure leaves the pages as they are, and the retries end. |
| c21bb7d0, delayed acknowledgments | The option is set under the mutex that keeps the descriptor open, and only by clients. It can delay an acknowledgment by 40 ms, and no request. |
| fe91bbe3, the wait in the sockets | At the start of a backlog, `GetReadDelay` can return the last wait of an earlier one, until a quantum has run. The balancer needs two reports in a row, so that moves nothing. |
| d048068c, a smaller HPACK table | The flag is cleared under the mutex under which refusals are written, so none overtakes gRPC's first header block. [B1303](bug-B1303-refusal-lacks-table-size-update.md) states the remaining case. |

## Tests that changed between 9aad3b94 and 1b17fab5

| Test | Verdict |
| --- | --- |
| The two tests of shedding, now 1.47 | The limits follow [the levels](moves-without-copies.md#the-levels), and stay below the target of 1.5. Without shedding, both fail 5 of 5 runs: 72 regions against 70, and 1.75 against 1.5. The rule had no mutant, and now has one. |
| `TestReplayLeavesASilentServerAtItsFence`, 20 ms instead of 150 | Stricter, and necessary: the shorter hedge would have met the old bound without the rule. It now has a mutant. |
| The planner's simulation | **Weaker.** It allowed any move of a pinned region that kept its home, which includes changes of its replicas. It now allows only a move without copies. |
| `resume_check_test.go`, since c0b3fd3d | The rollback test requires one more refusal. Two tests of resuming a checkpoint of 0.4.0 went with that feature. **No test showed that such a checkpoint is refused,** also after an undrop; one now does. |
| The two tests of the hold-down | They replace tests of a replaced rule, keep their three cases, and measure the detection instead of a getter. |
| `TestEveryMethodNeedsItsRightOnTheTable` | As strict on secrecy: the redirect must have no route. |
| `alterWithDelayedRegion`, `runWithStalledReplicaMoves` | Only their setup changed. `TestAlterReturnsAfterTheEvictionOfADistantOwner` has the wait that the first no longer makes. |
| `unmounted_journals_test.go` | A test that was expected to fail gave way to four that pass and require the rows. |
| `TestWriteIsRefusedBelowAPendingServerTimestamp`, `TestSuccessorDiscardsATakeoverWhoseLogEndsElsewhere`, `list_test.go` | Stricter |
| `TestKeptRowRetainsOneBlock` | Moved, with its limit |
| The other files | Added tests, or edits that follow renamed code. The mutants among them were [all run](bug-T2003-checks-that-never-ran.md#the-mutants). |

## Tests that were missing, or never seen failing

| Change | Result |
| --- | --- |
| [B2001](bug-B2001-stalling-server-is-not-evicted.md), [B2005](bug-B2005-move-to-evicted-server-fences-it.md) | All four tests, and all nine cases of the first, fail at the parent of b14f701a. |
| [B2721](bug-B2721-server-with-long-pauses-is-not-evicted.md) | Both cases fail 5 of 5 runs at the parent of 58e98bac. |
| [B2722](bug-B2722-mixed-releases-relieve-no-hot-server.md) | `TestReliefBesideADeadHolderNamesThreeLiveReplicas`, and a mutant |
| b306caef, the coordinator's headroom | `TestSmallHeapWithHeadroomIsDueBeforeTheRuntimeCollectsIt`, and a mutant. No test covers the one line with which the coordinator reserves it. |
