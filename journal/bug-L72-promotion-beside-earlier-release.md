# L72: a promotion in a cluster of 0.4.0 hid later writes

Status: fixed.

- **Found by:** a lead of an independent model tester, clocks.
- **Symptom:** As in [L30](bug-L30-replayed-timestamps-hide-later-writes.md), with the new command, a source that was 20 s ahead, and a second site of 0.4.0.
- **Cause:** Such a leader or server ignores the advance of the clocks, and reports success.
- **Fix:** While a node has an earlier release, the promotion waits until cluster time has passed the copy's timestamps. If that would take over 30 s, it fails and names the time and the node.
- **Test:** `TestPromotionWaitsForFutureTimestampsBesideAnEarlierRelease`.
- **Cost:** That wait or failure. It also meets a caller without an admin certificate, which cannot see the nodes' releases.
