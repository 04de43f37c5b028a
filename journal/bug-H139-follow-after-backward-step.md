# H139: a continuous backup does not start after a backward step

Status: fixed.

- **Found by:** independent model tester, restores.
- **Symptom:** Cluster time had stepped back by 10 minutes, and a table of three regions was undropped. Setting a removed retention again did the same, and is [now refused](bug-B111-segments-after-backward-step.md). `backup --follow` ended with "changes are not retained", also in a new location, and after the plain backup that the error advises. After `clock repair`, a merge also ended `replicate` with that error.
- **Cause:** The first segment starts every key at the least time of the backup's cursor. Until cluster time has caught up, each region's change time stands still at a time of its own, so that least time precedes the start of another region's changes. A merged region's changes start at the later of both starts, which likewise follows the other region's cursor.
- **Rejected, by reading the code:** A segment's name has one start time. One that started at the cursor itself would seem to continue an earlier backup with the same least time, and its restore would lack the writes between the two.
- **Fix:** An undrop starts the changes of all regions at the latest change time of any. Setting a retention again waits for that time, or is refused ([B111](bug-B111-segments-after-backward-step.md)).
- **Tests:** `TestFollowStartsWithARetentionThatWasRenewedAfterABackwardStep`, `TestCopyOutlastsAMergeOfATableThatWasUndroppedAfterABackwardStep`.
