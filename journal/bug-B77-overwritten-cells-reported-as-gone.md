# B77: a resumed import reported overwritten cells as gone

Status: fixed.

**Found by** an independent model tester, review of the import fixes.

**Symptom.** After a correction of one row, resuming a checkpoint of 0.4.0 failed with "cells are gone, through a restore or a deletion". That invites starting over, which overwrites the correction.

**Cause.** That checkpoint has no timestamp, so another value may be a later write or a restored one. The refusal is necessary, but its message omitted the first cause.

**Fix.** The message names all three causes, and says that `--keep-deletions` keeps those cells as they are.

**Test.** `TestCheckpointWithoutTimestampsNamesOverwrittenCells`.

**Cost.** None.
