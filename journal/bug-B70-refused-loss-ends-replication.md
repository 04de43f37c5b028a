# B70: a refused --accept-data-loss ended replication

Status: fixed.

**Found by** an independent model tester, from the code.

**Symptom.** The command named a live server with all its data, and was refused. `replicate` then demanded that every copy in that cluster be dropped.

**Cause.** The copies were marked incomplete before the search for missing data.

**Fix.** A declaration of live servers marks them just before it drops a file or log record. If other servers are declared gone, it also accepts their loss, so it marks the copies first and is not refused.

**Test.** `TestRefusedDataLossKeepsTheReplication`.
