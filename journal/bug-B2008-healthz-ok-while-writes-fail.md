# B2008: `/healthz` was 200 while writes were refused

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** Full disks refused every write, or full memtables did while the coordinators had no majority. `/healthz` was 200 on every server.
- **Cause:** `Server.CheckHealth` asked the lease, the log and the impairments, but not the engine's admission of writes. A flush that waits for its commit does not fail, so it is no impairment.
- **Fix:** `Engine.CheckWrites` returns each refusal of `admitWrite` that applies to the whole server: full disks, a full log, and memtables that have refused a write and completed no flush in the 5 s since. Those causes hit all servers at once, while they serve reads. So a probe that restarts or removes a server gets `/healthz?reads`, which asks only whether it may answer reads. `cluster start` waits for that one. A gateway's `/healthz` is unchanged.
- **Rejected:** 503 for every refusal by the memtables, because each bulk load causes some. An impairment for these causes, because it moves regions, and no other server could write either. The limits of one region, on its manifest and its size, do not count: the server's other regions take writes.
- **Cost:** One atomic load for each refused write. A probe of `/healthz` that restarts servers needs the new address.
- **Test:** `TestHealthCheckFailsWhileFullDisksRefuseWrites`, `TestHealthCheckFailsWhileFullMemtablesAwaitTheCoordinators` and `TestHealthCheckOfReadsIgnoresRefusedWrites`.
