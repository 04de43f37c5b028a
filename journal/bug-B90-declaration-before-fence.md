# B90: `declare-gone` called a crashed server live

Status: fixed.

- **Found by:** independent model testers, operator tools and core.
- **Symptom:** For some seconds after a crash, the command said that writes could be lost, and advised `--accept-data-loss`. A later plain declaration lost nothing.
- **Cause:** A server's record is live until its fence.
- **Fix:** The leader first waits until each named server has answered, is fenced, or is marked unreachable.
- **Test:** `TestDeclarationRightAfterACrashNeedsNoAcceptedLoss`.
- **Cost:** That wait.
