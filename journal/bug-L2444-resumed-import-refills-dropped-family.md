# L2444: a resumed import wrote the cells of a family that was dropped and added again

Status: fixed.

- **Found by:** a model that tested the fixes of import.
- **Symptom:** Up to 190,000 of 200,000 rows had the deleted column again.
- **Cause:** The drop of a family did not advance the region's time of the last deletion.
- **Fix:** Every change of an existing family does.
- **Rejected:** The schema version in the checkpoint, which would also refuse after an added family.
- **Cost:** A raised limit between two runs needs `--overwrite-remaining` too.
- **Test:** `TestResumeUndoesNoDeletionOfRemainingRow`.
