# H142: the second upgrade after a rollback counts as journal damage

Status: limit. No node of 0.6.0 can go back to 0.4.0, so [only stored data](one-earlier-release.md) has such sentinels: that of a server that went back from 0.5.0 and was not started with it again. `TestFileThatAnEarlierReleaseRemovedMakesTheLogAwaitItsThirdCopy` asserts the wait.

- **Found by:** an independent model tester, power losses between upgrades and rollbacks.
- **Symptom:** Three servers went back to release 0.4.0 and were later killed. Two started on this release, with intact disks, and a plain `declare-gone` of the third was refused. Two new disks cause the same wait. It passed without the first upgrade, and when the second was rolling or followed a SIGTERM.
- **Cause:** This is the cost of the fix of [L117](bug-L117-missing-journal-file.md). An earlier release removes journal files but not their sentinels, so the next start of this release takes them for lost.
- **Why it stays:** A sentinel without its file, beside files of an earlier release, is also what the loss of the newest file leaves after a first upgrade. Ignoring it would bring back L117 there.
- **Not attempted:** If each start gave sentinels to the existing files too, a file without one would show that an earlier release has run since. That changes the stored format.
