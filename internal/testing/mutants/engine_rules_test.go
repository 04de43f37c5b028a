package mutants_test

func init() { mutants = append(mutants, engineMutants...) }

var engineMutants = []mutant{
	{
		"engine: the resend flags of an earlier gateway are not ignored",
		"protocol/clientrpc/gateway_v3.go", "mutation.Flags&resendFlags != 0", "false",
		"server", "ResendRulesOfAnEarlierGateway",
	},
	{
		"engine: a server timestamp is above a future cell of a file",
		"storage/region/future_cells.go", "return max(maxTimestamp, s.maxFileTimestamp)", "return maxTimestamp",
		"storage/region", "ServerTimestampIsAboveAFutureCell",
	},
	{
		"engine: a file whose metadata is not loaded may have a future cell",
		"storage/sstable/inspect.go", "return math.MaxInt64, false", "return math.MinInt64, false",
		"storage/region", "ServerTimestampIsAboveAFutureCell",
	},
	{
		"engine: a server timestamp is above every cell of a delta",
		"storage/region/deletions.go", "max(maxCellTimestamp, cells.Cell.Timestamp)", "maxCellTimestamp",
		"storage/region", "ServerTimestampIsAboveAFutureCell",
	},
	{
		"engine: a server timestamp is above a future cell of a frozen memtable",
		"storage/region/future_cells.go", "max(maxTimestamp, s.frozen.maxCellTimestamp)", "maxTimestamp + 0",
		"storage/region", "ServerTimestampIsAboveAFutureCellDuringItsFlush",
	},
	{
		"engine: an ingested server timestamp is above a future cell",
		"storage/region/ingest.go", "begun.pinFutureCells()", "nil",
		"storage/region", "ServerTimestampIsAboveAFutureCell",
	},
	{
		"engine: an ingestion is above only the cells of its beginning",
		"storage/region/future_cells.go", "i.beginSources, i.beginReadPoint, times", "i.beginSources, i.region.durable.GetReadPoint(), times",
		"storage/region", "IngestionBesideAFutureCell",
	},
	{
		"engine: a request id without its row acknowledges no caller's write",
		"storage/dedup/find.go", "&& !request.IsGenerated", "&& false",
		"storage/region", "RequestIDThatIsStoredWithoutItsRow",
	},
	{
		"scan: the cursor advances only to the reply's key",
		"../client/scan.go", "c.keys.Start = resumeKey", "c.keys.Start = append(resumeKey, 0)",
		"../client", "ScanOfEveryPair|ScanAdvancesByTheReply",
	},
	{
		"engine: a committed clock expires no cell that a pending write has read",
		"storage/region/lagging_rows.go", "expiryTime > reply.readExpiryTime", "false",
		"storage/region", "PendingAppendRestoresNoCell|CellsExpireUntilTheExpiry",
	},
	{
		"engine: a commit keeps a committed TTL clock",
		"storage/region/manifest.go", "durable.RaiseExpiryLimit(manifest)", "durable",
		"storage/region", "StallsAfterARecordWithAnExpiryLimit",
	},
	{
		"engine: a new owner writes at a committed TTL clock",
		"storage/region/open.go", ".RaiseExpiryLimit(r.manifest)", "",
		"storage/region", "StallsAfterARecordWithAnExpiryLimit",
	},
	{
		"engine: the row of a pending write keeps its frozen TTL clock",
		"storage/region/lagging_rows.go", "reply.getRecordTime().GetExpiryTime()", "reply.recordTimestamp",
		"storage/region", "StallsAfterARecordWithAnExpiryLimit",
	},
	{
		"engine: a scan omits no cell that a pending write has read",
		"storage/region/lagging_rows.go", "l.applyClock(query)", "_ = query",
		"storage/region", "ScanStopsAtTheExpiredCellOfAPendingAppend",
	},
	{
		"engine: a compaction drops no cell that a pending write has read",
		"storage/region/read_state.go", "min(expiryTime, set.lagging.expiryTime)", "expiryTime",
		"storage/region", "CompactionKeepsTheExpiredCellOfAPendingAppend",
	},
	{
		"engine: a duplicate is not applied",
		"storage/region/write_execute.go", "if found.IsApplied {", "if found.IsApplied && false {",
		"storage/region", "LateRetryDoesNotRestore",
	},
	{
		"engine: a duplicate waits for its original",
		"storage/region/write_pending.go", "reply.recordTimestamp == 0 && r.pending.isEmpty()", "reply.recordTimestamp == 0",
		"storage/region", "DuplicateWaits",
	},
	{
		"engine: a compaction carries request ids",
		"storage/region/compact.go", "input.readRequestIDs(j.ctx, horizon.GetStorageFloor(),", "input.readRequestIDs(j.ctx, 1<<62,",
		"storage/region", "LateRetryDoesNotRestore|EngineMatchesModel",
	},
	{
		"engine: a partial compaction keeps row tombstones",
		"storage/merge/compact.go", "if len(c.older) > 0 && !isCovered {", "if false {",
		"storage/region", "PartialCompactionKeepsTombstones",
	},
	{
		"engine: a partial compaction keeps range tombstones",
		"storage/merge/compact.go", "if len(older) > 0 {", "if false {",
		"storage/merge", "MergeMatchesModel",
	},
	{
		"engine: files before a schema change keep its old limits",
		"storage/region/sources.go", "Schema: change.PreviousSchema", "Schema: s.schema",
		"storage/region", "RaisedLimitsRestoreNothing",
	},
	{
		"engine: a flush waits for the log",
		"storage/region/flush.go", "r.waitUntilDurable(ctx)", "ctx.Err()",
		"storage/region", "FlushWaitsForPendingWrites",
	},
	{
		"engine: a frozen memtable holds the log",
		"storage/region/scheduler.go", "min(state.firstPosition, frozen.firstPosition)", "state.firstPosition",
		"storage/region", "LogIsKeptUntilFlushCommits",
	},
	{
		"engine: a split narrows the bounds of its files",
		"storage/region/manifest_split.go", "reference.StartKey, reference.EndKey = bounds.Start, bounds.End", "",
		"storage/region", "EngineMatchesModel",
	},
	{
		"engine: a move rewrites no single file of a requested compaction",
		"storage/region/manifest_split.go", " && !reference.IsMarkedForCompaction", "",
		"storage/region", "RewriteOfSharedFilesKeepsARequestedCompaction",
	},
	{
		"engine: a compaction has all files that precede a schema change, or none",
		"storage/region/compact.go", "inputs.Start > 0 || inputs.End < group.End", "false",
		"storage/region", "CompactionRefusesAPartOfTheGroup",
	},
	{
		"engine: a read ignores writes after its read point",
		"storage/memtable/snapshot.go", "current.timestamp > s.readPoint", "false",
		"storage/region", "WriteIsInvisibleUntilDurable",
	},
	{
		"engine: a payload that the log retains is not reused",
		"storage/region/write_execute.go", "defer func() { scratch.payload = nil }()", "",
		"storage/region", "PayloadThatTheLogRetains",
	},
	{
		"a refused deferred write does not count as logged",
		"storage/region/write_deferred.go", "next.deferredOutcome <- next.reply.done != nil", "next.deferredOutcome <- true",
		"storage/region", "DeferredOutcomeTellsLoggedFromRefusedWrites",
	},
}
