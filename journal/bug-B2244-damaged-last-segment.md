# B2244: a damaged newest segment blocked every instant

Status: fixed.

- **Found by:** a model that tested backups and replication during the fixes of 0.6.0.
- **Symptom:** `restore --at` failed on an object that its instant did not need.
- **Cause:** It always read the last segment, for the clock steps that are known only later.
- **Fix:** With `--at`, it takes the last intact segment after the instant, as if the follower had stopped there. A restore of the latest state is still refused, and names the time to pass.
- **Rejected:** Shortening the latest state silently.
- **Cost:** A restore with `--at` reads the last segment twice. A clock step that only the damaged segments recorded is unknown.
- **Test:** `TestDamagedLastSegmentsBlockOnlyTheirInstants`.
