# H121: Slow uploads to a gateway refused each other repeatedly

Status: fixed.

- **Found by:** independent model tester, review of the fix of [H117](bug-H117-slow-caller-blocks-gateway.md).
- **Symptom:** Two Python callers sent batches of 30 MB at 1 MB/s, 15 s apart. Complete uploads got `Unavailable` until one caller's deadline of 130 s. Release 0.4.0 took 31 and 47 s.
- **Cause:** A complete upload kept its part of the reserve while it waited for its size class. The other upload kept that class while it waited for room in the reserve. After the timeout and the resend, their roles were swapped.
- **Fix:** A complete upload whose size class has no room uses a second reserve, which no incomplete upload occupies. Decompression does not shrink a reservation, and grows it in that reserve. The batches take 33 and 34 s.
- **Test:** `TestCompleteUploadWaitsForNoSlowUpload`.
- **Cost:** The reserve has the capacity of one size class, or holds one larger request. Under slow reads and uploads of 16 MB, a gateway with 512 MiB peaked at 473 MiB.
