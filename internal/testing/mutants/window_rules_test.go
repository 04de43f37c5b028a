package mutants_test

func init() { mutants = append(mutants, windowMutants...) }

var windowMutants = []mutant{
	{
		"windows: a lower TTL makes every file overdue",
		"storage/region/schema.go", "reference.ExpiryTimestamp = 1", "_ = reference",
		"storage/region", "LoweredTTLRewrites",
	},
	{
		"windows: a higher TTL merges the files under the previous one",
		"storage/region/schema.go", "min(cmp.Or(family.TtlMicroseconds, ttl), ttl)", "cmp.Or(ttl, ttl+1)",
		"storage/region", "LoweredTTLRewrites",
	},
	{
		"windows: a tier stays within one window",
		"storage/compaction/policy.go", "plan.Inputs = selectWithinWindows(manifest, windows,", "plan.Inputs = selectWithinWindows(manifest, []Interval{SelectAllFiles(manifest)},",
		"storage/region", "AppendsRewriteNoClosedWindow",
	},
	{
		"windows: an import of history joins the window of the files that it follows",
		"storage/compaction/windows.go", "lastNumber = max(lastNumber, number)", "lastNumber = number",
		"storage/region", "ImportedHistoryHasWindows",
	},
	{
		"windows: a merge of regions keeps the order of each one's files",
		"storage/compaction/windows.go", "maxTimestamp = max(maxTimestamp, reference.WindowTimestamp)", "maxTimestamp = reference.WindowTimestamp",
		"storage/region", "SeriesOfMergedRegions",
	},
	{
		"windows: limits on the number of files apply per window",
		"storage/compaction/windows.go", "len(manifest.Files) - (len(p.ListWindows(manifest)) - 1)", "len(manifest.Files)",
		"storage/region", "ImportedHistoryHasWindows",
	},
	{
		"replay: a failed read of a group fails each of its regions",
		"replication/wal/replay_group.go", "if member.err != nil {", "if member.err != nil && false {",
		"replication/wal", "WaitingReplaysShareOneRead",
	},
	{
		"replay: a region of a group gets only the records of its epoch and after its flush",
		"replication/wal/group_member.go", "logstore.FilterRecords(part.records, filter)", "logstore.FilterRecords(part.records, &pb.RecordFilter{RegionId: filter.RegionId, Epoch: filter.Epoch})",
		"replication/wal", "WaitingReplaysShareOneRead",
	},
	{
		"windows: a row that has got its older versions is purged from the older files",
		"storage/region/versions.go", "case inputs.Start == 0:", "case true:",
		"storage/region", "MinVersionsKeepsWindows",
	},
	{
		"windows: a row that is too large to get its older versions merges all files",
		"storage/region/versions.go", "&& s.hasIncompleteRow {", "&& false {",
		"storage/region", "MinVersionsKeepsWindows",
	},
	{
		"windows: overwritten windows are merged",
		"storage/compaction/windows.go", "return overlapBytes > 0 &&", "return false &&",
		"storage/region", "OverwrittenWindowsAreMerged",
	},
	{
		"windows: cluster version 3 has none",
		"storage/region/windows.go", "if j.engine.isBelowVersion4() {", "if false {",
		"storage/region", "NoWindowsBelowClusterVersion4",
	},
	{
		"windows: an expired file is not read",
		"storage/region/compact.go", "next.set.omitExpiredFiles(inputs, next.expiryTime)", "inputs",
		"storage/region", "ExpiredFileIsDroppedWithoutARead",
	},
	{
		"windows: an expired file keeps the versions that min_versions needs",
		"storage/region/expiry.go", "getCellExpiry(family, properties.MaxTimestamp, 0) >= now", "getCellExpiry(family, properties.MaxTimestamp, 9) >= now",
		"storage/region", "ExpiredFileKeepsWhatMinVersions",
	},
	{
		"windows: a file expires by the current limits",
		"storage/region/expiry.go", "getCellExpiry(family, properties.MaxTimestamp, 0) >= now", "properties.MaxTimestamp >= now",
		"storage/region", "ExpiredFileKeepsWhatMinVersions",
	},
	{
		"windows: an expired file above another keeps its tombstones",
		"storage/region/expiry.go", "if inputs.Start > 0 {", "if false {",
		"storage/region", "ExpiredFileKeepsItsTombstones",
	},
	{
		"windows: a file of many windows is cut as it expires",
		"storage/compaction/windows.go", "return start + (end-start)/2", "return 0",
		"storage/region", "FileOfManyWindowsIsCut",
	},
	{
		"windows: both files of a cut commit together",
		"storage/region/row_sink.go", "return append(olderFiles, files...), err", "return files, err",
		"storage/region", "FileOfManyWindowsIsCut",
	},
	{
		"windows: a purge copies no block with a deleted row",
		"storage/merge/deletions.go", "block.Search(delta.Key); isFound {", "block.Search(delta.Key); isFound && false {",
		"storage/region", "PurgeRemovesOneRowAmongCopiedBlocks",
	},
	{
		"windows: a purge copies no block that a range tombstone touches",
		"storage/merge/deletions.go", "bytes.Compare(tombstones[index].Start, keys.End) < 0", "false",
		"storage/region", "PurgeRemovesOneRowAmongCopiedBlocks",
	},
	{
		"windows: a purge rewrites a file at its own position",
		"storage/region/compact.go", "slices.Replace(manifest.Files, inputs.Start, inputs.End, files...)", "append(slices.Delete(manifest.Files, inputs.Start, inputs.End), files...)",
		"storage/region", "PurgeRewritesOnlyTouchedWindows",
	},
	{
		"windows: a purge applies the tombstones of newer files",
		"storage/region/compact.go", "next.deletingSources = next.set.listDeletingSources(inputs.End)", "",
		"storage/region", "PurgeRewritesOnlyTouchedWindows",
	},
	{
		"windows: a tombstone stays while an older file has its cell",
		"storage/merge/erase.go", "return found != nil || err != nil", "return found == nil && err != nil",
		"storage/region", "TombstoneStaysUntilEveryOlderFileIsRewritten",
	},
	{
		"windows: a range tombstone stays while an older file has a row in it",
		"storage/merge/erase.go", "|| page.GetRowCount() > 0 {", "{",
		"storage/region", "TombstoneStaysUntilEveryOlderFileIsRewritten",
	},
	{
		"windows: a deletion stays due until every older file is rewritten",
		"storage/compaction/purge.go", "return !AwaitsPurge(manifest.Files[:inputs.Start]) &&", "return",
		"storage/region", "TombstoneStaysUntilEveryOlderFileIsRewritten",
	},
}
