# W200: `RestoreTable` ignores its `update_mask`

Status: fixed.

**Symptom.** The Go client 1.60.1 restored a table with `deletion_protection` in its `update_mask`. The call succeeded, and the table could be deleted.

**Cause.** The gateway's version of the API lacks the fields `table` and `update_mask`, and Protocol Buffers skips unknown fields.

**Fix.** An administrative request with an unknown field, at any depth, gets `Unimplemented` with the field's number.

**Test.** `TestAdministrativeCallsRefuseUnknownFields`. It sets those two fields by number, so it also fails if a later version of the API has them and the gateway ignores them.

**Rejected.** Setting the attributes after the restore. A crash between the two steps leaves a table without them.
