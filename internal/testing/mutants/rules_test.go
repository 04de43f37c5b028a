package mutants_test

var mutants = []mutant{
	{
		"a write's reply needs a valid lease",
		"server/write.go", "if !o.owner.holder.IsValid() {", "if false {",
		"server", "WriteThatCompletesAfterTheLease",
	},
	{
		"the holder gives up a margin for clock drift",
		"cluster/lease/holder.go", "*driftMarginPercent/100", "*0",
		"cluster/lease", "LeaseOnASlowClock",
	},
	{
		"sources and read point are current together",
		"storage/region/sources.go", "if r.sources.Load() != set {", "if false {",
		"storage/region", "ReplacedSources",
	},
	{
		"the log is not truncated after an unflushed close",
		"server/incarnation.go", "if n.ctx.Err() != nil { return } n.log.Truncate(", "n.log.Truncate(",
		"server", "ClosedUnflushed",
	},
	{
		"a compaction records its time",
		"storage/region/compact.go", "manifest.TimestampMark = max(manifest.TimestampMark, readPoint)", "",
		"storage/region", "RegionClockStaysAfterACompaction",
	},
	{
		"a grant counts from the send time",
		"cluster/lease/holder.go", "sendTime+duration-duration", "clock.GetUptime()-h.origin+duration-duration",
		"cluster/lease", "GrantCountsFromTheSendTime",
	},
	{
		"a grantor records each grant",
		"cluster/lease/grantor.go", "holder.expiry = now.Add(max(g.timing.lease, holder.expiry.Sub(now)))", "",
		"cluster/lease", "ExpiresAfterItsLease",
	},
	{
		"a grantor needs a recent membership read",
		"cluster/lease/grantor.go", "clock.GetUptime()-g.refreshUptime >= membershipTimeout", "false",
		"cluster/lease", "ReplacementWaits",
	},
	{
		"a restarted grantor waits for its earlier grants",
		"cluster/lease/refresh.go", "inheritedDuration = baseLease", "",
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
		"cluster/lease/refresh.go", "if claim.ProcessId != g.processID {", "if false {",
		"cluster/lease", "ReplacedGrantorConfirmsNothing",
	},
	{
		"a server ignores its wrong wall clock",
		"cluster/clustertime/clock.go", "isWithin(wallTime, clusterTime, wallTolerance)", "true",
		"server", "OneMachinesClock",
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
		"a far step across a restart holds expiry",
		"cluster/clustertime/start.go", "checkpointTime != 0 &&", "false &&",
		"server", "FarStepAcrossFullRestart",
	},
	{
		"a region clock in the future holds expiry",
		"storage/region/clock.go", "isExpiryHeld || isInFuture(next.timestamp, clusterTime)", "isExpiryHeld",
		"storage/region", "ExpiryStaysHeld",
	},
	{
		"the request floor stays behind cluster time",
		"storage/region/request_horizon.go", "case end <= now-window.Microseconds():", "case true:",
		"storage/region", "RequestIDFromTheFuture",
	},
	{
		"a forgotten future id is refused",
		"storage/region/request_horizon.go", "case forgotten != nil &&", "case false &&",
		"storage/region", "RequestIDFromTheFuture",
	},
	{
		"a marked Bigtable resend does not apply twice",
		"storage/region/execute.go", "r.requests.hasFingerprint(executed.id.GetFingerprint())", "false",
		"frontend/bigtable", "MarkedResend",
	},
	{
		"a gateway's caller has only its own rights",
		"frontend/bigtable/access.go", "cluster, err = s.delegates.getClient(identity.Name)", "",
		"frontend/bigtable", "EveryMethodChecksItsRight",
	},
}
