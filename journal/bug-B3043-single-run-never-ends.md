# B3043: `replicate --once` never ended if its last store took over 2 s

Status: fixed.

- **Found by:** a model that tested the operator's tools, with a progress of 18 MiB at 50 Mbit/s.
- **Symptom:** The copy was complete, but the command repeated its last round without end.
- **Cause:** The regular end used the timeout that is meant for a canceled command.
- **Fix:** It stores the progress as every round does.
- **Cost:** None.
- **Test:** `TestSingleRunEndsIfItsLastStoreIsSlow`.
