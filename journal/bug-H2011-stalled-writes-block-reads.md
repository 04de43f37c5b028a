# H2011: stalled writes made all reads of their connection fail

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** One of three servers froze during a burst of 40,000 writes. Every later read of that client failed with "connection has 16384 unanswered calls", until the server returned.
- **Cause:** A write stays unanswered while its log is stalled, and one limit covered all calls of a connection.
- **Fix:** Writes have a count of their own.
- **Cost:** A connection can have twice as many unanswered calls. Queued reads are still charged to the memory budget.
- **Test:** `TestUnansweredWritesRefuseNoRead`.
