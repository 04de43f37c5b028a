# H2820: promotions of lagging standbys took a server to the limit of its memory

Status: fixed before its release.

- **Found by:** a rerun of the script of [H2001](bug-H2001-replay-exceeds-memory.md), which peaked at 320 MiB against a limit of 320.
- **Symptom:** In the first second after a crash at saturation, a survivor with 256 MiB rose from 212 to between 271 and 320 MiB.
- **Cause:** Under saturation most feeds stop, but their standbys stay for 8 s. Of 350 to 600 promoted on each survivor, two thirds were 2 to 18 MB of log behind, at 20 different positions. Each read that much by itself, with no admission, and the holders' cache of 8 MB kept loading chunks again. A chunk also ended only with an extent, so at any budget it took a buffer of 2 MiB, in six copies. A profile had 65 MB in such buffers. The suspects, unpaced flushes for standbys and the removed cap on successors, were not in it; the second may have added promotions.
- **Fix:** A standby is discarded if it lags behind the latest one of its owner by over a quarter of the holders' cache. Its region joins the replay groups. A chunk ends at a seek point, and its buffer has at most a twelfth of that cache.
- **Rejected:** Smaller chunks alone left a peak of 288 and 305 MiB. A limit on the distance from the end of the log would discard every standby after one large write.
- **Cost:** Below 1 GiB a log is read in more requests. Standbys whose feeds run are promoted as before.
- **Test:** `TestStandbyFarBehindTheOthersOfItsOwnerIsReplayedInstead`, `TestChunksOfASmallStoreEndWithinAnExtent`.
