# T2003: no race detector on the front ends, mutants that never ran, and no kept recorder

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** CI ran the race detector on no package of `internal/frontend`. 27 mutants were not run for the release. Each check of the promises wrote a recorder, and discarded it.
- **Cause:** All three take long, and nothing required them.
- **Fix:** The three sections below.
- **Rejected:** All front-end tests under the detector in CI, which take 78 minutes of a core. A second recorder in the repository: the last one has 5,000 lines, needs root, and repeats most of `verify`.
- **Cost:** CI needs 24 to 28 more minutes of a core, with compilation. That should be about a minute on 32 cores; it was measured with five and seven jobs.
- **Test:** `.ci/races`, the tests in the second table, and `TestTwoCallsWithOneRequestIDHaveOneOutcome`.

## The race detector

All 699 tests of `internal/frontend` passed under it at 1b17fab5, each in a process with one thread. So did a minute of `verify --api bigtable` with a race build, under faults of the gateway and the nodes. It found no race.

CI runs about 470 of them, which passed three of three runs. It leaves out those with minutes of simulated time, and `cli`, `localcluster` and the others that start processes, whose timeouts are in real time.

## The mutants

Of the 693 mutants of 1b17fab5, 679 were detected. Each of the other 14 now is. None showed a bug of the system.

| Rule | Why it survived | Now |
| --- | --- | --- |
| No leader acts below the oldest version | The test saw only fences, and that leader made none. | It requires that no leader runs. |
| A slow server is not fenced without a better owner | An eviction now awaits standbys for 15 s, and the test ended after 10. | It waits for 30 s. |
| A late acceptance of a loss drops nothing | A later check excludes the replaced disks of its test. | `TestLateAcceptanceOfALossDropsNoFileThatTheSameDisksLackLater` |
| Three rules on Bigtable callers without a cookie | Another check refused the same call, with the expected words. | A caller that passes that check, and exact messages |
| A backward step bounds the TTL clocks | The bound does not apply to its test's backup, which precedes the step. | `TestExpiryBoundAfterABackwardStepIsTheTimeBeforeIt` |
| An announced manifest keeps the inherited logs | Not traced | `TestAnnouncedManifestKeepsItsInheritedLogs` |
| An id that could not be retained is refused | Its test's id applies once anyway. | `TestIDThatIsTooFarAheadToBeRetainedIsRefused` |
| A token does not pass what was read | Its test has no change that spans two regions. | `TestTokenPassesNoUnreadTimeOfARangeThatAChangeSpans` |
| A tail in one rack is incomplete | It named the wrong test. | It names the right one. |
| A repeated round deletes no range after its rows | The plan of the round has the rule too. | The mutant removes it from both. |
| A change of a copy needs its token | The mutant no longer compiled. | It compiles. |
| A compaction has all files before a schema change, or none | Its test panicked, which the runner did not count. | A runtime error counts. |

The four tests for the bound, the manifest, the id and the token check a function's result, and not the loss that the rule prevents.

A second run, of the 724 mutants after that day's fixes, left two new ones alive. The test of [H2800](bug-H2800-quick-reads-starve-slow-commits.md) read every 100 ms, and a retry follows within 5 ms; it now reads every 3 ms. The clean stop beside an unmounted server had already been given a test.

## The recorder

`regiondb verify` is the one recorder, and the simulation shares its load. It gained what the last independent recorder had and could run without root:

- **Requests:** `StartGet`, `StartMutate`, `StartGetFirst`, `MultiScan`, and one request id through two clients, whose results must be equal.
- **Faults:** `kill_chain`, `lease_pauses`, `crash_loop`, `flapping`, `isolate_all` and `kill_coordinator_majority`.

They found no violation in 4,120 runs of the simulation, in 90 s on real processes, or in two upgrades each from 0.5.0 and 0.6.0.

**Not carried over:** faults of packets, which need root (delay, loss, and cuts that outlast TCP's backoff); overload; TLS; pinned rows; drops of the table; Bigtable's change streams; a second site; and further key templates. These have tests of their own, but are in no recorded history.
