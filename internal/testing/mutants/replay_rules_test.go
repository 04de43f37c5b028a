package mutants_test

func init() { mutants = append(mutants, replayMutants...) }

var replayMutants = []mutant{
	{
		"replay: a group evicts the regions that exceed the capacity",
		"replication/wal/replay_group.go", "keptCount > 1 && g.GetBufferedBytes() > g.capacityBytes", "false",
		"replication/wal", "ReplayGroupsKeepToTheirCapacity",
	},
	{
		"replay: a region fetches the segments that its group has not read",
		"replication/wal/group_member.go", "!m.group.isRead[segmentKey{incarnation, getSpan(segment)}]", "false",
		"replication/wal", "ReplayGroupsKeepToTheirCapacity",
	},
	{
		"replay: records that were taken are fetched again",
		"replication/wal/group_member.go", "if part.records == nil {", "if false {",
		"replication/wal", "WaitingReplaysShareOneRead",
	},
	{
		"replay: a replay waits while the write buffers are full",
		"storage/region/replay_admission.go", "for !e.hasReplayMemory() {", "for false {",
		"storage/region", "ReplaysWaitForMemory",
	},
	{
		"replay: no replay waits for the memory of undecided regions",
		"storage/region/replay_admission.go", "r.GetUndecidedLog() != 0", "false",
		"storage/region", "UndecidedRegionsDoNotBlock",
	},
	{
		"opening: regions share equal request ids",
		"storage/region/open.go", "r.sources.Load().files, &e.requestSets)", "r.sources.Load().files, nil)",
		"storage/region", "PartsOfASplitShare",
	},
	{
		"opening: ids with other results are not shared",
		"storage/dedup/set_pool.go", "fields[3] = maphash.Bytes(seed, entry.result)", "fields[3] = 1",
		"storage/dedup", "TablesShareTheBuckets",
	},
	{
		"opening: a read of manifests beyond one reply is divided",
		"cluster/metastore/remote.go", "isRead && rpc.IsOversizedPayload(err)", "false",
		"cluster/metastore", "BeyondOneReply",
	},
	{
		"opening: a manifest stays within a transaction",
		"storage/region/back_pressure.go", "sizeBytes > MaxManifestBytes {", "sizeBytes > MaxManifestBytes && false {",
		"storage/region", "LargeManifestIsCompacted",
	},
	{
		"opening: a pause leaves out no compaction that a limit needs",
		"storage/region/scheduler.go", " && !r.ignoresPause(set.manifest)", "",
		"storage/region", "PauseDoesNotKeep",
	},
	{
		"replay: writes are refused at the size that a restart can replay",
		"storage/region/engine.go", "e.memory.maxMemtableBytes = config.MaxMemtableBytes", "",
		"storage/region", "UnflushedWritesKeep",
	},
	{
		"recovery: the copy of a silent owner stays listed",
		"replication/wal/tail.go", "r.addSilentReplicas(r.listHolders(r.listKnownServers(), tail))", "nil",
		"replication/wal", "UnverifiedCopies",
	},
	{
		"recovery: a repair reads the copies for which it drops another",
		"replication/wal/repair.go", "copies.verifySurplusCopies(ctx, segment)", "error(nil)",
		"replication/wal", "UnverifiedCopies",
	},
}
