# B2951: `cluster up` failed after 120 s on a full disk

Status: fixed

- **Found by:** a model that tested the fix of [B2008](bug-B2008-healthz-ok-while-writes-fail.md). 0.6.0 has it too, if the cluster has a table.
- **Symptom:** A restart below the disk's reserve printed no addresses, although the nodes served reads and the deletions that are the remedy.
- **Cause:** The command waited until every region and every server could write.
- **Fix:** It waits for `/healthz?reads`, and then as before, unless the status shows a full disk. Then readable regions suffice.
- **Cost:** One more probe of each node.
- **Test:** `TestReadOnlyRegionsAreAvailableOnlyOnAFullDisk` covers the decision. A small file system needs root, so the whole command was checked only with the tester's script.
