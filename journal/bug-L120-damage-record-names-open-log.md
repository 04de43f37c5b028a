# L120: a damaged damage record passed for the first entry of a log

Status: fixed.

- **Found by:** an independent model tester, log journal, from another's reading of the fix of [H123](bug-H123-earlier-damage-blocks-later-log.md).
- **Symptom:** A start replaced a zeroed journal by a damage record. One byte of its header then changed from log 0 to an open log. After the two other disks were replaced, two of three tables were empty, without `--accept-data-loss`.
- **Cause:** That log had no closed records, so the header continued it at position 0. The damage thus counted for that log alone, and the unverified ends of the others were gone.
- **Fix:** A record whose checksum is valid at position 0 of log 0 counts for every log, whichever its header names.
- **Tests:** `TestDamagedDamageRecordLowersNoUnverifiedEnd`, and a mutant.
