# V2005: a refusal revealed the name of a table

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A client without a grant sent one get for each table id, and each refusal named the table.
- **Cause:** `access.Authorize` always put the name into its message.
- **Fix:** The message names a table only to a client that may read it. A caller that has sent a name still learns whether that table exists.
- **Test:** `TestEveryMethodAuthorizesBeforeItDecodesOrWaits` searches every refusal for the name.
