# W3180: a swapped `--key` still passed with a header such as `Meter ID`

Status: fixed.

- **Found by:** a model that tried to break the fix of W3131, which was incomplete. 0.6.0 has it too.
- **Symptom:** Queries returned the time as the meter. A key that began with the schema's second part passed too.
- **Cause:** The check looked up only the header's name, while `--key` also matches it without spaces and underscores.
- **Fix:** It also looks up the name in `--key`, and a key must not begin with a later part.
- **Cost:** None.
- **Test:** Three cases of `TestKeyWithSwappedPartsIsRefused`.
