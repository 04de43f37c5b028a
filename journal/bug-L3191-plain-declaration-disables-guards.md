# L3191: a plain `declare-gone` disabled the guards against older coordinator disks

Status: fixed.

- **Found by:** a model that tried to break the fixes of [L2014](bug-L2014-coordinators-on-older-disks.md) and [L3041](bug-L3041-older-group-overwrites-current-disks.md), which were incomplete.
- **Symptom:** Two coordinators started on older copies, and the third was declared gone. The servers deleted a later table's files, the third coordinator joined and deleted its database, and the cluster was healthy.
- **Cause:** Every forced start recorded an accepted loss.
- **Fix:** Only one with `--accept-data-loss` does. Since [L3040](bug-L3040-forced-start-passes-history-check.md), the end of the epoch covers every position that a plain declaration keeps.
- **Cost:** If even one older disk makes a plain declaration lose metadata, the servers that have seen it exit, until the operator returns the current disks or accepts the loss.
- **Test:** `TestGuardAcceptsNoLossOfAPlainDeclaration` and a mutant.
