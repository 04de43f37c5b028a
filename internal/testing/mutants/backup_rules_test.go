package mutants_test

func init() { mutants = append(mutants, backupMutants...) }

var backupMutants = []mutant{
	{
		"a backup copies no damaged replica",
		"protocol/backupfile/backupfile.go", "checksum != t.file.Checksum", "false",
		"frontend/backup", "BackupCopiesOnlyAnIntactReplica",
	},
	{
		"a restore verifies each object",
		"protocol/backupfile/backupfile.go", "!bytes.Equal(stored, digest.Sum(nil))", "len(stored) == 0",
		"frontend/backup", "DamageIsReportedBeforeAnyChange",
	},
	{
		"a restored region's clock is not below that of the backup",
		"storage/region/adopt.go", "max(source.TimestampMark, clusterTime)", "clusterTime",
		"frontend/backup", "WriteAfterARestoreFromALaterClock",
	},
	{
		"a restore without TTLs shows no cell that had expired before the backup",
		"storage/region/adopt.go", "isExtension(source.Schema, schema)", "true",
		"frontend/backup", "RestoreCountsExpiredCells",
	},
	{
		"a prune keeps the files of a running backup",
		"frontend/backup/prune.go", "now.Sub(object.ModificationTime) >= claimTimeout", "!now.IsZero()",
		"frontend/backup", "PruneDuringABackup",
	},
	{
		"a prune deletes nothing if a kept file has another size",
		"frontend/backup/prune.go", "sizes[name] != file.objectBytes", "sizes[name] == 0",
		"frontend/backup", "FileOfTheNewestIsTruncated",
	},
	{
		"a backup sorts after the earlier ones",
		"frontend/backup/create.go", "earlier.id > id", "false",
		"frontend/backup", "PruneWouldTakeForTheOldest",
	},
	{
		"a backup waits for a running prune",
		"frontend/backup/prune.go", "err != nil || !isPruning", "true || isPruning",
		"frontend/backup", "BackupDoesNotReuseAFile",
	},
	{
		"a shared directory sync began after each of its callers",
		"replication/filestore/disk.go", "d.syncedRequestCount = requestCount", "d.syncedRequestCount = max(requestCount, d.syncRequestCount.Load())",
		"replication/filestore", "CallersDuringADirectorySync",
	},
}
