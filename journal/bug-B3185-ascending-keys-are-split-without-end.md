# B3185: ascending keys with reads of recent rows were split without end

Status: fixed.

- **Found by:** a model that tried to break the fix of [B2902](bug-B2902-moving-load-escapes-its-hold.md). No release has this bug.
- **Symptom:** With 5,000 puts of ascending keys and 5,000 gets of recent keys a second, a table gained eight regions every 11 s: 81 to 89 after 120 s, where 0.6.0 stays at 9.
- **Cause:** The fix of [B2003](bug-B2003-second-hot-range-is-not-spread.md) forgot the first or last part of a split if its rate had not grown after 10 s. Here the last part has all writes from its first report, so its rate did not grow, and each hold was 10 s again.
- **Fix:** The rates no longer end a hold or reset its length. Each further split of such a part within two hours multiplies the hold, up to an hour: by 2 if the load has stayed or ended, and otherwise by 4. A load counts as having stayed only if the neighbor also has half of the part's rate. A misclassified load thus has at most nine such splits in its first hour. The script ends with 25 regions, with reads of the last 60 s and of the last 5 s.
- **Rejected:** Only adding the condition on the neighbor, without a run. A load that moves in steps or pauses would still reset its hold.
- **Cost:** Hot ranges that each lie beyond all earlier ones count as a moving load: the second is split no sooner than 10 s after the first, the third 20 s after the second, and so on up to the hour of 0.6.0. A new hot range also waits for the rest of the hold of a moving load that has ended.
- **Test:** `TestMovingLoadOfAnyShapeIsSplitRarely`.
