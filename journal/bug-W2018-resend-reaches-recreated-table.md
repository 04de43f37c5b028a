# W2018: a resend applied to a table that was created again

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A write applied, its reply was lost, and its table was dropped and created again. The resend of the Python client, or of a stub with a token, wrote the row into the new table. Without a new table, the token's resend got `NotFound`, which denies that it had applied.
- **Cause:** Only cookies named the table's id. Only records turned a refusal into `Unknown`.
- **Fix:** A table stores the time before which its name may have belonged to another. A token or a record from before that time is not sent, and any other is sent only to the table that was checked. A token's refusal is `Unknown` unless it follows from the write or comes from the region that would know its id. That also ends the limit of [W1300](bug-W1300-token-resend-gets-definite-error.md).
- **The same mistake elsewhere:** A `ReadRows` call consists of several native reads, and after a pause went on in the new table. It is now bound to the table of its first row. The cached granularity and the cached write right also go by name, but a stale entry causes only a refusal.
- **Rejected:** The table's id in each record changes their file, and does nothing for tokens. A request floor in a new table's regions would refuse the cookies of a gateway whose clock is behind, and native ids that the manual lets apply again.
- **Cost:** A gateway looks a table up once for its first token or resend. A stub with tokens gets `Unknown` for a missing table or right and for an outage, also at its first attempt.
- **Limit:** The rule compares the caller's or the gateway's clock with cluster time. It misses a replacement that follows the first attempt by less than that clock's lead, or, after a purge, by under 2 s. Tables that release 0.6.0 has created have no such time.
- **Test:** `table_identity_test.go`.
