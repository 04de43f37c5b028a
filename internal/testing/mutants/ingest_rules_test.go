package mutants_test

func init() { mutants = append(mutants, ingestionMutants...) }

var ingestionMutants = []mutant{
	{
		"ingestion: the memtable is flushed before the file is committed",
		"storage/region/ingest.go", "r.pauseWrites(i.job.ctx, false)", "r.acquirePauseLock(i.job.ctx)",
		"storage/region", "IngestedDeletionRemovesAWriteDuringItsCommit",
	},
	{
		"ingestion: the simulation sees a file behind an older memtable",
		"storage/region/ingest.go", "r.pauseWrites(i.job.ctx, false)", "cmp.Or(r.acquirePauseLock(i.job.ctx), r.waitUntilDurable(i.job.ctx))",
		"testing/simulation", "Seed",
	},
	{
		"ingestion: the simulation sees a lost range tombstone",
		"storage/region/ingest.go", "merge.UniteRanges(deletedRanges)", "nil",
		"testing/simulation", "Seed",
	},
	{
		"ingestion: the region remembers its request id",
		"storage/region/ingest.go", "r.requestIDs.AddEntry(entry)", "",
		"server", "LateCommitOfIngestion",
	},
	{
		"ingestion: the file holds its request id",
		"storage/region/ingest.go", "next.requestIDs.AddEntry(entry)", "",
		"server", "LateCommitOfIngestion",
	},
	{
		"ingestion: a merge keeps the receipts of both regions",
		"storage/region/manifest_split.go", "left.UploadReceipts, right.UploadReceipts...", "left.UploadReceipts",
		"server", "UploadIsResolved",
	},
	{
		"ingestion: a dropped receipt is no abort",
		"../client/ingest_upload.go", "max(pending.Timestamp, pending.ReceiptTimestamp) <= ended.reply.Timestamp", "false",
		"server", "UploadIsResolved",
	},
	{
		"ingestion: a receipt follows those from before a clock repair",
		"storage/region/ingest_receipts.go", "len(receipts) > 0", "false",
		"server", "FilesBeforeItsCommit",
	},
	{
		"ingestion: a bulk import records an upload before its commit",
		"frontend/bulk/ingest.go", "return saved.savePart(index, part)", "return nil",
		"frontend/bulk", "ResumedBulkImport",
	},
	{
		"ingestion: a bulk import does not resume over a deletion",
		"frontend/bulk/resume_check.go", "current.LastDeletionTimestamp > begun.Timestamp", "false",
		"frontend/bulk", "ResumeUndoesNoDeletion",
	},
	{
		"ingestion: a bulk import does not resume under a future cell",
		"frontend/bulk/resume_check.go", "return b.Timestamp + 1, b.MaxStoredTimestamp", "return b.Timestamp + 1, b.Timestamp",
		"frontend/bulk", "ResumeRefusesVersion",
	},
	{
		"ingestion: a bulk import does not start over without its checkpoint",
		"frontend/bulk/unfinished_import.go", "run == nil || run.RunId == saved.RunID", "true",
		"frontend/bulk", "WithoutItsCheckpoint",
	},
	{
		"ingestion: a merge keeps the time of the last deletion",
		"storage/region/manifest_split.go", "max(left.LastDeletionTimestamp, right.LastDeletionTimestamp)", "left.LastDeletionTimestamp",
		"frontend/bulk", "ResumeUndoesNoDeletion",
	},
	{
		"ingestion: a schema change aborts it",
		"storage/region/ingest.go", "r.manifest.Schema.Version != i.schema.Version ||", "",
		"server", "EndedUploadNeverCommits",
	},
	{
		"ingestion: rows are inside the region",
		"storage/region/ingest_rows.go", "i.region.checkKey(key)", "row.ValidateKey(key)",
		"server", "ServerValidatesIngestedRows",
	},
	{
		"ingestion: a repeated step adds no rows",
		"server/ingest.go", "u.current.request.Rows = nil", "",
		"server", "RepeatedUploadStep",
	},
	{
		"ingestion: the commit advances the region's clock",
		"storage/region/ingest.go", "now.StoreInManifest(manifest)", "_ = now",
		"storage/region", "IngestionAdvances",
	},
	{
		"ingestion: its timestamp is reserved",
		"storage/region/clock.go", "r.clock.ReserveCellTimestamp(reserved)", "",
		"storage/region", "IngestionReplacesNoWrite",
	},
	{
		"ingestion: a clock repair aborts it",
		"storage/region/ingest.go", "now.RepairCount != i.beginTime.RepairCount", "false",
		"storage/region", "ClockRepairAbortsAnIngestion",
	},
	{
		"ingestion: the region's clock passes that of restored files",
		"storage/regionclock/time.go", "t.Timestamp = max(t.Timestamp, timestamp)", "",
		"storage/region", "RangeRestoredFromTheFuture",
	},
	{
		"ingestion: a repeated run omits its committed rows",
		"../client/ingest.go", "bytes.Compare(lastKey, startKey) < 0", "false",
		"server", "RepeatedUploadOmitsCommittedRows",
	},
	{
		"restore: a rewrite uses the TTL clock of its source",
		"storage/region/row_sink.go", "expiryTime: getFlushedExpiryTime(source)", "expiryTime: 1",
		"storage/region", "RestoreUnderHeldExpiry",
	},
}
