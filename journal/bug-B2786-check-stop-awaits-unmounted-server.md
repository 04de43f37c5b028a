# B2786: beside an unmounted server, `check-stop --wait` never returned

Status: fixed.

- **Found by:** a model that tested the operator's tools, in the fix of L2006.
- **Symptom:** The command said that regions had yet to return, also after seven minutes, and also for the unmounted server itself.
- **Cause:** `status` counted the displaced regions of a provisional server. Other servers' regions did not return either while it was among their holders, and repair never replaced it.
- **Fix:** Repair treats a [provisional](provisional-disks.md) server as absent, and replaces it after the grace period. No region counts as displaced from it.
- **Test:** `TestServersCanStopBesideAnUnmountedOne` and a mutant.
