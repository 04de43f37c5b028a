# W3131: a `--key` with the schema's parts in another order was accepted

Status: fixed.

- **Found by:** a model that tested the connectors. 0.6.0 has it too.
- **Symptom:** `--key '{time:unix}#{meter:10}'` for the schema's `{meter:10}#{time:unix}` succeeded, and queries returned the time as the meter.
- **Cause:** The import checked only that each key fits the schema's form.
- **Fix:** A key that fits is refused if a part of `--key` has the name of a schema's part at another position. `--allow-other-columns` permits it.
- **Rejected:** Refusing the template itself, which would stop index rows whose keys the schema skips.
- **Cost:** An intended swap needs the flag.
- **Test:** `TestKeyWithSwappedPartsIsRefused`.
