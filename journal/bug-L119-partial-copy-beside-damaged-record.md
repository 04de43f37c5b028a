# L119: a partial copy passed the unverified end of damage that names no log

Status: fixed.

- **Found by:** an independent model tester, log journal, as a remainder of [L116](bug-L116-partial-copy-hides-truncation.md).
- **Symptom:** A start replaced a truncated journal by a damage record, in which a bit then flipped. A recovery copied a part of the missing records to that disk, which was then full. After the two other disks were replaced, the cluster was healthy with 3,859 of 6,501 acknowledged rows, without `--accept-data-loss`.
- **Cause:** Damage before an end mark gave each log an unverified end that lay only the damage's size beyond its records. Those bytes may have been a damage record with a higher end, or records above a gap, which a member of a spare segment has.
- **Fix:** All damage that names no log gives an end 1 TiB ahead.
- **Tests:** `TestDamagedDamageRecordLowersNoUnverifiedEnd`, `TestUnverifiedEndCoversARecordAboveAGap`, and a mutant.
- **Cost:** L116's cost now applies to all such damage.
