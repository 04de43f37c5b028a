package mutants_test

func init() { mutants = append(mutants, backupMutants...) }

var backupMutants = []mutant{
	{
		"backup: the revisions that a forced start skips belong to no earlier epoch",
		"cluster/metastore/etcd/forced_seed.go", "errors.Join(err, metastore.NewStore(closed).StartEpoch(ctx))", "errors.Join(err)",
		"cluster/metastore/etcd", "ForcedStartOfACopy",
	},
	{
		"backup: a copy of a cluster's disks does not continue its backups",
		"cluster/metastore/history_position.go", "isInHistory || earlier.Revision == 0", "isInHistory || earlier.Revision >= 0",
		"frontend/backup", "ObjectsFromCopyOfTheDisks",
	},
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
		"protocol/pb/manifest_clock.go", "max(x.TimestampMark, now.ClusterMicroseconds)", "now.ClusterMicroseconds",
		"frontend/backup", "WriteAfterARestoreFromALaterClock",
	},
	{
		"a restore without TTLs shows no cell that had expired before the backup",
		"storage/region/adopt.go", "isExtension(source.Schema, schema)", "true",
		"frontend/backup", "RestoreCountsExpiredCells",
	},
	{
		"a prune keeps the files of a running backup",
		"frontend/backup/prune.go", "time.Since(object.ModificationTime) >= claimTimeout", "true || time.Now().IsZero()",
		"frontend/backup", "PruneDuringABackup",
	},
	{
		"a prune deletes nothing if a kept file has another size",
		"frontend/backup/inventory.go", "stored.SizeBytes == file.GetObjectSize()", "true",
		"frontend/backup", "FileOfTheNewestIsTruncated",
	},
	{
		"a backup sorts after the earlier ones",
		"frontend/backup/create.go", "earlier.id > id", "false",
		"frontend/backup", "PruneWouldTakeForTheOldest",
	},
	{
		"a prune reads the manifests again after it has condemned files",
		"frontend/backup/prune.go", "confirmed.files[name]", "plan.files[name]",
		"frontend/backup", "ReusesBeforeItIsCondemned",
	},
	{
		"a backup reuses no condemned copy",
		"frontend/backup/inventory.go", "= copyCondemned, true", "= copyUsable, true",
		"frontend/backup", "LateDeletion",
	},
	{
		"a copy's name is written once",
		"frontend/backup/create.go", "rand.Uint64() | 1<<63", "rand.Uint64()&0 | 1<<63",
		"frontend/backup", "LateDeletion",
	},
	{
		"a backup checks its files after it has written its manifest",
		"frontend/backup/create.go", "len(lost) > 0", "len(lost) < 0",
		"frontend/backup", "FrozenBeforeItsManifest",
	},
	{
		"a prune verifies the files that replace those of expired backups",
		"frontend/backup/prune.go", "expiredCounts[file.ObjectName] == expiredCount", "expiredCount >= 0",
		"frontend/backup", "FileOfTheNewestHasAFlippedBit",
	},
	{
		"a backup reuses no damaged copy",
		"frontend/backup/verify.go", "s.isIntact.Store(stored.ObjectName, err == nil)", "s.isIntact.Store(stored.ObjectName, true)",
		"frontend/backup", "BackupReplacesADamagedFile",
	},
	{
		"a restore takes no attributes from before a change that no follower read",
		"frontend/backup/definition.go", "Sequence != sequence+1", "Sequence <= sequence",
		"frontend/backup", "NoFollowerRead",
	},
	{
		"a restore takes no attributes from a segment without last changes",
		"frontend/backup/definition.go", "read != nil && read.HasLastChanges", "read != nil",
		"frontend/backup", "LaterSegmentDecides",
	},
	{
		"a restore takes no grants from a table that may not have recorded their changes",
		"frontend/backup/definition.go", "baseVersion >= clusterversion.V4", "true",
		"frontend/backup", "GrantsBeforeClusterVersion4",
	},
	{
		"an upload has a checksum",
		"protocol/objectstore/bucket.go", ", ContentMD5: encodeMD5(contentMD5)", "",
		"protocol/objectstore", "DamagedUpload",
	},
	{
		"a shared directory sync began after each of its callers",
		"replication/filestore/disk.go", "d.syncedRequestCount = requestCount", "d.syncedRequestCount = max(requestCount, d.syncRequestCount.Load())",
		"replication/filestore", "CallersDuringADirectorySync",
	},
}
