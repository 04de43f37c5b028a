package mutants_test

func init() { mutants = append(mutants, takeoverMutants...) }

var takeoverMutants = []mutant{
	{
		"takeover: the coordinators confirm the expiry first",
		"coordinator/takeover.go", "!waitForClose(ctx, confirmed)", "false",
		"server", "FencedOwnerWithACoordinatorLease",
	},
	{
		"takeover: the routes commit against the sealed revision of the log",
		"cluster/metastore/activation.go", "finalLog.Conditions...", "finalLog.Conditions[:0]...",
		"server", "YieldsToALaterStateOfTheLog",
	},
	{
		"takeover: the routes commit with the final log",
		"cluster/metastore/activation.go", "finalLog.Puts...", "finalLog.Puts[:0]...",
		"server", "TakeoverIsOneTransaction",
	},
	{
		"takeover: a successor checks the log of one that did not commit",
		"server/prepare.go", "takeover.FinalLog == nil ||", "true ||",
		"server", "WhoseLogEndsElsewhere",
	},
	{
		"takeover: only the stored activation confirms an announced log",
		"server/prepare.go", "p.announcedRoute.MoveId == next.takeover.ActivationMoveId", "true",
		"server", "WhoseLogEndsElsewhere",
	},
	{
		"takeover: a late successor reads no manifest",
		"coordinator/takeover.go", "ActivationMoveId: activationMoveID}", "ActivationMoveId: 0 * activationMoveID}",
		"server", "LateSuccessorOpensItsRegionsWithoutARead",
	},
	{
		"takeover: the checked log must end as announced",
		"replication/wal/reader.go", "&& state.ClosedPosition == assumed.GetClosedPosition()", "",
		"server", "WhoseLogEndsElsewhere",
	},
	{
		"takeover: the announced manifest keeps the inherited logs",
		"server/prepare.go", "append(manifest.Logs, &pb.LogSource", "append(manifest.Logs[:0], &pb.LogSource",
		"server", "SuccessorThatDiesAfterItsFirst|KeepsItsInheritedLogs",
	},
	{
		"takeover: an activation names the epoch",
		"cluster/metastore/activation.go", "|| activation.Entries[index].Epoch != r.Route.Epoch+1", "",
		"cluster/metastore", "UndoesNoMove",
	},
	{
		"takeover: an activation needs live successors",
		"cluster/metastore/activation.go", "range listOwners(regions)", "range listOwners(nil)",
		"cluster/metastore", "RequiresLiveSuccessors",
	},
	{
		"takeover: an activation names only successors that reply",
		"coordinator/takeover.go", "_, regions := r.listRepliedRegions()", "regions := r.plan.NewRegions",
		"server", "NoRegionToAnUnreachableSuccessor",
	},
	{
		"takeover: an activation adds the log of the successor",
		"cluster/metastore/activation.go", "logs[len(logs)-1].Epoch < entry.Epoch", "false",
		"server", "SuccessorThatDiesAfterItsFirst",
	},
	{
		"takeover: a reassignment fails after an activation that it has not seen",
		"cluster/metastore/replacement.go", "} else if len(r.New) > 0 {", "} else if false {",
		"cluster/metastore", "PrecedesAnActivation",
	},
	{
		"takeover: an activation stays until its routes are stored",
		"cluster/metastore/activation.go", "route.Epoch < entry.Epoch", "false",
		"server", "ActivationOutlastsALeader",
	},
	{
		"takeover: a stored route keeps the version of its activation",
		"cluster/metastore/regions.go", "cmp.Or(r.Route.Version, entry.Revision)", "entry.Revision",
		"server", "WithoutACatalogChange",
	},
	{
		"takeover: an activation needs cluster version 4",
		"coordinator/takeover.go", ">= clusterversion.V4", ">= clusterversion.V3",
		"server", "Version3StoresNoActivation",
	},
	{
		"a watch reports only a departure that is newer than the client's catalog",
		"cluster/catalog/polls.go", "WaitForVersion(waitContext, request.LiveVersion)", "WaitForVersion(waitContext, 0)",
		"../client", "WatchOfAStaleServer",
	},
	{
		"takeover: an activation of many regions waits longer for a successor",
		"coordinator/takeover.go", "= 100 * time.Microsecond", "= 0 * time.Microsecond",
		"server", "WaitsForALateSuccessor",
	},
	{
		"takeover: an activation does not wait for a fenced successor",
		"coordinator/owner_probes.go", "syncutil.LinkContexts(ctx, unfenced)", "syncutil.LinkContexts(ctx, context.WithoutCancel(unfenced))",
		"server", "DoesNotWaitForAFencedSuccessor",
	},
	{
		"takeover: the seals do not wait for the log's writer",
		"replication/wal/tail.go", " && server.Incarnation != r.incarnation", "",
		"replication/wal", "DoesNotWaitForTheSilentWriter",
	},
	{
		"takeover: regions with an undecided tail open concurrently",
		"server/prepare.go", " && prepared.opened.GetUndecidedLog() == 0", "",
		"coordinator", "RegionsWithAnUndecidedTailOpenConcurrently",
	},
	{
		"takeover: only a sealed log is read from memory",
		"replication/logstore/read.go", "reader.acceptsRecent = s.sealed[incarnation]", "reader.acceptsRecent = true",
		"replication/logstore", "OnlyASealedLogIsReadFromRecentBytes",
	},
	{
		"takeover: a successor announces a longer timeout",
		"cluster/lease/timing.go", "if t.takeoverTime > 0 {", "if false {",
		"cluster/lease", "LongerTimeoutOnlyDuringItsTakeover",
	},
	{
		"takeover: that timeout does not slow the heartbeats",
		"cluster/lease/replica_link.go", "min(request.timeout, agent.timeout.duration, l.grantedTimeout)", "min(request.timeout, l.grantedTimeout)",
		"cluster/lease", "LongerTimeoutOnlyDuringItsTakeover",
	},
	{
		"takeover: a log state from the mirror is offered only if the fence has not replaced it",
		"replication/wal/recovery.go", "getEntry().GetRevision() != state.revision", "false",
		"replication/wal", "OffersNoStateThatTheMirrorHasReplaced",
	},
	{
		"takeover: a log state from the mirror is stored only at its revision",
		"replication/wal/state.go", "append(conditions, metastore.RequireRevision(key, state.revision))", "conditions",
		"replication/wal", "YieldsToALateCommitOfTheWriter",
	},
}
