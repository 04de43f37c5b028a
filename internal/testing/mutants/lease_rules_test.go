package mutants_test

func init() { mutants = append(mutants, leaseMutants...) }

var leaseMutants = []mutant{
	{
		"a journal file is reused only after a dead process's writes",
		"base/vfs/appender_linux.go", "unix.LOCK_EX", "unix.LOCK_SH",
		"base/vfs", "AppenderWaitsForTheWrites",
	},
	{
		"supervisor: the revocation precedes the surrender",
		"cluster/lease/supervisor.go", "s.Shared.revokeLease()", "s.Shared.incarnation.Load()",
		"cluster/lease", "NoCheckPassesAfter",
	},
	{
		"supervisor: each lease check reads the revocation",
		"cluster/lease/lessee.go", "&& !l.agent.config.Shared.isRevoked(l.incarnation)", "",
		"cluster/lease", "RevocationFailsTheNextCheck",
	},
	{
		"supervisor: a new incarnation ends no revocation",
		"cluster/lease/shared_state.go", "s.incarnation.Store(incarnation)", "s.incarnation.Store(incarnation); s.revokedIncarnation.Store(0)",
		"cluster/lease", "RevocationOutlasts",
	},
	{
		"only a surrender replaces the confirmations",
		"cluster/lease/monitor.go", "if m.HasSurrendered(incarnation) {", "if true {",
		"cluster/lease", "ExpiresAfterItsLease",
	},
	{
		"a log is sealed only after the fence or a surrender",
		"coordinator/recovery.go", "r.monitor.HasSurrendered(incarnation)", "true",
		"server", "SuspicionWithoutAFenceSealsNothing",
	},
	{
		"an incarnation ends when its log fails",
		"server/incarnation.go", "case <-n.log.WatchFailed():", "case <-make(chan struct{}):",
		"server", "OwnerOfAFailedLog",
	},
	{
		"a shorter grant ends no earlier one",
		"cluster/lease/grantor.go", "max(duration, grantee.expiry.Sub(now))", "duration",
		"cluster/lease", "ShorterGrant",
	},
	{
		"replicas: every other replica of a segment must grant",
		"cluster/lease/lessee.go", "min(segmentExpiry, link.expiry)", "max(segmentExpiry, link.expiry)",
		"cluster/lease", "SegmentGrantsOnlyThrough",
	},
	{
		"replicas: a sealed one grants nothing",
		"cluster/lease/replica_grantor.go", "if g.sealed.Get(request.incarnation) {", "if false {",
		"cluster/lease", "SealedReplicaGrantsNothing",
	},
	{
		"replicas: a seal waits for the last grant",
		"cluster/lease/replica_grantor.go", "return grantee.expiry", "return time.Time{}",
		"cluster/lease", "SealCompletesOnlyAfter",
	},
	{
		"replicas: a shorter grant ends no earlier one",
		"cluster/lease/replica_grantor.go", "expiry.After(grantee.expiry)", "true",
		"cluster/lease", "ShorterGrant",
	},
	{
		"replicas: the store's seal waits for the lease",
		"replication/logstore/protocol.go", "request.Seal && s.config.SealLease != nil", "false",
		"server", "FencedOwnerWithItsReplicas",
	},
	{
		"replicas: only a surrender skips that wait",
		"replication/wal/copies.go", "c.HasSurrendered != nil && c.HasSurrendered(c.incarnation)", "true",
		"server", "FencedOwnerWithItsReplicas",
	},
	{
		"replicas: an expiry needs the recovered log",
		"coordinator/fence.go", "record.LeaseRule == pb.LeaseRule_LEASE_RULE_LOG_REPLICAS", "false",
		"server", "FencedOwnerWithItsReplicas",
	},
	{
		"replicas: an expiry also needs the coordinators",
		"coordinator/fence.go", "r.monitor.ConfirmExpiry(ctx, incarnation)", "ctx.Err()",
		"server", "FencedOwnerWithACoordinatorLease",
	},
	{
		"replicas: only the registered process grants",
		"cluster/lease/replica_grantor.go", "request.ReplicaProcessId != a.config.ProcessID", "false",
		"cluster/lease", "RestartedReplica",
	},
	{
		"replicas: a restarted one waits for its earlier grants",
		"cluster/lease/replica_grantor.go", "time.Now().Add(maxReplicaLease)", "time.Now()",
		"cluster/lease", "RestartedReplica",
	},
	{
		"replicas: no grant exceeds that wait",
		"cluster/lease/replica_grantor.go", "if decoded.lease > maxReplicaLease", "if false",
		"cluster/lease", "ReplicaRefusesALease",
	},
	{
		"replicas: a seal of the owner's own ends its lease",
		"cluster/lease/replica_grantor.go", "a.lessee.endLease()", "",
		"cluster/lease", "LesseesOwnReplica",
	},
	{
		"replicas: a segment counts only after its registration",
		"replication/wal/registrar.go", "slices.Clone(w.stored.OpenSegments)", "slices.Clone(state.OpenSegments)",
		"replication/wal", "LeaseCountsOnly",
	},
	{
		"replicas: a segment stops counting before it is closed",
		"replication/wal/registrar.go", "return proto.Equal(stored, next) })", "return proto.Equal(stored, next) }) && false",
		"replication/wal", "LeaseCountsOnly",
	},
	{
		"replicas: a segment is closed only after its replacement grants",
		"replication/wal/registrar.go", "return registered[index]", "return nil",
		"replication/wal", "LastGrantingSegment",
	},
	{
		"replicas: declaring a whole segment gone asks that its servers are stopped",
		"coordinator/declare_gone.go", "if copies.lostLogCount > 0 {", "if false {",
		"server", "FencedOwnerWithItsReplicas",
	},
	{
		"a lapse: only grants that cover the request's arrival validate it",
		"cluster/lease/lessee.go", "if l.isValidAt(callTime)", "if l.isValidAt(callTime - 2*time.Second)",
		"cluster/lease", "GrantsThatArriveExpired",
	},
	{
		"datagrams: a heartbeat is authenticated",
		"cluster/lease/replica_grantor.go", "|| !grantee.codec.isAuthentic(datagram)", "",
		"cluster/lease", "ReplicaIgnoresForged",
	},
	{
		"datagrams: a replayed heartbeat is ignored",
		"cluster/lease/replica_grantor.go", "|| decoded.sendTime <= grantee.sendTime", "",
		"cluster/lease", "ReplicaIgnoresForged",
	},
	{
		"datagrams: a surrender is authenticated",
		"cluster/lease/replica_grantor.go", "&& grantee.codec.isAuthentic(datagram)", "",
		"cluster/lease", "ForgedSurrender",
	},
	{
		"datagrams: a grant is authenticated",
		"cluster/lease/replica_link.go", "&& link.codec.isAuthentic(datagram)", "",
		"cluster/lease", "LesseeGetsNoLease",
	},
	{
		"datagrams: a grant counts from the send time",
		"cluster/lease/replica_link.go", "getExpiry(granted.sendTime,", "getExpiry(l.lessee.agent.timeout.grantTime,",
		"cluster/lease", "LesseeGetsNoLease",
	},
}
