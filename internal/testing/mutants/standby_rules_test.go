package mutants_test

func init() { mutants = append(mutants, standbyMutants...) }

var standbyMutants = []mutant{
	{
		"a standby far behind the others of its owner is not promoted",
		"storage/region/standbys.go", "lagBytes > limitBytes &&", "false &&",
		"storage/region", "StandbyFarBehindTheOthers",
	},
	{
		"a usable standby stays when another server becomes the successor",
		"server/standby_feeds.go", "case isUsable:", "case false:",
		"coordinator", "StandbysStayUntilTheirRegionsAreFlushed",
	},
	{
		"a recovery selects the reported standby",
		"coordinator/planning/recovery.go", "p.Candidates[region.StandbyServerID]", "p.Candidates[0]",
		"coordinator", "ChangeOfHoldersLeavesEveryRegionAStandby",
	},
	{
		"a region without a healthy holder has a standby on another server",
		"server/standby_feeds.go", "len(holders) == 0 && hasLiveHolder", "false && hasLiveHolder",
		"coordinator", "RegionWithTwoSlowHoldersHasAStandbyOnAnotherServer",
	},
	{
		"the flush for a standby awaits a restart only after a single failure",
		"server/standby_feeds.go", " || f.isFlushUrgent(servers) ||", " ||",
		"coordinator", "SecondFailureRebuildsStandbysWithoutAwaitingARestart",
	},
	{
		"a standby that an eviction has ended is replaced at once",
		"server/standby_feeds.go", "= 100 * time.Millisecond, 2", "= feedFlushDelay, 1",
		"coordinator", "RackFailureSoonAfterAnEvictionFindsEveryStandby",
	},
	{
		"a successor is connected to the servers of its owner's log",
		"server/standbys.go", "ConnectToServers(request.LogServerIds)", "ConnectToServers(nil)",
		"coordinator", "PromotionTakesOneRoundTrip",
	},
	{
		"a short read of a log soon asks the next holder",
		"replication/wal/reader.go", "time.After(delay)", "time.After(max(delay, hedgeDelay))",
		"replication/wal", "ShortReadSoonLeavesALateHolder",
	},
	{
		"an eviction awaits the standbys of regions without a healthy holder",
		"coordinator/eviction.go", "time.Since(startTime) >= standbyTimeout", "time.Since(startTime) >= 0",
		"coordinator", "EvictionOfTheLastHealthyHolderWaitsForTheStandbys",
	},
	{
		"a recovery awaits restarts only if most servers have restarted",
		"coordinator/reassignment.go", "2*runningCount <= len(candidates)", "runningCount >= 0",
		"coordinator", "ReturnOfARackDelaysNoRecovery",
	},
	{
		"a needless fence starts a hold-down",
		"cluster/lease/timing.go", "if t.holdDownTime > 0 {", "if false {",
		"cluster/lease", "HoldDownFollowsOnlyANeedlessFence",
	},
	{
		"no other fence starts a hold-down",
		"cluster/lease/timing.go", "silence >= t.grantedTimeout && silence < maxStallDuration", "true",
		"cluster/lease", "HoldDownFollowsOnlyANeedlessFence",
	},
	{
		"a clean stop respects the limit of a successor",
		"server/handover.go", "ownedCounts[targetID] >= limit", "limit < 0",
		"coordinator", "CleanStopRespectsTheLimitOfASuccessor",
	},
	{
		"a remote read of a file asks the next holder when one is late",
		"replication/filestore/reader.go", "len(serverIDs) == 1 {", "true {",
		"replication/filestore", "RemoteReadDoesNotWaitForLateHolders",
	},
	{
		"a read of a log fails at the fence of its sole holder",
		"replication/wal/reader.go", " || len(serverIDs) == 1)", ")",
		"replication/wal", "ReadFromASoleHolderFailsAtItsFence",
	},
}
