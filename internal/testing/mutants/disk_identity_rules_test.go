package mutants_test

func init() { mutants = append(mutants, diskIdentityMutants...) }

var diskIdentityMutants = []mutant{
	{
		"a late mount stops the server",
		"server/directory_change.go", "if watch.hasChanged() {\n\t\t\t\tcauses", "if false {\n\t\t\t\tcauses",
		"coordinator", "LateMount",
	},
	{
		"a directory that is mounted during the wait for the coordinators is not claimed",
		"server/start.go", "if err := checkDirectories(s.directoryWatches); err != nil {", "if err := checkDirectories(s.directoryWatches); false {",
		"coordinator", "MountDuringTheStart",
	},
	{
		"no file becomes durable after a late mount",
		"server/directory_change.go", "cmp.Or(w.FS.SyncDirectory(path), checkDirectories(w.watches))", "cmp.Or(w.FS.SyncDirectory(path))",
		"coordinator", "BelowALateMount",
	},
	{
		"a late mount of a copy is another disk",
		"server/directory_change.go", "stored == nil || stored.ID != claimedID", "stored == nil || true",
		"coordinator", "LateMount",
	},
	{
		"a hidden mount is missing",
		"server/directory_mount.go", " && !isHiddenMount(mount, mounts)", "",
		"coordinator", "MountThatALaterOneHides",
	},
	{
		"a copy below a mount is another disk",
		"server/disk_identity.go", "return stored != nil && stored.ID == acceptedID &&", "return false && stored.ID == acceptedID &&",
		"coordinator", "CopyBelowAMount",
	},
	{
		"a stopping server hands no region to a provisional one",
		"server/standby_feeds.go", " || server.IsProvisional()", "",
		"coordinator", "CleanStopHandsNoRegionToAnUnmounted",
	},
	{
		"repair replaces a provisional server",
		"replication/filestore/inventory.go", " server.IsProvisional() ||", "",
		"coordinator", "ServersCanStopBesideAnUnmountedOne",
	},
	{
		"a provisional server owns no region",
		"coordinator/loads.go", " && !server.IsProvisional()", "",
		"coordinator", "NoStartOnOtherDirectories/data=present,journal=missing,changedCount=4",
	},
	{
		"a provisional server receives no copy",
		"replication/placement/placement.go", "server.IsProvisional() && (s.request.IsNewFile || !hasCopy)", "false",
		"coordinator", "NoStartOnOtherDirectories/data=present,journal=missing,changedCount=3",
	},
	{
		"an absent server may return on other disks",
		"coordinator/provisional_disks.go", "!server.IsGone() && !isUnused", "server.Live && !isUnused",
		"coordinator", "ReplacedJournalsOfAllServers",
	},
	{
		"a disk is accepted only if its files have copies",
		"coordinator/provisional_disks.go", "return isUnconfirmed[getFileID(file)] }", "return false }",
		"coordinator", "LastHolderOfAFile",
	},
	{
		"a disk is accepted only if its logs are recovered",
		"replication/wal/holders.go", "!state.isRecovered() || ", "",
		"coordinator", "NoStartOnOtherDirectories/data=present,journal=missing,changedCount=2",
	},
	{
		"a new data disk is a change of disks",
		"cluster/metastore/server_disks.go", " && isSame(server.DataDiskId, disks.DataDiskId)", "",
		"coordinator", "RepeatedAcceptanceOfALoss",
	},
	{
		"all attempts of a declaration cover the same disks",
		"coordinator/data_loss.go", "maxIncarnation = stored.scope.MaxIncarnation", "stored.scope.MaxIncarnation = maxIncarnation",
		"coordinator", "RepeatedAcceptanceOfALoss",
	},
	{
		"sentinels follow a moved journal",
		"server/journal_directory.go", "logstore.CopySentinels(disk, sourceLog, s.config.getLogDirectory())", "nil",
		"server", "SentinelsFollow",
	},
	{
		"each Raft group begins an epoch",
		"cluster/metastore/etcd/gate.go", "err = metastore.NewStore(seed).StartEpoch(epochCtx)", "err = epochCtx.Err()",
		"cluster/metastore/etcd", "GuardNoticesOlderDisks",
	},
	{
		"a forced start accepts the loss of an epoch",
		"cluster/metastore/etcd/forced_seed.go", ", store.RecordForcedStart(ctx)", "",
		"cluster/metastore/etcd", "GuardAcceptsTheLoss",
	},
	{
		"a plain declaration accepts no loss of metadata",
		"cluster/metastore/etcd/forced_seed.go", "err = store.SkipRegionIDs(ctx, uint64(revision))", "err = errors.Join(store.SkipRegionIDs(ctx, uint64(revision)), store.RecordForcedStart(ctx))",
		"cluster/metastore/etcd", "GuardAcceptsNoLoss",
	},
	{
		"the clock orders forced starts",
		"cluster/metastore/etcd/forced_seed.go", "clockRevision > revision+minClockLead", "clockRevision > revision+minRevisionGap+minClockLead",
		"cluster/metastore/etcd", "ForcedRevisionFollows",
	},
	{
		"a start checks the stored position and its epoch",
		"server/metastore_position.go", "s.metastore.GetKV(), stored.Position", "s.metastore.GetKV(), metastore.Position{}",
		"server", "LacksTheirHistory",
	},
	{
		"replaced disks of an earlier release must confirm the files",
		"coordinator/earlier_release_disks.go", "isUnconfirmed[regionID] = true", "isUnconfirmed[regionID] = false",
		"coordinator", "DisksOfAnEarlierRelease",
	},
	{
		"with an earlier release, a region without files awaits the disks of the others",
		"coordinator/earlier_release_disks.go", "len(emptyRegionIDs) > 0", "false",
		"coordinator", "DisksOfAnEarlierRelease",
	},
}
