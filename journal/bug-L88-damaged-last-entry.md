# L88: declare-gone without the flag drops a damaged last entry

Status: open. Fixed if the entry's header is intact.

**Found by** an independent model tester, core, as the remainder of [L69](bug-L69-declaration-truncates-damaged-log.md).

**Symptom.** All three holders of a log stop. One returns with damage in the log's last entry, and the others are declared gone or have new disks. The log ends without that acknowledged entry.

**Cause.** No verified record lies above the gap.

**Fix.** A store reports the end of each entry whose records failed verification at its start. If the sole original copy has one above the gap, recovery and `declare-gone` need the accepted loss.

**Cost.** A torn write on the sole original copy needs the flag too. `InspectLogResponse` has a new field, which earlier releases ignore and do not send.

**What remains.** Damage that includes the entry's header; the same last entry damaged on two remaining disks, which counts as a torn write; and a second restart after the store has reclaimed the damaged file.

**Proof that no check of the disk is complete.** Take one history that ends before the last append, and one in which it is acknowledged and its bytes then read as zeros. The remaining disk and the metastore are equal in both, so recovery decides both alike. It can keep the record only by also waiting in the first, which is every plain declaration beside restarted servers. The other remaining cases have no such proof.

**Tests.** `TestDamagedLastEntryOfTheOnlyOriginalCopyNeedsAnAcceptedLoss`. `TestLastEntryWithoutItsHeaderNeedsAnAcceptedLoss` is expected to fail.
