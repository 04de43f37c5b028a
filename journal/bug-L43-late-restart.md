# L43: `clock confirm` after a late restart deleted a new dropped table and new cells

Status: fixed.

**Found by** an independent model tester, clocks.

**Symptom.** After a stop of three days, with one coordinator absent and one clock slow, time resumed at the stop. The confirmation then expired what was seconds old.

**Cause.** Two clocks cannot tell a long stop with a slow clock from a short stop with a fast one, so the start took the earlier. A dropped table's day counted from that time.

**Fix.** Heartbeats carry the servers' wall clocks. If most of them, and at least two, agree with the later clock, the start takes that, with a hold of expiry. A table that is dropped while the median can be ahead of cluster time also stores its expiry by that median, which applies once cluster time has stepped there.

**Test.** `TestServersBreakATieOfClocksAfterALongStop`, `TestTableDroppedUnderALateTimeOutlastsTheConfirmation`.

**Cost.** Such a start waits until 3 s after the first server's heartbeat.

**Second fix.** Where the servers' clocks did not break the tie either, the start still took the earlier clock, and cells expired by their late timestamps. Any two clocks that differ by over 2 s are now a tie. The start waits unless the servers agree with the earlier one, or with a later one that freezes expiry, and `status` names the remedy. `TestWritesWaitWhileNoClockBreaksATie` fails without that.
