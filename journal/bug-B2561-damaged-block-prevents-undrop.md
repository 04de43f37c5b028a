# B2561: one damaged block prevented an undrop

Status: fixed.

- **Found by:** a model that tested the fix of B2021.
- **Symptom:** The undrop was refused without an override, and the intact rows would have expired in a day. No release has it.
- **Cause:** The fix of B2021 checked dropped tables too.
- **Fix:** A dropped table returns as it was. Its damaged rows give `ErrCorrupt`.
- **Rejected:** A flag. An undrop changes nothing that a refusal would protect.
- **Cost:** Such an undrop exits with 0.
- **Test:** `TestDamagedBlockPreventsNoUndrop`.
