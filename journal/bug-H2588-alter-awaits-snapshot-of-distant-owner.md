# H2588: `table alter` times out while an owner is over 75 ms from the leader

Status: open. No fix has been built.

- **Found by:** a model that traced a failing test of the change feed. A second one showed it on processes, also with 0.6.0.
- **Symptom:** One of three servers had a round trip of 100 ms. A new family of a table with a change retention ended after its timeout of 75 s with `outcome unknown`. Without a retention it took 0.2 s. `status` names the incomplete snapshot and the server.
- **Cause:** The command stores its change, and then waits for a restore base with the new definition. No [snapshot](snapshots.md) completes while a round trip to an owner exceeds the write pause of 75 ms, and the leader repeats a base without an end. With four servers, an owner that is 800 ms away is evicted, which ends the wait. `table create` has the same wait.
- **Considered:** Returning without the base would report success while later instants have no base with that definition. An error after the first minute would name the cause, and still fail. A fix lets the leader lengthen the pause after a failed attempt. That needs a field in the protocol and a bound on the stall of all writes to the table.
- **Test:** `TestAlterReturnsWhileOneOfThreeServersIsDistant` is expected to fail. `TestAlterReturnsAfterTheEvictionOfADistantOwner` passes.
