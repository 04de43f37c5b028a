# L82: a replay raised a TTL in all regions at one region's time

Status: fixed.

**Found by** an independent model tester, backups.

**Symptom.** A restore that replayed a raised TTL revived cells in regions that had changed later than the first report, and lost cells in those that had changed earlier. `restore --at` also accepted an instant during the change (B74). A copy whose cluster held expiry revived cells if the reports spanned rounds (W76).

**Cause.** The first report alters the whole table, and its time was taken for that of every region.

**Fix.** A replay first collects all reports of the change, by a second pass if they span batches. It splits the clone at their bounds and advances each range's TTL clock separately. The balancer merges no regions of a clone. `restore --at` refuses an incomplete change, and the latest state completes it. `replicate` reads ahead to the last report.

**Tests.** `TestReplayRaisesATTLAtEachRegionsTime`, `TestRestoreAroundATTLRaiseThatOneServerDelays`, `TestRaisedTTLWhoseReportsSpanRoundsRevivesNoCell`.

**Cost.** For each raise, one call per region and the source's splits since the base. At most one more pass over the changes. `ClockAdvance` has a key range.
