# W96: delayed replies set cluster time back at a start

Status: fixed.

- **Found by:** simulation seed 54046.
- **Symptom:** After a power loss of all nodes, with every clock correct, the feed dated a change 273 ms before its call. A restore to an instant in between would contain that later write.
- **Cause:** A coordinator started at the lower bound of its measurement of the other clocks, and that reply had taken 273 ms. A grant has no error bounds, so the server regarded the time as exact. The coordinator's next poll corrected it 1.1 s later. A coordinator that joined running ones did the same.
- **Fix:** A start takes the coordinator's own clock for each measurement that contains it, within 10 ms. A server's first reading follows the same function; it had no tolerance.
- **Tests:** `TestDelayedRepliesDoNotSetAStartBack`, `TestDelayedFirstReadingKeepsACorrectWallClock`, and a mutant.
- **Limit:** A coordinator whose own clock is wrong starts with an error of up to one delay, which is the [documented accuracy](../docs/clocks.md). That error can now also be forwards; a correction of over 100 ms is then recorded as a step. No measurement can tell such a clock from a correct one ([K22](bug-K22-change-dated-before-its-call.md)).
