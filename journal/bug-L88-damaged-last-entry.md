# L88: declare-gone without the flag drops a damaged last entry

Status: unfixable if all three copies are lost, which is beyond the [assumptions](../docs/guarantees.md#assumptions). The rest is fixed.

**Found by** an independent model tester, core, as the remainder of [L69](bug-L69-declaration-truncates-damaged-log.md).

**Symptom.** All three holders of a log stop. One returns with damage in the log's last entry, and the others are declared gone or have new disks. The log ends without that acknowledged entry.

**Cause.** No verified record lies above the gap.

**First fix, in 0.5.0.** A store reports the end of each entry that failed verification at a start. If every remaining original copy has one above the gap, recovery and `declare-gone` need the accepted loss.

- A record's checksum depends on its log and position, so it identifies an entry with a damaged header. The store tries the end of each extent, the start of each open segment, and each change of one byte of the header.
- Each write ends with the next entry's marker, so a zeroed sector no longer looks unwritten. Damage before that end mark, or its absence, counts for every log with an open segment on the disk. [H123](bug-H123-earlier-damage-blocks-later-log.md) narrows that.
- Before it releases the damaged file, the store appends a damage record with the same end. Keeping the file instead would have blocked erasure.

**Cost.** If every remaining original disk has a [torn write](bug-H131-torn-write-beside-replaced-disks.md) or other new damage in its journal, the flag is needed too. Such a start reads all log states. About one write in 150 takes another block. `InspectLogResponse` has a new field, which earlier releases ignore and do not send. They drop damage records. A disk that cannot append keeps the damaged file.

**What remained.** An older copy of a disk, which has the same id ([L8](bug-L8-declare-gone-counts-empty-disks.md), [W94](bug-W94-feeds-after-old-disks.md)). A disk that has dropped its last write, or a whole file with its [sentinel](bug-L117-missing-journal-file.md), or reads zeros from exactly the end of an entry's marker to the end of that block. In a file of release 0.4.0 or earlier, an entry that is missing, zeroed, truncated, or damaged in both its header and its first record.

**Proof that no check of the disk is complete.** Take one history that ends before the last append, and one in which it is acknowledged and the disk then drops it. The remaining disk and the metastore are equal in both, so recovery decides both alike. It can keep the record only by also waiting in the first, which is every plain declaration beside restarted servers.

**Second fix, in 0.6.0.** So recovery does wait there. If all three processes of an open segment have ended and only one original disk answers, it needs a second one or the accepted loss, whatever that disk holds. A file without end marks counts as damaged.

- That made the attribution of damage needless: the search for records behind damaged headers, and the confinement of damage to one log. Any new damage now counts for every open segment of the disk, which matters only if exactly two original disks remain and both have some. 130 lines and nine mutants went.
- Deleting the end marks and damage records too was rejected: two damaged disks and a plain declaration of the intact third would lose a record silently.
- **Cost:** A stop of all three servers, together with the loss of two of their disks, needs `--accept-data-loss`, which then usually drops nothing, but ends change feeds. Two lost disks beside a running server, or a restart with two or three original disks, wait no more than before.
- **What remains:** Two original disks that have both dropped the last write or are older copies, beside a third that is gone.

**Tests.** `TestSoleOriginalDiskNeedsAnAcceptedLoss`, `TestSoleOriginalDiskAfterAFullStopNeedsAnAcceptedLoss`, `TestLastEntryThatIsDamagedOnTwoDisksNeedsAnAcceptedLoss`, `TestTruncatedJournalsNeedAnAcceptedLoss`, `TestJournalWithoutEndMarksIsUnverified`, and their mutants. The simulation's last check, a power loss with two empty disks, now accepts the loss and requires the same rows.

## No fix exists for the rest

**Symptom.** Two servers return on older copies of their disks, and the third is declared gone without `--accept-data-loss`. The writes since those copies are missing: 30 of 30 rows in the test.

**Proof.** No disk has these writes, so no rule can keep them; it could only warn. By the proof above, the two disks and the metastore equal those of a run without the writes, in which the declaration must succeed. A mark of the log's length elsewhere would have to be stored before each acknowledgment, which is a fourth copy with the same limit. A periodic mark misses its last period, and so cannot replace the sentence that the declaration already prints: nothing is lost unless all other disks were replaced by older copies. Asking for the flag in both runs would only make operators pass it always, also where it drops data.

**Test.** `TestPlainDeclarationBesideTwoOlderDisksLosesNoWrite` is expected to fail.
