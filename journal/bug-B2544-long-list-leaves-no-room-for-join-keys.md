# B2544: a list just below the limit failed beside a join

Status: fixed

- **Found by:** a model that tested the fix of [B2540](bug-B2540-list-of-second-key-part-loses-ranges.md). 0.6.0 has it too.
- **Symptom:** A list of 31,769 to 32,768 values got 22000 if a join also sent its keys to that table.
- **Cause:** The request was measured before the join's keys were known, and without room for them.
- **Fix:** Each predicate that depends on other rows counts as 1,000 values and 100 kB.
- **Rejected:** Dropping the join's keys at that moment, which only a join without exact keys permits.
- **Cost:** Such a list stays in the gateway from 1,000 values below the limit.
- **Test:** `TestLongListsAndConstantsHaveResults`.
