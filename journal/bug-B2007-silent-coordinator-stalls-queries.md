# B2007: one silent coordinator stalled SQL for 1 s, and `export` needed a majority

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** With one of three coordinators stopped, SQL and scans of key times took 1 s, while gets took 17 ms. `export` failed without a majority.
- **Cause:** `DescribeLastKnown` synchronized the catalog whenever the server had contact with a majority, and waited for the silent one's timeout. `export` called `Describe`.
- **Fix:** A server with a lease waits 50 ms for the coordinators, and then answers from its replica. That has every completed grant, drop and schema, since each waits for all servers. `export` uses the same call.
- **Rejected:** Never asking the coordinators. A change of families or attributes does not wait for every server, so it could be missed without any fault.
- **Test:** `TestSilentCoordinatorStallsNoReadOfKeyTimes`.
