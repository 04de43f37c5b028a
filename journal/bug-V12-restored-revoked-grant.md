# V12: a restore had a right that was revoked before its backup

Status: fixed.

- **Found by:** independent model tester, backups.
- **Symptom:** `restore --grants` applied older grants if `--follow` had stopped during a backward step, or within 3 s of the revocation.
- **Cause:** The last segment's definition replaced the backup's, whatever its age. The final segment repeated the previous definition.
- **Fix:** Every segment reads the definition, and records the watermark at which it did. One from before the backup is ignored, and so are segments that end before it.
- **Test:** `TestLatestStateHasNoRightThatWasRevokedBeforeItsBackup`.
- **Cost:** Without a coordinator, the command takes up to 3 s longer to stop.
