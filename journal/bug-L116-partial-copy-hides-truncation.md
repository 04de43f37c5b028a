# L116: a partial copy hid the truncation of a journal

Status: fixed.

- **Found by:** an independent model tester, log journal, as a variant of [L112](bug-L112-truncated-journals.md).
- **Symptom:** A server returned with a truncated journal. A recovery copied the first 4 MiB of the missing records to it, and its disk was then full. After the two other disks were replaced, the cluster was healthy with 3,866 of 6,501 acknowledged rows, without `--accept-data-loss`.
- **Cause:** A store counted only the remaining bytes of a file without an end mark as damaged, so its unverified end was a lower bound. The copy passed that end, and the disk then counted as intact.
- **Fix:** A file without its end mark may have had any length. Its unverified end lies 1 TiB beyond the log's records.
- **Tests:** `TestPartialCopyHidesNoTruncatedJournal`, and a mutant. `TestTruncatedJournalsNeedAnAcceptedLoss` has a further case for files of 0.4.0.
- **Cost:** After such a start, each new journal file carries the damage record until those logs are deleted or the server restarts.
- **Limit:** A file of 0.4.0 or earlier has no end mark, so its truncation is part of [L88](bug-L88-damaged-last-entry.md).
