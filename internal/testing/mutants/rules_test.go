package mutants_test

var mutants = []mutant{
	{
		"a client is authorized before the handler of its call",
		"server/authorization.go", "if isClient { if err", "if false { if err",
		"server", "AuthorizesBeforeItDecodes",
	},
	{
		"a Raft stream fails without acknowledgments",
		"cluster/metastore/etcd/raft_port.go", "transport.TCP{}.Listen(", "func(_ transport.TCP, address string) (net.Listener, error) { return net.Listen(\"tcp\", address) }(transport.TCP{}, ",
		"cluster/metastore/etcd", "RaftConnectionsFallSilent",
	},
	{
		"a grant waits for every server",
		"coordinator/admin_tables.go", "return a.waitForCatalogReplicas(ctx)", "return nil",
		"testing/simulation", "GrantUnderFaults",
	},
	{
		"a read needs a valid lease",
		"server/routing.go", "(lessee.IsValid() || from.validatedOwner == o.owner && !lessee.HasEnded())", "lessee != nil",
		"server", "FormerOwnerAnswersNothing",
	},
	{
		"a write's reply needs a lease that has not ended",
		"server/write.go", "if o.owner.lease.HasEnded() {", "if false {",
		"server", "UnknownOutcomeAfterARevocation",
	},
	{
		"the lessee gives up a margin for clock drift",
		"cluster/lease/timing.go", "*driftMarginPercent/100", "*0",
		"cluster/lease", "LeaseOnASlowClock",
	},
	{
		"sources and read point are current together",
		"storage/region/read_state.go", "if r.sources.Load() != set {", "if false {",
		"storage/region", "ReplacedSources",
	},
	{
		"the log is not truncated after an unflushed close",
		"server/incarnation.go", "if n.ctx.Err() != nil { return } n.log.Truncate(", "n.log.Truncate(",
		"server", "ClosedUnflushed",
	},
	{
		"a duplicate whose result was evicted gets no other result",
		"storage/dedup/result_store.go", "return result, isFound", "return result, isFound || true",
		"storage/region", "ResultsOfAppendsAreBounded",
	},
	{
		"a compaction records its time",
		"storage/region/compact.go", "manifest.TimestampMark = max(manifest.TimestampMark, readPoint)", "",
		"storage/region", "RegionClockStaysAfterACompaction",
	},
	{
		"a grant counts from the send time",
		"cluster/lease/lessee.go", "getExpiry(sendTime,", "getExpiry(clock.GetUptime(),",
		"cluster/lease", "GrantCountsFromTheSendTime",
	},
	{
		"a grantor records each grant",
		"cluster/lease/grantor.go", "grantee.expiry = now.Add(max(duration, grantee.expiry.Sub(now)))", "",
		"cluster/lease", "ExpiresAfterItsLease",
	},
	{
		"a grantor needs a recent membership read",
		"cluster/lease/grantor.go", "clock.GetUptime()-g.refreshUptime >= membershipTimeout", "false",
		"cluster/lease", "ReplacementWaits",
	},
	{
		"a restarted grantor waits for its earlier grants",
		"cluster/lease/refresh.go", "inheritedDuration = maxCoordinatorLease", "",
		"cluster/lease", "RestartedGrantorWaits",
	},
	{
		"a replacement waits for its predecessor",
		"cluster/lease/refresh.go", "inheritedDuration += membershipTimeout + membershipTimeout*driftMarginPercent/100", "",
		"cluster/lease", "ReplacementWaits",
	},
	{
		"a replacement's wait survives its restart",
		"cluster/lease/refresh.go", "claim.IsReplacement = true", "",
		"cluster/lease", "ReplacementWaits",
	},
	{
		"a grantor checks its claim",
		"cluster/lease/grantor.go", "|| claim.ProcessId != g.processID", "",
		"cluster/lease", "ReplacedGrantorConfirmsNothing",
	},
	{
		"a replaced grantor stops granting",
		"cluster/lease/refresh.go", "if claim.ProcessId != g.processID {", "if false {",
		"cluster/lease", "ReplacedGrantorStops",
	},
	{
		"a confirmation outlasts a refresh that began before the fence",
		"cluster/lease/grantor.go", "grantee.isFenced, g.grantees[incarnation] = true, grantee", "grantee.isFenced = true",
		"cluster/lease", "RefreshFromBeforeTheFence",
	},
	{
		"a server ignores its wrong wall clock",
		"cluster/clustertime/clock.go", "isWithin(wallTime, clusterTime, wallTolerance)", "true",
		"server", "OneMachinesClock",
	},
	{
		"a step between two coordinators is no clock error",
		"cluster/clustertime/clock.go", "next.bounds.upper-next.bounds.lower > maxRoundTrip+agreementTolerance.Microseconds()", "false",
		"cluster/clustertime", "StepBetweenTwoCoordinators",
	},
	{
		"cluster time follows only a majority",
		"cluster/clustertime/keeper.go", "combineBounds(measurements, majority)", "combineBounds(measurements, 1)",
		"server", "OneMachinesClock",
	},
	{
		"a far step needs confirmation",
		"cluster/clustertime/keeper.go", "isWithin(target, current.offset, MaxStep)", "true",
		"server", "MajorityStep",
	},
	{
		"a start waits for an absent coordinator if two clocks disagree",
		"cluster/clustertime/start.go", "|| isIncomplete &&", "|| false && isIncomplete &&",
		"cluster/clustertime", "StartCountsTheClock",
	},
	{
		"a start waits while no clock breaks a tie",
		"cluster/clustertime/start.go", "if isTied && (", "if isTied && candidate != candidates[0] && (",
		"server", "WritesWaitWhileNoClockBreaksATie",
	},
	{
		"a read waits until the TTL clock of an undecided record is stored",
		"storage/region/expiry_advancer.go", "maxExpiryDelay.Microseconds(), r.undecided.clock.GetExpiryTime()", "maxExpiryDelay.Microseconds(), int64(0)",
		"storage/region", "UndecidedRecordExpired",
	},
	{
		"a delayed reply does not set a start back",
		"cluster/clustertime/start.go", "k.raiseLowerBounds(k.pollClocks(ctx))", "k.pollClocks(ctx)",
		"cluster/clustertime", "DelayedRepliesDoNotSetAStartBack",
	},
	{
		"a far step across a restart freezes expiry",
		"cluster/clustertime/start.go", "k.checkpointTime != 0 &&", "false &&",
		"server", "FarStepAcrossFullRestart",
	},
	{
		"the servers' clocks break a tie at a start",
		"cluster/lease/grantor.go", "g.config.RecordServerClock(heartbeat.ProcessId, heartbeat.WallMicroseconds)", "g.config.RecordServerClock(heartbeat.ProcessId, 0)",
		"server", "ServersBreakATie",
	},
	{
		"a log copy after the retirement of the journal is reported",
		"replication/logstore/journal.go", "s.hasCopied.Store(true)", "",
		"replication/logstore", "CopyAfterTheExpiry",
	},
	{
		"a failed creation of a journal file is cleaned up before the next",
		"replication/logstore/files.go", "s.unwrittenFiles = append(s.unwrittenFiles, file)", "s.unwrittenFiles = nil",
		"replication/logstore", "AccumulatesNoFiles",
	},
	{
		"a write does not wait for a log without space",
		"server/incarnation.go", "SetLogSpaceError(n.checkLogSpace())", "SetLogSpaceError(nil)",
		"server", "LogHasNoSpace",
	},
	{
		"a write in a log without space has an unknown outcome",
		"storage/region/back_pressure.go", "r.failPendingReplies(pendingErr)", "_ = pendingErr; r.failPendingReplies(err)",
		"server", "LogHasNoSpace",
	},
	{
		"a log without space causes no failover",
		"server/report.go", "n.checkLogSpace() != nil", "false",
		"server", "LogHasNoSpace",
	},
	{
		"a deletion in a log without space stays pending",
		"server/delete_range.go", "owned.RunAfterPendingWrites(unregister)", "unregister()",
		"server", "WaitsForLogSpace",
	},
	{
		"recovery discards the records that a full second rack lacks",
		"replication/wal/tail.go", "&& r.discardRefusedRecords()", "&& false",
		"replication/wal", "FullSecondRackLacks",
	},
	{
		"only an authoritative full disk shortens a log",
		"replication/wal/tail.go", "member.ServerId) && r.isAuthoritative(member)", "member.ServerId)",
		"replication/wal", "FullSecondRackLacks",
	},
	{
		"a tail that a full second rack lacks stays undecided",
		"replication/wal/tail.go", "&& !r.lacksSecondRack(holders)", "",
		"replication/wal", "FullSecondRackLacks",
	},
	{
		"the repair of a log keeps its copy in a live second rack",
		"replication/wal/repair.go", "&& !c.newRing().IsConfinedToOneRack(targets)", "",
		"replication/wal", "MissesAnInspection",
	},
	{
		"only an answer makes a server available for repair",
		"replication/filestore/inventory.go", "earlier.isUnavailable &&", "false &&",
		"server", "UnreachableSecondRack",
	},
	{
		"a failed probe of a spare is repeated",
		"replication/wal/registrar.go", "func() { w.probeWhileSpare(ctx, segment) }", "func() { w.probeSegment(ctx, segment) }",
		"replication/wal", "AfterAFailedProbe",
	},
	{
		"a region clock in the future freezes expiry",
		"storage/regionclock/clock.go", "isExpiryFrozen || IsInFuture(next.Timestamp, clusterTime)", "isExpiryFrozen",
		"storage/region", "ExpiryStaysHeld",
	},
	{
		"the request floor stays behind cluster time",
		"storage/dedup/horizon.go", "case end <= now-window.Microseconds():", "case true:",
		"storage/region", "RequestIDFromTheFuture",
	},
	{
		"a forgotten future id is refused",
		"storage/dedup/horizon.go", "case forgotten != nil &&", "case false &&",
		"storage/region", "RequestIDFromTheFuture",
	},
	{
		"a gateway's caller has only its own rights",
		"frontend/bigtable/access.go", "return s.delegates.getClient(identity)", "return s.getOwnClient(), nil",
		"frontend/bigtable", "EveryMethodChecksItsRight",
	},
	{
		"an acknowledgment needs the third replica",
		"replication/wal/batch.go", "slices.ContainsFunc(b.attempt.states[:],", "slices.ContainsFunc(b.attempt.states[:2],",
		"replication/wal", "AcknowledgmentWaitsForEachOfThreeSyncs",
	},
	{
		"the durable position stops at a record that lacks fragments",
		"replication/wal/closed_segments.go", "w.deferred.limitPosition(w.closed.endPosition)", "w.closed.endPosition",
		"replication/wal", "CrashBetweenFragments",
	},
	{
		"no record passes a large one of its region",
		"replication/wal/writer.go", "w.deferred.waitingCounts[regionID] > 0", "false",
		"replication/wal", "LargeRecordDelaysOnlyItsRegion",
	},
	{
		"a replay needs every fragment",
		"replication/wal/fragments.go", "len(a.payload) == totalBytes", "true",
		"replication/wal", "CrashBetweenFragments",
	},
	{
		"the journal syncs each group",
		"base/vfs/appender.go", "return a.Sync()", "return nil",
		"replication/wal", "PowerLossOfAllMachines",
	},
	{
		"a new journal file is synced into its directory",
		"replication/logstore/files.go", "if err := s.config.FS.SyncDirectory(s.config.Directory); err != nil {", "if err != nil {",
		"replication/wal", "PowerLossOfAllMachines",
	},
	{
		"a written journal file has a sentinel",
		"replication/logstore/journal.go", "err = w.store.createSentinel(w.file)", "",
		"replication/wal", "MissingJournalFile",
	},
	{
		"a sentinel's removal is durable before that of its file",
		"replication/logstore/sentinel.go", "return s.config.FS.SyncDirectory(filepath.Dir(s.config.Directory))", "return nil",
		"replication/logstore", "NoSentinelWithoutItsFile",
	},
	{
		"the journal is synced before it is indexed",
		"replication/logstore/files.go", "if err := handle.Sync(); err != nil {", "if err != nil {",
		"replication/logstore", "OpenSyncsWhatItReports",
	},
	{
		"the journal is not indexed from the page cache",
		"replication/logstore/files.go", "handle.DropCache(0, 0)", "",
		"replication/logstore", "RestartAfterFailedSync",
	},
	{
		"recovery seals the log",
		"replication/logstore/store.go", "s.sealed[incarnation] = true", "",
		"replication/wal", "OneSealStopsAPausedOwner",
	},
	{
		"an authoritative replica is the registered process",
		"replication/wal/tail.go", "r.inventories[member.ServerId].ProcessID == member.ProcessId", "true",
		"replication/wal", "OldAndEmptyDisksDecideNothing",
	},
	{
		"a corrupt copy is not authoritative",
		"replication/wal/tail.go", "!slices.Contains(r.corruptIDs, member.ServerId)", "true",
		"replication/wal", "CorruptCopyIsNotAuthoritative",
	},
	{
		"recovery copies the tail",
		"replication/wal/copies.go", "if position == span.End {", "if true {",
		"replication/wal", "UnacknowledgedTailIsCopied",
	},
	{
		"a tail with fewer than three copies stays undecided",
		"replication/wal/tail.go", "state.ClosedPosition = min(r.findReplicatedPosition(), tail.End)", "",
		"server", "LossOfTheOnlyCopyOfATail",
	},
	{
		"an undecided tail never grows",
		"replication/wal/tail.go", "min(r.findGap(r.state.ClosedPosition), r.endLimit)", "r.findGap(r.state.ClosedPosition)",
		"replication/wal", "UndecidedTailNeverGrows",
	},
	{
		"a get refuses an undecided row",
		"storage/region/view.go", "v.region.undecided.checkKey(key)", "error(nil)",
		"server", "OnlyRowsOfTheUndecidedTail",
	},
	{
		"a region with undecided records does not start",
		"storage/region/region.go", "r.GetUndecidedLog(); incarnation != 0", "r.GetUndecidedLog(); false",
		"server", "Undecided",
	},
	{
		"only a live writer stores its log's state",
		"replication/wal/registrar.go", "metastore.RequireLive(w.config.Incarnation))", ")",
		"replication/wal", "CannotRegisterLater",
	},
	{
		"a segment is registered before its use",
		"replication/wal/open_segments.go", "spare.isRegistered &&", "",
		"replication/wal", "Simulation",
	},
	{
		"a copy is collected only at its listed generation",
		"replication/filestore/collector.go", "if e.generation != c.generation {", "if false {",
		"replication/filestore", ".",
	},
	{
		"a copy with a commit intent is not collected",
		"replication/filestore/collector.go", "a.err != nil || a.hasIntent[c.id]", "a.err != nil",
		"replication/filestore", ".",
	},
	{
		"an unreachable committer keeps its commit intents",
		"replication/filestore/collector.go", "a.err != nil || a.hasIntent[c.id]", "a.hasIntent[c.id]",
		"replication/filestore", ".",
	},
	{
		"an unlisted committer counts until it is fenced",
		"replication/filestore/collector.go", "err == nil && !isFenced", "false && !isFenced",
		"replication/filestore", ".",
	},
	{
		"a pinned copy is not collected",
		"replication/filestore/collector.go", "e.pinCount == 0 &&", "",
		"replication/filestore", ".",
	},
	{
		"a hold is stored",
		"replication/filestore/service.go", "committer != id.incarnation &&", "false &&",
		"replication/filestore", ".",
	},
	{
		"a copy is synced",
		"replication/filestore/disk.go", "err = file.Sync()", "",
		"replication/filestore", "FinishedFileSurvivesPowerLoss",
	},
	{
		"a copy is synced into its directory",
		"replication/filestore/disk.go", "return d.syncDirectory()", "return nil",
		"replication/filestore", "FinishedFileSurvivesPowerLoss",
	},
	{
		"an upload must match its checksum",
		"replication/filestore/service.go", "request.IsLast && progress.checksum != request.Checksum", "false",
		"replication/filestore", ".",
	},
	{
		"an unknown outcome ends its row in a batch",
		"../client/batch.go", "if b.unresolvedKeys[string(entry.key)] {", "if false {",
		"server", "DelayedAttemptOverwritesNoLater",
	},
	{
		"start gate: a new group's term is above that of any slot left out",
		"cluster/metastore/etcd/restart_plan.go", "return term + seedTermIncrement", "return term + 1",
		"cluster/metastore/etcd", "SeedTermExceeds",
	},
	{
		"start gate: the seed keeps the log's tail",
		"cluster/metastore/etcd/seed.go", "entries := selectWrites(source.entries, index)", "entries := selectWrites(nil, index)",
		"cluster/metastore/etcd", "CrashesLoseNoWrite",
	},
	{
		"start gate: a bare majority of restarted slots waits",
		"cluster/metastore/etcd/restart_plan.go", "case p.isBareMajority() && !p.isUnblockedIntactMajority():", "case false:",
		"cluster/metastore/etcd", "OldDiskWaitsForTheMissing",
	},
	{
		"start gate: the excluded slot completes no majority of witnesses",
		"cluster/metastore/etcd/restart_plan.go", "(p.hasQuorumOfVoters(witnesses)", "(len(witnesses) > 0",
		"cluster/metastore/etcd", "ModelLosesNoWrite",
	},
	{
		"start gate: a silent voter may be a witness unless it has announced its departure",
		"cluster/metastore/etcd/restart_plan.go", "!slices.Contains(p[slot].report.DepartedSlots, uint32(silentSlot))", "false",
		"cluster/metastore/etcd", "ModelLosesNoWrite",
	},
	{
		"start gate: the proof of an exclusion ends with its lease",
		"cluster/metastore/etcd/gate_state.go", "voter.getProof(m.hasExclusionLease())", "voter.getProof(true)",
		"cluster/metastore/etcd", "AfterTheLeaseOfASilentWitness",
	},
	{
		"start gate: an unapplied change of the exclusion ends its proof",
		"cluster/metastore/etcd/witness.go", "|| isChanged ||", "|| isChanged && applied.Slot == nil ||",
		"cluster/metastore/etcd", "UnappliedExclusions",
	},
	{
		"start gate: a promise is stored",
		"cluster/metastore/etcd/gate.go", "max(log.currentTerm, storedTerm)", "max(log.currentTerm, storedTerm*0)",
		"cluster/metastore/etcd", "PromiseSurvivesARestart",
	},
	{
		"start gate: a promise to another seed ends a proof",
		"cluster/metastore/etcd/gate_state.go", "if int(request.Slot) != m.slot {", "if false {",
		"cluster/metastore/etcd", "PromiseToAnotherSeed",
	},
	{
		"start gate: five slots commit on three disks",
		"cluster/metastore/etcd/config.go", "return max(1, len(c.Coordinators)-1)", "return c.getMajority()",
		"cluster/metastore/etcd", "ThreeOfFiveCommit",
	},
	{
		"a protected table is not dropped",
		"coordinator/admin_drop.go", "if err := checkUnprotected(table); err != nil && !isDropped(table) { return err }", "",
		"coordinator", "DeletionProtectionBinds",
	},
	{
		"a pinned get reads the pinned view",
		"server/row_pins.go", "view := pin.view", "view, _, _ := r.pinView(&r.get.Target); defer view.Release()",
		"frontend/bulk", "PinnedRowKeepsOneState",
	},
	{
		"conflicting import lines are refused",
		"frontend/bulk/duplicates.go", "first.valueHash != valueHash", "false",
		"frontend/bulk", "DuplicateIsFoundAcrossRuns",
	},
	{
		"a standby gets only durable records",
		"storage/region/feed.go", "f.measureRecords(durablePosition)", "f.measureRecords(noPosition)",
		"storage/region", "StandbyGetsOnlyDurable",
	},
	{
		"a feed reports the durable position",
		"replication/wal/closed_segments.go", "return w.deferred.limitPosition(w.closed.endPosition)", "return w.nextPosition",
		"replication/wal", "DurablePosition",
	},
	{
		"a promotion replays the end of the log",
		"storage/region/standby.go", "s.route.Incarnation, s.logPosition)", "s.route.Incarnation, s.logPosition+1)",
		"storage/region", "PromotionReplays",
	},
	{
		"a promotion adopts the stored manifest",
		"storage/region/standby.go", "err := s.adoptManifest(manifest)", "var err error",
		"storage/region", "StaleStandbyAdopts",
	},
	{
		"a promotion needs the standby's records in the recovered log",
		"replication/wal/reader.go", "position > endPosition {", "position > endPosition && false {",
		"replication/wal", "SkipPrefix",
	},
	{
		"a promotion needs the epoch of the standby",
		"storage/region/standby.go", "previousEpoch != s.route.Epoch", "false",
		"storage/region", "StandbyOfAnEarlierEpoch",
	},
	{
		"a standby reads the request ids of new files",
		"storage/region/standby.go", "return slices.Contains(previous.files, listed)", "return true",
		"storage/region", "StaleStandbyAdopts",
	},
	{
		"a standby adopts the request floor",
		"storage/region/standby.go", "r.requestIDs.AddHorizon(dedup.GetHorizon(manifest))", "_ = dedup.Window",
		"storage/region", "StaleStandbyRefuses",
	},
	{
		"a standby adopts the forgotten request ids",
		"storage/dedup/unused_times.go", "h.Forgotten, other.Forgotten)", "h.Forgotten, nil)",
		"storage/region", "StaleStandbyRefuses",
	},
	{
		"a standby ignores a delayed update",
		"storage/region/standby.go", "update.Number <= s.updateNumber", "false",
		"storage/region", "DelayedUpdate",
	},
	{
		"a standby refuses a gap",
		"storage/region/standby.go", "if sequence != r.sequence+1 {", "if false {",
		"storage/region", "StandbyRefusesAGap",
	},
	{
		"an inherited log stays until all its records are flushed",
		"storage/region/flush.go", "frozen.lastSequence >= r.inheritedSequence", "true",
		"storage/region", "BothPromotedBuffers",
	},
}
