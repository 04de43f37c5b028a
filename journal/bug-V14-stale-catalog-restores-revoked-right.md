# V14: a stale catalog put a revoked right into a continuous backup

Status: fixed.

- **Found by:** independent model tester, backups.
- **Symptom:** A server was cut off during a revocation, and then the coordinators stopped. `restore --grants` had that right, although its backup did not.
- **Cause:** `--follow` recorded any server's last known definition as a current one.
- **Fix:** Without a leader, a server's catalog only lowers the rights of the previous definition, which keeps its watermark.
- **Test:** `TestStaleCatalogRestoresNoRevokedRight`.
- **Cost:** The first segments of an outage of the coordinators are up to 3 s late. A grant or attribute of the last 3 s before it is recorded only after it.
