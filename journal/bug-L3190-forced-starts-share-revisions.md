# L3190: two forced starts within 12 days of a third got the same revisions

Status: fixed.

- **Found by:** a model that tried to break the fix of [L3041](bug-L3041-older-group-overwrites-current-disks.md). 0.6.0 repeats the ids too; the refusals came with the fix of L2014.
- **Symptom:** After two plain declarations of a coordinator, and then an accepted loss of the other two disks, no server started. Once they ran, incarnation ids repeated, and two rounds lost 30 of 80 later writes.
- **Cause:** Each forced start added a gap of 12.4 days to the higher of the revision and the clock. After the first, the clock no longer counted, and only it separates the starts of two histories.
- **Fix:** The revision is the clock's plus one gap, if that is a second above the stored revision. Otherwise the clock is behind, and the gap is added to the stored revision.
- **Rejected:** A larger gap for an accepted loss, which leaves two such losses with equal revisions.
- **Cost:** A clock that is behind by almost exactly the time since the last forced start now skips only a second of revisions. After a start with a clock that was behind, or repeated forced starts of 0.6.0, the clock still does not count until it has caught up.
- **Test:** `TestForcedRevisionFollowsThoseOfLostForcedStarts` and a mutant.
