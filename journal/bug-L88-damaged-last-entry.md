# L88: declare-gone without the flag drops a damaged last entry

Status: open. Fixed if the entry's header or first record identifies its log.

**Found by** an independent model tester, core, as the remainder of [L69](bug-L69-declaration-truncates-damaged-log.md).

**Symptom.** All three holders of a log stop. One returns with damage in the log's last entry, and the others are declared gone or have new disks. The log ends without that acknowledged entry.

**Cause.** No verified record lies above the gap.

**Fix.** A store reports the end of each entry that failed verification at a start. If every remaining original copy has one above the gap, recovery and `declare-gone` need the accepted loss.

- A record's checksum depends on its log and position, so it identifies an entry with a damaged header. The store tries the end of each extent, and each change of one byte of the header. For the first entry of a run, it then reads each log's closed position from the metastore.
- Before it releases the damaged file, the store appends a placeholder with the same end. Keeping the file instead would have blocked erasure.

**Cost.** A write that is torn on every remaining original copy needs the flag too. `InspectLogResponse` has a new field, which earlier releases ignore and do not send. They skip placeholders. A disk that cannot append keeps the damaged file.

**What remains.** An entry that has lost both its header and its first record, as in a zeroed sector. Likewise the first entry after a change of replicas, with several wrong header bytes, if the writer had not yet stored that change.

**Proof that no check of the disk is complete.** Take one history that ends before the last append, and one in which it is acknowledged and its bytes then read as zeros. The remaining disk and the metastore are equal in both, so recovery decides both alike. It can keep the record only by also waiting in the first, which is every plain declaration beside restarted servers. Other bytes than zeros have no such proof, but name no log, and recycled files and torn writes leave such bytes too.

**Tests.** `TestDamagedLastEntryOfTheOnlyOriginalCopyNeedsAnAcceptedLoss`, `TestLastEntryWithoutItsHeaderNeedsAnAcceptedLoss`, `TestFirstEntryWithoutItsHeaderNeedsAnAcceptedLoss`, `TestLastEntryThatIsDamagedOnTwoDisksNeedsAnAcceptedLoss`, `TestDamagedHeaderHidesNoLastEntry`, `TestUnverifiedEndOutlastsItsFileUntilTheTruncation`, and five mutants. `TestZeroedLastEntryNeedsAnAcceptedLoss` is expected to fail.
