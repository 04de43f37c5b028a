# B2224: a Node job that called `process.exit` could never write the same value again

Status: fixed for cells that the client dates. [B2220](bug-B2220-exited-caller-leaves-record.md) remains for identical requests.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A job wrote `on` or `off`, closed its client and exited. From its third run on, each got `Unknown` and did not apply.
- **Cause:** The job exited before it answered the ping after the trailers, so its record stayed. Node's client dates each attempt anew, so that record matched any later write of the value. The refused job exited in the same way, which put the record back.
- **Fix:** The gateway pings between the message and the trailers, where the job cannot have exited. The client builds no further attempt from entries whose outcomes it has read. So after that answer, a record that remains matches only the same request, timestamps included. If that request arrives, the record matches any timestamps again.
- **Rejected:** Deleting the record at that answer. By reading google-gax 5.0.8, a program with `gaxServerStreamingRetries` and its own retry codes repeats the same request after lost trailers. The header `bigtable-attempt` proves nothing ([L34](bug-L34-node-attempt-header.md)).
- **Cost:** One more round trip for Node's batches that set a cell, and at most 1 s. In three alternating runs on busy cores, the median of a single write was 3.1, 3.6 and 3.6 ms, against 3.1, 3.2 and 2.9. Each exited job leaves its records until they expire. A gateway of 0.6.0 that inherits such a record does not match it.
- **Test:** `TestNodeJobThatHasReadItsOutcomesBlocksOnlyItsExactRequest`. `.ci/clients` loses the trailers of the real client, and requires that it resends nothing. Once, a relay cut 210 of its connections right after an answer to a ping, under a busy event loop: none of 54,362 rows was written twice.
