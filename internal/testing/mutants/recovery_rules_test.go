package mutants_test

func init() { mutants = append(mutants, recoveryMutants...) }

var recoveryMutants = []mutant{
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
		"an unverified last entry of the sole copy needs an accepted loss",
		"replication/wal/tail.go", "UnverifiedEndPosition > verifiedEnd", "UnverifiedEndPosition > verifiedEnd && false",
		"replication/wal", "DamagedLastEntry",
	},
	{
		"an unverified last entry of both remaining copies needs an accepted loss",
		"replication/wal/tail.go", "UnverifiedEndPosition > verifiedEnd", "UnverifiedEndPosition > verifiedEnd && len(originalIDs) == 1",
		"replication/wal", "DamagedOnTwoDisks",
	},
	{
		"a damaged copy that is shorter than another is not intact",
		"replication/wal/tail.go", "UnverifiedEndPosition > verifiedEnd", "UnverifiedEndPosition > max(gap, verifiedEnd)",
		"replication/wal", "TruncatedJournals",
	},
	{
		"a journal file that ends with an entry is damaged",
		"replication/logstore/unverified.go", "int64(len(data)) + maxTruncatedBytes", "int64(len(data))",
		"replication/wal", "TruncatedJournals",
	},
	{
		"no partial copy passes the unverified end of a truncated journal",
		"replication/logstore/unverified.go", "maxTruncatedBytes = 1 << 40", "maxTruncatedBytes = markerBytes",
		"replication/wal", "PartialCopyHidesNoTruncatedJournal",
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
		"a record after a damaged entry header is an unverified end",
		"replication/logstore/unverified.go", "range damage.orphans {", "range damage.orphans[:0] {",
		"replication/logstore", "DamagedHeaderHidesNoLastEntry",
	},
	{
		"the file of an unverified end stays until the damage record is synced",
		"replication/logstore/maintenance.go", "liveBytes[file] += damageItemBytes", "liveBytes[file] += 0",
		"replication/logstore", "UnverifiedEndOutlastsItsFile",
	},
	{
		"a tail in one rack is incomplete beside a silent second rack",
		"replication/wal/tail.go", "r.newRing().IsConfinedToOneRack(holders)", "len(r.listFailedDisks()) > 0 && r.newRing().IsConfinedToOneRack(holders)",
		"replication/wal", "SilentSecondRack",
	},
	{
		"a plain declaration records no loss",
		"replication/wal/tail.go", " && r.declared.isLost[member.ServerId]", "",
		"replication/wal", "PlainDeclarationRecordsNoLoss",
	},
	{
		"a region is assigned only if a replaced disk confirms its files",
		"coordinator/reassignment.go", "isUnconfirmed[regionID] = true", "isUnconfirmed[regionID] = false",
		"coordinator", "FilesAwaitTheirDisks",
	},
	{
		"a region without files awaits the disks of the other regions",
		"coordinator/reassignment.go", "len(emptyRegionIDs) > 0", "false",
		"coordinator", "RegionWithoutFilesAwaits",
	},
	{
		"damage that names no log is an unverified end of each open one",
		"replication/logstore/unverified.go", "if unattributedBytes > 0 {", "if false {",
		"replication/wal", "ZeroedLastEntry",
	},
	{
		"the size of damage that names no log bounds no unverified end",
		"replication/logstore/unverified.go", "start.position+maxTruncatedBytes", "start.position+uint64(unattributedBytes)",
		"replication/logstore", "DamageRecordLowersNoUnverifiedEnd",
	},
	{
		"a damage record whose header names an open log concerns every log",
		"replication/logstore/unverified.go", "orphan.salt == computeSalt(probeIncarnation, 0)", "false",
		"replication/logstore", "DamageRecordLowersNoUnverifiedEnd",
	},
	{
		"a record at the start of an open segment is an unverified end",
		"replication/logstore/unverified.go", "logPosition{replica.Incarnation, replica.ClosedPosition}", "logPosition{replica.Incarnation, replica.ClosedPosition + 1}",
		"replication/logstore", "DamagedHeaderHidesNoLastEntry",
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
		"only an entry that continues a log confines its damage",
		"replication/logstore/unverified.go", "slices.Contains(expectedStarts, logPosition{damaged.incarnation, damaged.span.End})", "true",
		"replication/logstore", "DamagedDamageRecord",
	},
	{
		"only an entry that ends at the next marker confines its damage",
		"replication/logstore/unverified.go", "markerPattern) == int(found.declaredEnd-found.span.Start)", "markerPattern) >= 0",
		"replication/logstore", "DamageWithinAnEntry",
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
		"replication/wal", "GapInTheOnlyOriginalCopy",
	},
	{
		"a tail with one live copy is copied",
		"replication/wal/tail.go", "r.countLiveMachines(holders) < placement.ReplicaCount-1", "len(holders) == 0",
		"replication/wal", "LongTailWithOneLiveCopy",
	},
	{
		"a log that was sealed before its fence becomes final only after it",
		"replication/wal/recovery.go", "metastore.RequireFenced(incarnation))", ")",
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
