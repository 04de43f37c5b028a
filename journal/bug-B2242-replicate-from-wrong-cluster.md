# B2242: `replicate` with a wrong cluster ended the running replication, and advised a drop

Status: fixed.

- **Found by:** a model that tested backups and replication during the fixes of 0.6.0.
- **Symptom:** The refused command had replaced the writer token. With the clusters exchanged, it advised to drop the production table.
- **Cause:** It compared no cluster ids before it took the token.
- **Fix:** It first refuses a table that is its own source, a copy that follows another cluster, and a source that is a copy of the destination's table.
- **Rejected:** Returning the token after the refusal. The running process has exited by then.
- **Cost:** Up to five further reads at the start.
- **Test:** `TestWrongClustersEndNoRunningReplication`.
