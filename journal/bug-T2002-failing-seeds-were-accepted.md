# T2002: a few simulation seeds in 1,000 failed, and that was accepted

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A new fault could hide among the accepted failures. Seed 115198 had no verdict. `TestClusterNearItsCapacityComesToRest` failed 2 of 120 seeds with 12 servers.
- **Cause:** The checker did not know two documented outcomes, and its search was too wide for one history. The balancer had two bugs.
- **Fix:** The three changes of the checker and the two of the balancer below.
- **Rejected:** Accepting every refused merge in a run with `clock_skew`, which would hide a refusal without a step. Reading the step from the cluster's status, which trusts the system under test. Exempting every call during a full rack, which once hid [H93](bug-H93-write-waits-for-full-rack.md).
- **Cost:** A server that was above 90% for a minute, and is then overloaded, can need a second relief, about 6 s after the first.
- **Test:** Those in the tables.

## The checker

| Outcome | Accepted only if | Test |
| --- | --- | --- |
| A flush, compaction, move, split, merge, drain or `alter` waits | The only server of a second rack has no free byte, and only that time is not counted. A disk with its reserve exempts none of them. | `TestOnlyRegionActionsMayWaitWhileFlushesAreBlocked`. `TestRegionActionWaitsForAFullRackAndDelaysNoRead` shows that each of the seven does wait, and then ends. |
| A merge is refused for a clock in the future | The injected offsets have set a majority of the coordinators' clocks over 10 s behind the highest earlier median, within the 15 minutes that cluster time follows. The refusal must end when the lead is down to 10 s, after up to 30 s for following the step. A second reader found the first version wider in both limits. | `TestMergeMayBeRefusedOnlyUntilABackwardStepOfTheMedianHasPassed` |

The manual had named `table alter` only with a change retention. Any change of families waits, because it flushes.

**Seed 115198** is linearizable. One deletion applied 30 s after its timeout, beside about 15 writes with unknown outcomes that never applied. The searches gave all of them the same limit, and that of 16 s tried their subsets. The checker now first lets only the writes of one second be late. That finds a valid order sooner, and refutes nothing. The history takes 0.4 s; `TestWriteThatAppliesAfterAFullDiskGetsAVerdict` has its form.

The recorded seeds were replayed at their commits, and their histories given to the new checker:

| Seeds | Cause | Verdict now |
| --- | --- | --- |
| 224959, 145764, 143893, 128110, 108279, 108310, 56608 | A full second rack | Pass |
| 228051, 128223, 116163, 58249, 57042 | A backward step | Pass |
| 115198 | The search | Passes |
| 143679, 57950 | [H1060](bug-H1060-move-keeps-unreachable-holder.md) and [H147](bug-H147-resent-first-step-of-an-upload.md), before their fixes | Still fail |

Seed 111230 was not replayed, because its commit is not recorded.

| Sweep | Seeds | Failures |
| --- | --- | --- |
| 1b17fab5, the old checker | 227001 to 229000 | 228051 |
| The new checker, only `clock_skew`; only full and nearly full disks | 150; 200 | None |
| The final rule for merges, only `clock_skew`; with kills of nodes and `clock_step` | 250; 250 | None. Without that rule, 4 of the first 250 fail. |
| With [the further requests and faults](bug-T2003-checks-that-never-ran.md#the-recorder) | 227001 to 229000, on two commits | None |

## The balancer

| Bug | Fix | Test |
| --- | --- | --- |
| At a mean of 90%, noise gave a server at 96% a queue in two reports. Its demand was then estimated at 1.2 times its rate, so the relief left it at 72%. The receivers reached 94%, and were next. | The first relief after a minute above 90% without a queue takes the served rate as the demand. | `TestReliefOfALongNearlyFullServerEstimatesNoDemandAtFirst` |
| With 7 of 12 servers queueing, none counted as saturated. One stayed at 197% for 11 minutes, beside five at 48 to 81% (seed 120028). | That rule holds only if under a tenth of the capacity is idle, relative to the queueing servers' utilization. | `TestIdleServersRelieveAMajorityThatQueues` |

| Steps between minutes 10 and 40, at a mean of 90%; 400 seeds | Under 6 | 6 to 11 | 12 to 23 | 24 or more, which fails |
| --- | --- | --- | --- | --- |
| Before | 278 | 69 | 51 | 2 |
| After | 359 | 35 | 6 | 0 |

The test then passed 300 other seeds, with 4 and 12 servers at all four loads. Both fixes ran only in the planner's simulation.

**Remains:** `TestHotRangeInABusyClusterIsRelieved` fails 5 of 500 unused seeds with four servers, before and after. The first relief leaves 103 to 104%. In the one seed that was traced, the second came after 14 s instead of 12. That is a missed target for speed; its limit is unchanged.

**A gap that a second reader found.** If most coordinators' clocks jumped ahead by over 15 minutes and returned, the checker accepted refused merges for the rest of the run. Cluster time follows such a jump only across a restart, so the checker now requires that most coordinators have restarted before the return.
