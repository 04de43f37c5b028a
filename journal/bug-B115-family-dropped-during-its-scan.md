# B115: a dropped family ended `replicate`

Status: fixed.

- **Found by:** independent model tester, random operations on two sites.
- **Symptom:** A family's TTL was raised, and the family was dropped while `replicate` scanned it for the cells that the raise keeps. The command ended with "unknown column family".
- **Cause:** That error counted as permanent, although the next attempt scans only the source's current families.
- **Fix:** The command repeats the round.
- **Test:** `TestFamilyThatIsDroppedDuringTheScanForItsRaisedTTLEndsNoProcess`.
- **Cost:** That round's scans start again.
