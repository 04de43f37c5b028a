# H3003: a protected range deletion waited 5 s for each region of a fenced server

Status: fixed.

- **Found by:** a model that tested the core. 0.6.0 has it too.
- **Symptom:** While another server was paused, the deletion of one prefix in a table with 100 mostly empty regions took 45 s, or timed out.
- **Cause:** The search for a remaining row used the catalog of its start for every region.
- **Fix:** It calls no owner that the current catalog shows as fenced. The same deletion took 5 s.
- **Rejected:** Skipping an owner after one timeout. A live one with one slow region may have the only remaining rows.
- **Cost:** None.
- **Test:** `TestCheckCallsNoOwnerThatWasFencedSinceItsStart`. A test on the simulated network passed without the fix, because a delayed host accepts no connection, and a paused one does.
