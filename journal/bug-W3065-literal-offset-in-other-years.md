# W3065: a literal offset gave way to the zone's offset of an earlier year

Status: fixed.

- **Found by:** a model that tried to break the fix of [W3020](bug-W3020-offset-in-time-format.md), which was incomplete.
- **Symptom:** `UTC+3` with `Europe/Istanbul` was an hour off in 2015. `-05` after a compact clock was still ignored. That fix also refused `%H:00-24:00`, which 0.6.0 read.
- **Cause:** The zone was compared in one year, and then used for all.
- **Fix:** After that check the literal offset itself applies. A number above 14 hours is no offset.
- **Cost:** None.
- **Test:** Five cases of `TestLiteralOffsetIsAppliedOrRefused`.
