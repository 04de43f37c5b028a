package mutants_test

func init() { mutants = append(mutants, placementMutants...) }

var placementMutants = []mutant{
	{
		"a recovery without an eligible server avoids a failed disk",
		"coordinator/planning/recovery.go", "(*Candidate).GetHasFailedDisk, ", "",
		"coordinator/planning", "PrefersADrainingServerToOneWithAFailedDisk",
	},
	{
		"a recovery without an eligible server avoids an impaired one",
		"coordinator/planning/recovery.go", "return c.IsImpaired", "return false",
		"coordinator/planning", "PrefersADrainingServerToAnImpairedOne",
	},
	{
		"a copy that shares a rack is replaced",
		"replication/placement/placement.go", "addPenalty(isSameRack(member, server), penaltySharedRack)",
		"addPenalty(isSameRack(member, server) && !hasCopy, penaltySharedRack)",
		"coordinator", "CopiesReturnToDistinctRacks",
	},
	{
		"a log leaves an active segment for one in more racks",
		"replication/wal/open_segments.go", "spare.rackCount > o.active.rackCount ||", "",
		"replication/wal", "OpenSegmentsSpanTheRacks",
	},
	{
		"some open segment excludes each other rack",
		"replication/wal/open_segments.go", "|| !addLoss(rack, minSpareRackCount)", "|| true",
		"replication/wal", "OpenSegmentsSpanTheRacks",
	},
	{
		"a closed segment that shares a rack is repaired",
		"replication/wal/copies.go", "return !c.isRepair &&", "return",
		"replication/wal", "WithinOneRackSurvive",
	},
	{
		"the status counts only the copies that their servers confirm",
		"coordinator/status_replication.go", "return survey.defects[serverID][id] != 0", "return false",
		"coordinator", "HealthyStatusImpliesThreeCopies",
	},
	{
		"a repair needs no copy on a full disk",
		"replication/filestore/repairer.go", "|| lacksCopy && isFull(", "|| false && lacksCopy && isFull(",
		"replication/filestore", "FullRack",
	},
	{
		"a moved region opens with the manifest of the attempt that committed",
		"server/prepare.go", "announced.MoveId == route.MoveId", "true",
		"server", "DiscardsTheManifestOfAFailedMove",
	},
	{
		"the announcement of a move precedes its route",
		"server/prepare.go", "listed.GetEpoch() < route.Epoch", "true",
		"server", "IgnoresTheAnnouncementOfACompletedMove",
	},
	{
		"a slow server has the load of its peers during its probation",
		"coordinator/speed_probation.go", "peerCoreCount = rounds[0].peers.coreCount", "",
		"coordinator", "ServerThatIsSlowOnlyUnderLoadStaysEvicted",
	},
	{
		"recovery reads no record that only fenced servers hold",
		"replication/wal/tail.go", "return !r.isLivePeer(serverID) }))", "return false }))",
		"replication/wal", "OnlyTheFencedWriterHolds",
	},
	{
		"only one slow server keeps its copy of a file",
		"replication/placement/placement.go", "slices.ContainsFunc(s.members, (*pb.Server).IsDemoted)", "false",
		"coordinator", "TwoSlowHolders",
	},
	{
		"a slow server keeps its copies",
		"replication/placement/placement.go", "(!hasCopy || s.request.IsNewFile)", "(!hasCopy || !isLog)",
		"coordinator", "SlowServerNeitherLosesNorReceivesCopies",
	},
	{
		"a slow server is not sent the files that it missed",
		"replication/filestore/repairer.go", "(r.store.isSlowPeer(serverID) || ", "(",
		"coordinator", "SlowServerNeitherLosesNorReceivesCopies",
	},
	{
		"a server that was silent shows its speed before its regions return",
		"coordinator/failback.go", " || b.loads.isUnproven.Get(target.ProcessId)", "",
		"coordinator", "ServerThatWasSilentShowsItsSpeed",
	},
	{
		"a slow server that was silent is evicted once it has regions",
		"coordinator/speed_monitor.go", " && !m.hasRegions(server) {", " {",
		"coordinator", "SlowServerThatWasSilentIsEvicted",
	},
	{
		"a slow server is fenced if its regions have better owners",
		"coordinator/eviction.go", "return planner.Candidates[region.Route.ServerId].IsEligible", "return planner.Candidates[region.Route.ServerId] == nil",
		"coordinator", "EvictedServerGetsItsRegionsBack",
	},
	{
		"a slow server is not fenced without a better owner",
		"coordinator/eviction.go", "return planner.Candidates[region.Route.ServerId].IsEligible", "return true",
		"coordinator", "NotFencedWhileEveryOtherServerIsDrained",
	},
	{
		"a leader needs connections from a majority",
		"cluster/metastore/etcd/links.go", "min(answerCount, 1+len(m.listProbingSlots()))", "answerCount",
		"cluster/metastore/etcd", "LeaderThatRefusesConnectionsHandsOver",
	},
	{
		"the parts of a split know the request ids of the whole",
		"storage/region/open.go", "r.requestIDs = parent.requestIDs.Clone()", "",
		"server", "RequestIDAppliesOnceThroughEveryTransition",
	},
	{
		"half of a slow response starts a comparison",
		"coordinator/speed_monitor.go", "if metric == slowResponses { // A probe", "if false { // A probe",
		"coordinator", "HalfOfASlowResponseStartsAComparison",
	},
}
