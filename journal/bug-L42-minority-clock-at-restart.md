# L42: one wrong clock set cluster time at a restart

Status: unfixable if most coordinators' clocks step forwards. It is fixed for a minority.

**Found by** an independent model tester, clocks.

**Symptom.** With three coordinators, timestamps were a day late. With three of five, cells expired ten minutes early.

**Cause.** The wait for the metastore used up the tie-break timeout, so a poll from before that wait decided. If the checkpoint refuted the lowest clock, the highest was taken. Of two running keepers that disagreed, a third adopted the lower.

**Fix.** The timeout starts after the checkpoint was read. The start takes the lowest clock that can be the median and that the checkpoint does not refute. The wall clocks decide between running keepers.

**Test.** `TestStartCountsTheClockForWhichTheMetastoreWaited`, `TestStartTakesTheEarliestClockThatTheCheckpointDoesNotRefute`, `TestWallClocksDecideBetweenRunningKeepers`.

## No fix exists for the rest

**Symptom.** Two of three clocks step forwards by 10 minutes. Cells with a TTL of 5 minutes expire at once, and stay expired after the correction.

**Attempt.** A running keeper ignored a forward step of over 1 s until `clock confirm`, as it does above 15 minutes. That is one condition in `followWallClocks`, and the test below passed. But it also ignores the correction of slow clocks. After those had been 10 minutes behind, with every clock right again, a cell with a TTL of 5 minutes was returned for 15. Server timestamps and restores to an instant are off by as much, until an operator acts. Two tests of the servers and the model of time failed too. Freezing only expiry at each step returns such cells without a bound. [A time that never steps back](monotonic-time.md) was built earlier, and keeps the loss.

**Proof.** In one run, correct clocks step forwards wrongly. In another, clocks that were 10 minutes slow are corrected. Every node reads the same values in both. A cell that is 6 minutes old by the new time must stay in the first run, and must not be returned in the second. So no rule keeps both promises, and a bound only chooses which steps break which. Clocks that drift forwards show no step at all.

**Test.** `TestForwardStepOfMostClocksExpiresNoCellEarly` is expected to fail.
