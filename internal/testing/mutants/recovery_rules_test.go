package mutants_test

func init() { mutants = append(mutants, recoveryMutants...) }

var recoveryMutants = []mutant{
	{
		"a copy to a replica is no answer to its seal",
		"replication/wal/copies.go", "return c.inventories[serverID].isReported", "return c.inventories[serverID].ProcessID != 0",
		"replication/wal", "CopyToAReplicaIsNoAnswer",
	},
	{
		"a stale catalog refuses no load of routes",
		"cluster/catalog/service.go", "if !isReady(table) || s.checkReadRight(ctx, table) != nil {", "if !isReady(table) {",
		"cluster/catalog", "DoesNotRefuseAGrantedRight",
	},
	{
		"only records that have had three copies are closed without a copy",
		"replication/wal/tail.go", "end := min(r.findReplicatedPosition(), rest.End);", "end := rest.End;",
		"replication/wal", "LongTailWithTwoCopiesOfItsEnd",
	},
	{
		"a sole original disk needs an accepted loss",
		"replication/wal/tail.go", "len(originalIDs) < 2 ||", "",
		"replication/wal", "SoleOriginalDisk",
	},
	{
		"an unverified last entry of both remaining copies needs an accepted loss",
		"replication/wal/tail.go", "inventory.UnverifiedEndPosition == 0", "true",
		"replication/wal", "DamagedOnTwoDisks",
	},
	{
		"a journal file without end marks is unverified",
		"replication/logstore/unverified.go", "uint16(file.marker) == endMarkTag && countDamagedBytes(data, entries) == 0", "uint16(file.marker) != endMarkTag || countDamagedBytes(data, entries) == 0",
		"replication/wal", "TruncatedJournals",
	},
	{
		"a journal file that ends with an entry is damaged",
		"replication/logstore/unverified.go", "int64(len(data)) + maxTruncatedBytes", "int64(len(data))",
		"replication/wal", "TruncatedJournals",
	},
	{
		"the processes of other servers keep no unverified end",
		"replication/wal/state.go", "server.Name != serverName", "false",
		"replication/wal", "NoLaterSegmentWithoutDiskIDs",
	},
	{
		"a member without a disk id keeps the unverified end of its server",
		"replication/wal/state.go", "member.DiskId == 0 || member.DiskId == diskID", "member.DiskId == diskID",
		"replication/wal", "NoLaterSegmentWithoutDiskIDs",
	},
	{
		"the file of an unverified end stays until the damage record is synced",
		"replication/logstore/maintenance.go", "liveBytes[file] += damageItemBytes", "liveBytes[file] += 0",
		"replication/logstore", "UnverifiedEndOutlastsItsFile",
	},
	{
		"a tail in one rack is incomplete beside a silent second rack",
		"replication/wal/tail.go", "r.newRing().IsConfinedToOneRack(holders)", "len(r.listFailedDisks()) > 0 && r.newRing().IsConfinedToOneRack(holders)",
		"replication/wal", "UndecidedUntilTheSilentRackIsDown",
	},
	{
		"a plain declaration records no loss",
		"replication/wal/tail.go", " && r.declared.isLost[member.ServerId]", "",
		"replication/wal", "PlainDeclarationRecordsNoLoss",
	},
	{
		"damage is an unverified end of each open log",
		"replication/logstore/unverified.go", "if hasNewDamage {", "if hasNewDamage && false {",
		"replication/wal", "ZeroedLastEntry",
	},
	{
		"attributed damage concerns no later process",
		"replication/logstore/unverified.go", "!slices.Contains(stored, item)", "true",
		"replication/logstore", "OnlyTheSegmentsOfEarlierProcesses",
	},
	{
		"further damage of an attributed file is attributed again",
		"replication/logstore/unverified.go", "crc32.ChecksumIEEE(data)", "crc32.ChecksumIEEE(nil)",
		"replication/logstore", "OnlyTheSegmentsOfEarlierProcesses",
	},
	{
		"a stored unverified end outlasts a restart",
		"replication/logstore/unverified.go", "max(end.value, item.value)", "max(end.value, 0)",
		"replication/logstore", "UnverifiedEndOutlastsItsFile",
	},
	{
		"a file without its marker is unwritten only if it begins with a former entry",
		"replication/logstore/unverified.go", "len(entries) == 0 && isUnwritten(data)", "len(entries) == 0",
		"replication/logstore", "RecycledFileIsUndamaged",
	},
	{
		"only the process of a planned owner answers its probe",
		"coordinator/owner_probes.go", "identity.ProcessId == owner.GetProcessId()", "(identity != nil || owner != nil)",
		"coordinator", "NoRegionIsAssignedToThePredecessor",
	},
	{
		"a gap below verified records needs an accepted loss",
		"replication/wal/tail.go", "return span.Start > gap", "return span.Start > gap && false",
		"replication/wal", "GapInBothOriginalCopies",
	},
	{
		"a tail with one live copy is copied",
		"replication/wal/tail.go", "r.countLiveMachines(holders) < placement.ReplicaCount-1", "len(holders) == 0",
		"replication/wal", "LongTailWithOneLiveCopy",
	},
	{
		"a log that was sealed before its fence becomes final only after it",
		"replication/wal/recovery.go", "swapState(ctx, incarnation, state, isFenced)", "swapState(ctx, incarnation, state)",
		"replication/wal", "StoresNothingForALiveIncarnation",
	},
	{
		"a server whose removal was canceled is not deleted",
		"cluster/metastore/servers.go", "revision > unusedRevision", "server.State != pb.Server_STATE_REMOVING",
		"cluster/metastore", "RemovalWasCanceled",
	},
	{
		"an administrative request whose records have expired is refused",
		"coordinator/request_records.go", "*request.StartRevision < horizon.Revision", "false",
		"coordinator", "AttemptThatOutlastsItsRecords",
	},
}
