package mutants_test

func init() { mutants = append(mutants, dataLossMutants...) }

var dataLossMutants = []mutant{
	{
		"answers from new disks do not end a log",
		"replication/wal/declarations.go", "disk.ID != 0 && disk.ID != member.DiskId", "false",
		"replication/wal", "AnswersFromThreeNewDisks",
	},
	{
		"answers from new disks do not end a log whose segments name no disk",
		"replication/wal/declarations.go", "disk.CreationRevision >= r.stateRevision", "false",
		"replication/wal", "AnswersFromThreeNewDisks",
	},
	{
		"the revision of an undecided tail dates no disk",
		"replication/wal/declarations.go", " || r.state.UndecidedTail != nil", "",
		"replication/wal", "UndecidedTailHidesNoReplacedDisk",
	},
	{
		"a declaration that accepts no loss drops no record",
		"replication/wal/declarations.go", "case server.DataLossAccepted:", "case server.IsGone():",
		"replication/wal", "SpareThatIsListedAsAHolder",
	},
	{
		"a declaration that accepts no loss drops no file",
		"coordinator/planning/recovery.go", "!server.DataLossAccepted", "!server.IsGone()",
		"coordinator", "DeclarationsWithoutTheFlag",
	},
	{
		"an accepted loss covers no disk that is attached later",
		"replication/wal/declarations.go", "server.GetDiskIncarnation() <= maxAcceptedIncarnation", "true",
		"coordinator", "DisksThatAreReplacedLater",
	},
	{
		"a late attempt to accept a loss drops nothing",
		"coordinator/data_loss.go", "err == nil && !isFinal && stored.losesData", "_ = isFinal; err == nil && stored.losesData",
		"coordinator", "LateAcceptanceOfALoss",
	},
	{
		"an announced move matches only its own epoch",
		"server/prepare.go", "announced.Epoch == route.Epoch", "true",
		"server", "AnnouncedManifestBelongs",
	},
	{
		"a recovery replaces the move id",
		"coordinator/takeover.go", "region.Route.MoveId = moveID", "_ = moveID",
		"server", "IgnoresTheManifestOfAnEarlierMove",
	},
	{
		"a standby has every update that its owner takes for acknowledged",
		"storage/region/standby.go", "update.AcknowledgedNumber > s.updateNumber", "false",
		"storage/region", "LateUpdateRecreated",
	},
	{
		"a second rack outranks a full or slow server",
		"replication/placement/placement.go", "len(s.members) == ReplicaCount-1 && isSameRack(s.members[0], server)", "false",
		"replication/filestore", "FileGoesToTheSecondRack",
	},
	{
		"no data is stored in one rack while another is live",
		"replication/placement/placement.go", "result.IsComplete() && r.IsConfinedToOneRack(result.ServerIDs)", "false",
		"replication/filestore", "NoFileIsConfinedToOneRack",
	},
	{
		"a rack with only failed disks is not awaited",
		"replication/placement/placement.go", "!other.HasFailedDisk &&", "",
		"server", "SecondRackWithOnlyFailedDisks",
	},
	{
		"a full journal disk is not a failed one",
		"server/disk_space.go", `s.getDiskFailure() != "", s.journalProbe.IsFull()`, `s.getDiskImpairment() != "", false`,
		"server", "FullJournalsRefuseWrites",
	},
	{
		"an unreachable rack is not awaited",
		"replication/placement/placement.go", "!other.IsUnreachable &&", "",
		"server", "UnreachableSecondRack",
	},
	{
		"writes need space in two racks",
		"server/disk_space.go", "if best.IsConfinedToOneRack {", "if false {",
		"server", "OnlyOneOfTwoRacksHasSpace",
	},
	{
		"a suspicion does not confine a log to one rack",
		"replication/wal/open_segments.go", "best.IsConfinedToOneRack &&", "false &&",
		"replication/wal", "LogKeepsTheSecondRack",
	},
	{
		"a journal file that is read through the cache is written again",
		"replication/logstore/files.go", "return buffer, s.rewriteFile(file, buffer)", "return buffer, nil",
		"replication/logstore", "DurableWithoutDirectIO",
	},
	{
		"a read skips the lease check only after its own wait for a grant",
		"server/routing.go", "from.validatedOwner == o.owner && !lessee.HasEnded()", "!lessee.HasEnded()",
		"server", "EachReadNeedsALeaseAfterItsArrival",
	},
	{
		"the ids of a lost request block are refused",
		"storage/region/open.go", "r.requestIDs.RaiseFloor(listed.reference.NewestRequestTime)", "",
		"storage/region", "RequestIDsOfALostBlock",
	},
	{
		"a recovery assigns regions only to owners that reply",
		"coordinator/reassignment.go", "r.probes.hasReplied(region.Route.Incarnation)", "true",
		"server", "NoRegionToAnUnreachableSuccessor",
	},
	{
		"a region that does not open impairs its owner",
		"coordinator/health_monitor.go", "h.openFailures.describeFailure(ctx, sample)", `""`,
		"server", "OwnerThatCannotOpenIt",
	},
	{
		"a tail is decided while a region of its log awaits files",
		"coordinator/leader.go", "c.isExpired(id) && progress.isLogRecovered", "false",
		"server", "TailIsDecidedWhileAnotherRegion",
	},
	{
		"a suspected segment is dropped only after a commit that keeps it",
		"replication/wal/registrar.go", "if !hasJustCommitted {", "if false {",
		"replication/wal", "LagAtTheStartOfACoordinatorOutage",
	},
	{
		"no segment is dropped without coordinator contact",
		"replication/wal/registrar.go", "!w.lacksCoordinatorContact() ||", "true ||",
		"replication/wal", "WithoutCoordinatorContactDropsNoSegment",
	},
	{
		"a batch in flight to a process is not sent to it again",
		"replication/wal/batch.go", "return a.states[index]", "return a.states[index] & replicaSynced",
		"replication/wal", "BatchToEachProcessOnce",
	},
	{
		"a stopped process is revoked only if the coordinators have a quorum",
		"cluster/lease/supervisor.go", "if hasQuorum &&", "if (hasQuorum || true) &&",
		"cluster/lease", "StoppedProcessKeepsItsLease",
	},
	{
		"a grant fences an unreachable server without regions",
		"coordinator/fence.go", "time.Since(startTime) >= unreachableTimeout", "time.Since(startTime) < 0",
		"server", "WithoutRegionsBlocksNoGrant",
	},
	{
		"a merge skips an unreadable file only if all its keys are deleted",
		"storage/merge/open.go", "return isCovered && (", "return isCovered || (",
		"server", "UnreadableFileOnlyIfItsWholeRange",
	},
	{
		"an emptied journal makes another disk",
		"server/disk_identity.go", "stored.ID != 0 && len(journalNames) > 0", "stored.ID != 0 && len(journalNames) >= 0",
		"coordinator", "EmptiedJournalIsNoCopy",
	},
	{
		"each start leaves a journal file",
		"server/incarnation.go", "s.segments.ProbeDisk(ctx)", "ctx.Err()",
		"coordinator", "NeverStoredARecord",
	},
	{
		"declarations are assessed one at a time",
		"coordinator/leader.go", "serverStateLock: semaphore.NewWeighted(1)", "serverStateLock: semaphore.NewWeighted(9)",
		"coordinator", "ConcurrentDeclarations",
	},
	{
		"an accepted loss removes files whose owner is fenced",
		"coordinator/missing_data.go", "if len(missing) == 0 {", "if server, _ := a.tracker.getLiveServer(region.Route.Incarnation); server == nil || len(missing) == 0 {",
		"coordinator", "RegionWhoseLogIsAwaited",
	},
	{
		"a copy of another size is damaged",
		"replication/filestore/service.go", "s.checkCopySize(getFileID(file), file.SizeBytes)", "",
		"replication/filestore", "TruncatedCopyIsRepaired",
	},
	{
		"a copy is read without the right to write",
		"replication/filestore/disk.go", "return d.fs.OpenReadOnlyFile(", "return d.fs.OpenFile(",
		"replication/filestore", "CopyOnAReadOnly",
	},
	{
		"compactions fit a disk that was filled without a reserve",
		"replication/filestore/space.go", "m.maxFreeBytes.Load()/2+1", "reserveBytes",
		"replication/filestore", "FilledWithoutAReserve",
	},
	{
		"a removal is durable before its truncation",
		"base/vfs/os.go", "err = syncDirectory(filepath.Dir(path))", "",
		"base/vfs", "TruncatedOnlyAfter",
	},
	{
		"an address belongs to one live server",
		"server/incarnation.go", "if other == nil {", "if other == nil || err == nil {",
		"server", "AdvertisedAddressBelongs",
	},
	{
		"an open file learns every list of replicas",
		"storage/region/sources.go", "e.config.Files.OpenFile(reference.File).Close()", "if !slices.Equal(openFiles[index].reference.File.ReplicaServerIds, reference.File.ReplicaServerIds) { e.config.Files.OpenFile(reference.File).Close() }",
		"storage/region", "ReturnToItsFirstReplicas",
	},
	{
		"a removal waits for uncommitted copies",
		"coordinator/drain.go", "err != nil || isHolding", "err != nil || isHolding && false",
		"server", "CopyThatMayStillBeCommitted",
	},
}
