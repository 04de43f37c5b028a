# B2540: a long list for the second key part lost its key ranges

Status: fixed before its release

- **Found by:** a model that tested the fix of [B2013](bug-B2013-lists-of-keys-scan-or-fail.md).
- **Symptom:** `tenant = 'north' AND meter_id = ANY (…)` with 13,000 ids read the whole tenant, and `DISTINCT ON` then got 53200.
- **Cause:** An estimate decided that the constants were too long. It counted lists that become key ranges.
- **Fix:** The estimate only decides whether to build the requests. Their real encoding decides.
- **Rejected:** Waiting for the servers' refusal, which can come after the first row.
- **Cost:** Such a statement derives its ranges twice.
- **Test:** `TestLongListOfALaterKeyPartBecomesRanges`.
