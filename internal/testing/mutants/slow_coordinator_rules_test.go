package mutants_test

func init() { mutants = append(mutants, slowCoordinatorMutants...) }

var slowCoordinatorMutants = []mutant{
	{
		"a raised election timeout slows the ticks of Raft",
		"cluster/metastore/etcd/election_timeout.go", "ticker.Reset(timeout / (electionTimeout / tickInterval))", "ticker.Reset(tickInterval)",
		"cluster/metastore/etcd", "MajorityElectsALeaderOverSlowLinks",
	},
	{
		"a poll outlasts a slow link",
		"cluster/metastore/etcd/poll.go", "m.extendTimeout(reportTimeout, slot)", "reportTimeout",
		"cluster/metastore/etcd", "MajorityElectsALeaderOverSlowLinks",
	},
	{
		"a slow leader hands over",
		"coordinator/slow_leader.go", "return 3*lateCount > len(leaderLatencies)", "return false",
		"coordinator", "SlowLeaderHandsOver",
	},
	{
		"a successor is not slow for other servers",
		"coordinator/slow_leader.go", "lateCount--", "",
		"coordinator", "LeaderKeepsItsRole/each_slow",
	},
	{
		"a former leader counts as slower",
		"coordinator/slow_leader.go", "latency += formerLeaderLatency", "",
		"coordinator", "LoadOfTheRole",
	},
	{
		"an owner uses the leader's longer write pause",
		"server/snapshot_cut.go", "c.request.PauseMicroseconds", "0",
		"server", "OneOfThreeServersIsDistant",
	},
	{
		"a list of file references awaits every snapshot part",
		"coordinator/handlers.go", "c.tracker.mirror.WaitForParts(ctx)", "ctx.Err()",
		"coordinator", "WithoutAllParts",
	},
	{
		"a failover awaits no snapshot part",
		"cluster/metastore/mirror_parts.go", "return afterPartsKey", "return lastKey",
		"coordinator", "WithoutAllParts",
	},
	{
		"a page of parts has the revision of the mirror",
		"cluster/metastore/mirror_parts.go", "Revision: m.state.Revision, Limit", "Limit",
		"cluster/metastore", "LoadsPartsWhileTheyChange",
	},
	{
		"a quick reply keeps the timeout of a repeated commit",
		"protocol/noderpc/client.go", " && time.Since(c.expiryTime) > timeoutHoldDuration", "",
		"cluster/metastore", "SlowCommitEnds",
	},
	{
		"a distant coordinator receives accusations",
		"cluster/lease/coordinator_link.go", "l.roundTrip+maxRoundTripIncrease", "0",
		"coordinator", "DistantCoordinatorsLearn",
	},
	{
		"a slow disk seeds last",
		"cluster/metastore/etcd/restart_plan.go", "return p[slot].report.GetHasSlowDisk()", "return false",
		"cluster/metastore/etcd", "FastestOfEqualLogs",
	},
	{
		"a leader raises its timeout without an election",
		"cluster/metastore/etcd/election_timeout.go", "b.requiredTimeout > 2*electionTimeout", "false",
		"cluster/metastore/etcd", "RaisesItsTimeoutWithoutAnElection",
	},
	{
		"a repeated seal has a longer timeout",
		"replication/wal/copies.go", "timeout = max(timeout, c.LiveInspectTimeout)", "",
		"coordinator", "RecoveryOutlastsSlowLinks",
	},
	{
		"slow failover: a successor keeps its loaded region until the activation",
		"server/prepare.go", "maxLifetime = maxTakeoverLifetime", "",
		"server", "UntilASlowActivation",
	},
	{
		"slow failover: a batch reads a complete state once",
		"replication/wal/reader.go", "r.completeStates.Store(incarnation, state)", "",
		"replication/wal", "ReadACompleteStateOnce",
	},
	{
		"slow failover: a batch keeps only a complete state",
		"replication/wal/reader.go", "state.isComplete() && r.completeStates", "state.IsFinal && r.completeStates",
		"replication/wal", "StateThatIsNotComplete",
	},
}
