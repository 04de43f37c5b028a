# W2007: a scan of key times returned rows without a time

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** `scan --key-since --reverse --limit 1` returned `0000000042#status` as the newest reading. Raw and JSON Lines exports had it too, while `count` did not.
- **Cause:** The client found each meter with a select, and then yielded its whole byte range without decoding a key.
- **Fix:** [One predicate decides on keys that do not fit](other-keys.md). The client applies it to each row. A row that it leaves out no longer counts against the limit.
- **Cost:** The client decodes each key of such a scan.
- **Test:** `TestEveryReaderTreatsOtherKeysAlikeInEveryLayout` and `TestLimitOfAScanCountsNoOtherKeys`.
