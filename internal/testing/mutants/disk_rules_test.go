package mutants_test

func init() { mutants = append(mutants, diskMutants...) }

var diskMutants = []mutant{
	{
		"RWF_DSYNC is used only on known file systems",
		"base/vfs/appender_linux.go", "unix.BTRFS_SUPER_MAGIC}", "fileSystemType}",
		"base/vfs", "DirectSyncNeeds|SyncsExplicitly",
	},
	{
		"RWF_DSYNC is used only if the kernel reads the flags",
		"base/vfs/appender_linux.go", "errno != unix.EOPNOTSUPP", "false",
		"base/vfs", "DirectSyncNeeds",
	},
	{
		"a chunk stays above its floor",
		"replication/filestore/space.go", "floorBytes > 0 &&", "false &&",
		"replication/filestore", "EachPurposeStops",
	},
	{
		"a compaction output of one chunk has a floor",
		"replication/filestore/space.go", "singleChunkFloorFactor*byteCount", "0",
		"replication/filestore", "SingleChunkCompactions",
	},
	{
		"only an unfinished file is aborted",
		"replication/filestore/writer.go", "!w.isFinished &&", "",
		"replication/filestore", "FinishedFileSurvives|GracePeriodGrows",
	},
	{
		"full disks accept deletions",
		"storage/region/back_pressure.go", "(slices.ContainsFunc(mutation.Operations, addsCell)", "(!slices.ContainsFunc(mutation.Operations[:0], addsCell)",
		"server", "FullDisksRefuse/every",
	},
	{
		"only a server whose removal is proven deletes its files",
		"server/removal.go", "return isRemoved ||", "return !isRemoved ||",
		"server", "RecordHasVanished",
	},
}
