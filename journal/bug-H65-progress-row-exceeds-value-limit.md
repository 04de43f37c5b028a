# H65: the progress of `replicate` outgrew its cell

Status: open. The reported case is fixed. `TestProgressWithThousandsOfLongBoundariesFitsOneCell` shows the limit below, and is expected to fail. No fix of it was tried.

- **Found by:** independent model tester, changes.
- **Symptom:** With 800 boundaries of 4,000 bytes, every round failed.
- **Cause:** The JSON has each boundary four times, in base64.
- **Fix:** A progress above 1 MiB is compressed, which stores each boundary about once.
- **Test:** `TestProgressWithLongBoundariesFitsOneCell`.
- **Limit:** the compressed boundaries must fit 16 MiB, which takes about 4,000 random keys of the maximum length.
