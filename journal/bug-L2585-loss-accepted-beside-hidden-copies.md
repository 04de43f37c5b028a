# L2585: a loss was accepted while two servers had the last copies in hidden directories

Status: fixed.

- **Found by:** a model that read the fix of [L2362](bug-L2362-rolling-restart-without-mounts.md). A second one showed it on processes.
- **Symptom:** Two of four servers returned to their earlier directories, and a third stayed down. The proposed `--accept-data-loss` left 1,041 of 1,100 rows, although the later directories were intact.
- **Cause:** The refusal needed three returned machines. One suffices if a write's other two copies are on absent or empty servers.
- **Fix:** A loss is neither proposed nor accepted while a server runs on earlier directories, and the provisional and absent servers are on three machines. A journal whose files were deleted now gets a new creation revision with its new id. It counted as an earlier directory before, which `TestEmptiedJournalIsNoCopy` showed under the wider rule.
- **Stopped servers:** The first fix counted only running ones. With the returned two stopped, `--accept-data-loss` for the absent ones needed no loss and was stored. It covered the earlier directories at their next start, and 1,000 of 1,100 rows remained, although the command had said that nothing is lost. A stopped server now counts unless it is declared gone, and the flag is refused also where it is not needed.
- **Rejected:** Refusing beside any returned server. If two return and all others are intact, each log has an intact copy, and the declaration loses no row.
- **Cost:** A returned server also delays the acceptance of an unrelated loss, until it has its later directories or a new identity. An emptied journal takes one more read of the metastore at its start.
- **Test:** `TestNoLossIsAcceptedWhileALastCopyMayBeInALaterDirectory`, `TestAcceptedLossCoversNoStoppedServerWithEarlierDirectories`.
