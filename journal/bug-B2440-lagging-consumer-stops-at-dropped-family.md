# B2440: the lagging consumer of a divided feed failed for good at a dropped family

Status: fixed.

- **Found by:** a model that tested the fix of L2226.
- **Symptom:** It skipped the addition of a family that another part had already dropped, but still wrote that family's cells. By reading, a part that repeated a batch also dropped a later family with the other's cells.
- **Cause:** The fix of L2226 recorded only the last version and its part.
- **Fix:** The attribute also has the dropped families, whose cells a part omits, and the highest version of the other parts, which no repetition reverts.
- **Rejected:** Omitting every family that the table lacks, which hides a wrong destination.
- **Cost:** A part reads the table's last known definition once for each run of row changes. A part without the `admin` right cannot record its version.
- **Test:** `TestPartsOfAFeedAgreeInEveryOrderAndRepetition`.
