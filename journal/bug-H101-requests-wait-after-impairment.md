# H101: merges and drains waited a minute after a disk fault had ended

Status: fixed.

**Found by** the simulation, once it [bounded region operations](restored-checks.md).

**Symptom.** After every disk had refused writes for some seconds, the status was healthy again, but `region merge` took 59 s and `node drain` 58 s on real processes. A move without a target was refused.

**Cause.** A server receives no regions for a minute after an impairment. Only the creation of a table had an exception for when that excludes every server.

**Fix.** An operator's merge, move or drain has it too: without an eligible target, it takes one that is not demoted, and whose recent report has no impairment. The balancer still waits.

**Test.** `TestOperatorRequestCompletesOnceSharedImpairmentEnds`.

**Cost.** Such a request can move a region to a server whose fault then recurs.
