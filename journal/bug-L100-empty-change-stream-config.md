# L100: an empty `change_stream_config` discarded the retained changes

Status: fixed.

**Found by** a model developer, from a lead of the gateway's reviews, in a simulated cluster.

**Symptom.** `UpdateTable` with a `change_stream_config` that has no `retention_period` disabled the change stream.

**Cause.** A missing period was read as zero.

**Fix.** That request gets `InvalidArgument`. Google's Go and Java clients disable a stream by omitting the whole message, which still works, as does an explicit period of zero.

**Tests.** `TestUpdateWithoutARetentionPeriodKeepsTheChanges`.

**Cost.** A program that disabled a stream with an empty message must omit it.
