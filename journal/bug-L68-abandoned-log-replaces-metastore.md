# L68: a returning coordinator's abandoned log replaced the current metastore

Status: fixed.

**Found by** an independent model tester, core.

**Symptom.** A coordinator that had been declared gone returned on its own disk during a full restart. A table created after the declaration was missing, and deleted rows were back.

**Cause.** A seed added 2^20 to the terms of the slots that answered. After a declaration, none of them need know the absent slot's groups, so its log could have the higher term.

**Fix.** After a declaration, the seed adds another 2^30, and raises the term to 2^20 times the Unix time in milliseconds if that is higher. It starts again if the kind of seed changes between the poll and the promises.

**Tests.** `TestLogOfADeclaredSlotSeedsNoLaterGroup`, `TestForcedTermIncreasesWithAnyClock`.

**Cost.** Later terms have 19 digits. If the abandoned log holds an earlier forced start that no remaining disk knows, only the wall clock orders the two, as for the ids of L13.
