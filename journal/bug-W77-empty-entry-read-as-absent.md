# W77: a damaged metastore entry was read as an absent key

Status: fixed.

**Found by** a review of the metastore's checksums.

**Symptom.** With a wrong key length in a running coordinator's database, a transaction returned an existing entry with revision 0, which means absent. The collector of logs relies on such reads.

**Cause.** `Txn` exempted absent keys from the verification, and recognized them by the lack of a revision and a value.

**Fix.** It verifies every entry that etcd found.

**Tests.** `TestEntryThatDecodesAsEmptyIsNotAbsent`.
