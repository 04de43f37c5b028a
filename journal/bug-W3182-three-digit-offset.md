# W3182: a literal `GMT+530` was read as UTC

Status: fixed.

- **Found by:** a model that tried to break the fix of [W3065](bug-W3065-literal-offset-in-other-years.md), which reopened it. 0.6.0 has it too.
- **Symptom:** 14:30 in India was stored as 14:30 UTC.
- **Cause:** The offset was read as 53 hours, and then skipped as no offset.
- **Fix:** The last two of three or four digits are minutes.
- **Cost:** None.
- **Test:** Two cases of `TestLiteralOffsetIsAppliedOrRefused`.
