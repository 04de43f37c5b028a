# W92: one slightly slow clock set cluster time at a restart

Status: fixed.

**Found by** a model developer, with a Go test, from a lead of an independent model tester, histories. Real processes showed only an error of 7 ms, once.

**Symptom.** After a full stop, with one of three clocks 1.5 s slow, cluster time began 1.5 s late. The next poll, 0.5 s later, corrects that.

**Cause.** The start decided from a poll without the last coordinator, because the fix of [L42](bug-L42-minority-clock-at-restart.md) waited only for a disagreement of over 2 s.

**Fix.** While a coordinator is absent, it waits from a disagreement of 10 ms beyond the round trips.

**Test.** `TestStartCountsTheClockForWhichTheMetastoreWaited`.

**Cost.** Such a start takes up to 3 s longer if the coordinator stays absent.
