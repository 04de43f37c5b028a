# L35: a server timestamp hid a later write of the same millisecond

Status: fixed.

**Found by** independent model testers, gateway and clocks.

**Symptom.** In a `MICROS` table, a write at the server's time hid a following write whose client had rounded its clock down. After the HBase adapter's `checkAndMutate`, a put with the timestamp that a get had returned was lost 999 times in 1,000. A `Set(bigtable.Now())` after a read of a native write in progress was lost 1,874 times in 3,000.

**Cause.** The server's timestamp had microseconds, which Google's clients and HBase's API drop.

**Fix.**

- A server timestamp of a write through the gateway is a whole millisecond. It keeps its microseconds if one of its columns has a later version, or an open ingestion a later timestamp, or if it would replace a version that its family keeps. The region [always reads](bug-L65-server-timestamp-rounded-below-only-version.md) the columns first.
- A conditional write that would keep them is deferred to the next millisecond.
- A write with a finer server timestamp is *held*: it is neither visible nor acknowledged until its millisecond has ended. A clock that is read afterwards rounds to a later time. Native writes are held once the region has seen a current, whole-millisecond timestamp from the Bigtable API.
- Earlier native writes were not held, and a previous owner's may not have been unless it left a [hold mark](bug-B52-move-fails-rounded-write.md). If such a version of the last 10 s would hide a Bigtable write of the same millisecond, that write gets `InvalidArgument`. Its caller may have rounded its clock or chosen the lower timestamp. The two look the same, so raising the write would be as wrong as hiding it.
- HBase's API shows a finer timestamp rounded, and a put that reuses it means that version. The gateway recognizes the adapter by `bigtable-hbase` in its user agent. The region then gives each of its cells the timestamp of the column's newest version in that millisecond. With adapter 2.15.6, 21 of 21 such puts were hidden before, and none after.

**Tests.** `TestPutWithTheRoundedTimestampOfANativeVersionIsVisible`, `TestHBasePutReplacesOnlyTheVersionOfItsMillisecond`, `TestServerTimestampOfTheGatewayHidesNoLaterWrite`, `TestNativeServerTimestampHidesNoLaterWriteOfAKnownRoundingCaller`, `TestNativeServerTimestampHidesNoWriteOfANewRoundingCaller`, `TestServerTimestampOfAPreviousOwnerHidesNoRoundedWrite`, `TestUnacknowledgedServerTimestampHidesNoWriteOfItsReader`, `TestConditionalWriteWaitsForAWholeMillisecond`.

**Cost.** Only in `MICROS` tables. In a region with both kinds of caller, a write can take a millisecond longer. A column that keeps several versions takes about 1,000 conditional writes a second at the server's time, and the region's other writes queue behind each one that waits. Each put of the HBase adapter reads its columns. Servers of earlier releases ignore the flags.

**Limits.** Other clients see microseconds, so their lower timestamp stays a lower version. So does a region's first `Set(bigtable.Now())` if it arrives over 10 s late. An HBase put at its caller's current time replaces a native version of the same millisecond, as it would in HBase.

**Attempts.** Rounding every write of the gateway merged the versions of a batch, which `TestEntriesOfOneRowKeepOrderUnderRetries` showed. Rounding every conditional write erased versions ([L50](bug-L50-conditional-write-erases-version.md)).

**Rejected.** Rounding native timestamps would make native writes replace each other's versions. Holding every native write would avoid the error, but limits each sequential writer to 1,000 writes a second in every table. Deferring unconditional writes would stop a region for 10 s for a batch of 10,000 versions. Refusing the adapter's hidden puts would fail programs that work on HBase. Storing them a microsecond above the version would displace the column's history.
