# L2240: a cluster cloned from disk images counted as the original in a backup location

Status: unfixable if the clone backs up first. The rest is fixed.

- **Found by:** a model that tested backups and replication during the fixes of 0.6.0.
- **Symptom:** A restore of the production table replayed the clone's changes, and a prune deleted the only production backup.
- **Cause:** The cluster id and the table id identified a history, and a clone has both.
- **Fix:** Each start of the coordinators already begins a random epoch, and the metastore keeps the revision at which each one ended. Manifests and segments now record an epoch and a revision. A backup or a follower writes nothing unless its cluster has passed through the newest backup of its table, and the claims and ends of branches after that.
- **Rejected:** A new source name for the cluster that finds foreign objects: if that is the original, `restore` of the known name returns the clone. Machine ids or addresses: a reboot or a move changes the first, and a clone has the second. Keeping a backup of each epoch: every restart would defeat `--keep`.
- **Cost:** A backup lists the segments, and reads the last one of each branch. A follower makes one more call to the leader for each segment (L2445). A cluster that was reverted to images needs a new location. Nothing distinguishes an original from its copy: if the clone writes first, the original is refused, with the name of the object. Two that check at the same moment, copies of running memory, and objects or leaders of 0.6.0 are not detected.
- **Test:** `TestObjectsFromCopyOfTheDisksAreNotContinued`.

## No fix exists for the rest

**Symptom.** A clone backs up before the original's next backup or segment. It continues the location, a restore returns its rows, and its prunes delete the original's backups. The original's next backup is refused.

**Proof.** Stop a cluster, and copy its disks. In one run the original starts again and backs up. In another the copy does, in an isolated network with the same names and addresses, while the original runs elsewhere and has not yet used the location. The cluster that backs up, its command and the location have the same bytes in both runs. So a rule that spares the earlier backups in the second does so after every restart of all coordinators, where `--keep` must delete them, or an erased value stays in the location.

**Considered.** Sparing the last backup of each epoch for a week only moves the loss, and delays erasure. A mark from the refused cluster comes after the first prune, and a clone that backs up second would leave one too. Hardware ids change when the original is moved, and stay when a clone runs on its host. The original can decide it: a running `--follow` always writes first.

**Test.** `TestCloneThatBacksUpFirstPrunesNoBackupOfTheOriginal` is expected to fail.
