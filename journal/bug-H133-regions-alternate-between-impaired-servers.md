# H133: two impaired servers passed regions to each other

Status: fixed.

- **Found by:** an independent model tester, review of fixes.
- **Symptom:** Three of five servers were drained, and the file stores of the other two refused writes. These were fenced in turn, 17 times in a minute, and one always had regions. With hung reads, a count took 28 s.
- **Cause:** Without an eligible server, a recovery chose the least loaded one, which was the one that had just been fenced. The fix of [H125](bug-H125-create-waits-beside-drained-servers.md) avoided only a disk whose probe fails.
- **Fix:** That choice also avoids servers that are demoted, or were impaired in the last minute.
- **Test:** `TestImpairedServersPassNoRegionsToEachOther`.
- **Cost:** A drained server is preferred to an active one whose impairment has just ended. Its regions then move once more.
