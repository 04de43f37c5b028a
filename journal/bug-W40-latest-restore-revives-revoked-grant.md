# W40: a replayed restore had its backup's grants and attributes

Status: fixed.

- **Found by:** independent model tester, operator's tools.
- **Symptom:** `restore --grants` gave a revoked client its right again, and the table lacked its deletion protection.
- **Cause:** Grants and attributes are no changes, so only a backup stored them.
- **Fix:** Each segment stores them, and a restore takes those of the last segment that it replays. A change of attributes also causes a new restore base.
- **Test:** `TestReplayHasTheGrantsAndAttributesOfItsInstant`.
- **Later:** They were as of the writing of that segment, until [W220](bug-W220-restore-has-later-attributes.md).
