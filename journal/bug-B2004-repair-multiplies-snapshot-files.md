# B2004: repair made up to seven copies of a file that snapshots share

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** With ten snapshots, 30 lost copies became over 70 new ones.
- **Cause:** Each snapshot part chose its repairer and its substitutes by its own id.
- **Fix:** The owner of the part's region repairs it, with that region's seed, so they all choose one substitute. Parts without such a region use their oldest file. The 30 lost copies now become 30.
- **Rejected:** Letting a part wait for its region and adopt the result, which leaves parts with other files waiting too.
- **Cost:** One route lookup for each part that a server holds, in each listing. Each part still takes a transaction of its own. Regions that share a file since a split still choose separately.
- **Test:** `TestSnapshotsAndTheirRegionShareEachRepairedCopy`.
