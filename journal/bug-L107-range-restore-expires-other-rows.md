# L107: a range restore during a hold expired cells outside its range

Status: fixed.

- **Found by:** an independent model tester, fixes in the region server, from a lead.
- **Symptom:** The servers stopped 80 s before the coordinators, and all returned an hour later. A row whose TTL had ended in those 80 s was readable during the hold, until another range was restored.
- **Cause:** To hide the snapshot's expired cells, the restore advanced the TTL clock of the whole region to the start of the hold.
- **Fix:** It rewrites the restored files without those cells, and leaves the clock.
- **Test:** `TestRestoreUnderHeldExpiryExpiresNoCellOutsideItsRange`.
- **Cost:** Such a restore copies its data, twice if another cause requires a copy too.
