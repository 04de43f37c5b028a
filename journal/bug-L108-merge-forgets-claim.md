# L108: a merge forgot an open claim

Status: fixed.

- **Found by:** independent model tester, upgrades.
- **Symptom:** A write lost its reply, and its row was deleted. Its region merged with a written neighbor after the retry window. A resend to another gateway then restored the row.
- **Cause:** The manifest had only the [claims](bug-L39-resend-to-other-gateway.md) below its own request floor, and a merge takes the higher floor. The stored floor of an idle or recently moved region is the lower one.
- **Fix:** The manifest for a move, split or merge has the open claims below the highest floor that any region can have, which is 10 s behind cluster time.
- **Test:** `TestClaimOutlastsAMergeWithARegionOfAHigherFloor`.
- **Cost:** Both halves of a split get those claims. If one releases a claim and they merge again after the retry window, an equal call can get one more `Unknown`. So can one after a rollback and a second upgrade.
