# W3220: a literal `-0000`, or an offset with seconds, was ignored

Status: fixed.

- **Found by:** a model that tried to break the fixes of [W3182](bug-W3182-three-digit-offset.md) and [B3183](bug-B3183-correct-imports-are-refused.md), which reopened it. 0.6.0 has it too.
- **Symptom:** `14:30:00 -0000` was read in `--time-zone`, and `GMT+053000` as UTC.
- **Cause:** Minus zero counted as an offset only in a format with `%S`, and a longer number was skipped.
- **Fix:** Minus zero is text of the clock only after a date alone, or as two digits in place of the seconds. A longer number is refused.
- **Cost:** None.
- **Test:** Two cases of `TestLiteralOffsetIsAppliedOrRefused`.
