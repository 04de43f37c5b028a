# L112: declare-gone without the flag dropped the end of truncated journals

Status: fixed.

- **Found by:** an independent model tester, as a variant of [L88](bug-L88-damaged-last-entry.md).
- **Symptom:** Two servers returned with journals that were truncated at different pages. A plain `declare-gone` of the third succeeded, and 14 of 40 acknowledged rows remained. So did one beside a sole journal that was truncated at the end of an entry, with 8 rows.
- **Cause:** A store can count only the damaged bytes that remain, and recovery compared that unverified end with the end of the longest copy. The shorter copy thus passed for intact. A file that ended with an entry had no damaged bytes.
- **Fix:** Recovery compares each copy's unverified end with its own last record. A missing end mark counts as damage by itself.
- **Tests:** `TestTruncatedJournalsNeedAnAcceptedLoss`, and two mutants.
- **Cost:** Two remaining disks with torn writes need the flag also if different entries are torn.
- **Limit:** A file that is truncated to 0 bytes is [L117](bug-L117-missing-journal-file.md).
