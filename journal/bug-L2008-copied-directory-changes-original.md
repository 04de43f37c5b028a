# L2008: `cluster up` on a copy of a directory changed the original

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A table that was dropped in the copy was gone from the original. `cluster down` on the copy of a running cluster stopped the original.
- **Cause:** `cluster.json` stores absolute paths and process ids, and nothing compared them with `--dir`.
- **Fix:** Reading the description in another directory replaces the paths and forgets the processes. Both directories have the same ports, so `cluster up` refuses to start while a port of a stopped node is in use. Otherwise the other cluster would answer its health checks.
- **Test:** `TestCopyOfADirectoryLeavesTheOriginalAlone`.
