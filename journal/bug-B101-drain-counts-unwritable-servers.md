# B101: a drain counted servers with full and failed disks

Status: fixed.

- **Found by:** independent model tester, operator tools.
- **Symptom:** `node drain` never ended if the only other active server had a full or read-only disk. Beside a read-only one, `table create` then timed out too.
- **Cause:** The check for another owner counted every live, active server. The fix of H115 covered only the copies of a removal.
- **Fix:** The drain or removal of the last active server with a writable disk is refused.
- **Test:** `TestDrainOfTheLastWritableActiveServerIsRefused`.
- **Cost:** Repeat the command after the repair, or after a `node undrain`.
- **Limit:** The check does not cover a disk that fails after the drain was accepted; see [H125](bug-H125-create-waits-beside-drained-servers.md).
