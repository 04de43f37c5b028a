# H2588: `table alter` times out while an owner is over 75 ms from the leader

Status: fixed, once the leader and the table's owners are upgraded.

- **Found by:** a model that traced a failing test of the change feed. A second one showed it on processes, also with 0.6.0.
- **Symptom:** One of three servers had a round trip of 100 ms. A new family of a table with a change retention ended after its timeout of 75 s with `outcome unknown`. Without a retention it took 0.2 s.
- **Cause:** The command stores its change, and then waits for a restore base with the new definition. No [snapshot](snapshots.md) completed while a round trip to an owner exceeded the write pause of 75 ms. The leader repeated the base without an end. `table create` had the same wait.
- **Fix:** The leader sends the pause's timeout with each attempt. After a failed attempt of a base it is twice the time that the owners took to pause, up to 1.2 s. Each base starts at 75 ms again.
- **Rejected:** Returning without the base would report success while later instants have no base with that definition. A long timeout from the start would lengthen the stall behind every silent owner or leader. A longer pause for `snapshot create` too failed `TestCutThatCannotCompleteIsDiscardedAndDelaysWritesBriefly`: that command is documented to fail, with the cause, rather than stall writes.
- **Cost:** With a distant owner, each base pauses the table's writes for that round trip, after up to four shorter pauses.
- **Test:** `TestAlterReturnsWhileOneOfThreeServersIsDistant`, with a mutant, and `TestRestoreBasePausesWritesForTheRoundTripToItsFarthestOwner`.
