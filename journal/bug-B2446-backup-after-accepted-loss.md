# B2446: after an accepted loss of coordinators, the backup that the manual advised was refused

Status: fixed in the manual; the refusal is intended.

- **Found by:** a model that tested the fix of L2240.
- **Symptom:** The manual and the follower said to take a backup, and the location refused it. No release has the refusal.
- **Cause:** A cluster on an older coordinator disk is a reverted one to the check of L2240.
- **Fix:** The refusal stays. The procedure, the manual and the follower's error now name the new location.
- **Rejected:** Accepting the backup. Nothing tells that cluster from a clone, and a prune would then delete the backups with the lost rows.
- **Cost:** The operator must create a location.
- **Test:** `TestObjectsFromCopyOfTheDisksAreNotContinued` has the refusal.
