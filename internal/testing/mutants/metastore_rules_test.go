package mutants_test

func init() { mutants = append(mutants, metastoreMutants...) }

var metastoreMutants = []mutant{
	{
		"metastore: a link probe has a large reply",
		"cluster/metastore/etcd/poll.go", "report.Padding = request.Padding", "",
		"cluster/metastore/etcd", "LinkDropsLargePackets",
	},
	{
		"metastore: a log without the cluster id is not intact",
		"cluster/metastore/etcd/operator.go", " && !p.countsAsEmpty(report)", "",
		"cluster/metastore/etcd", "WithoutTheClusterIDProveNothing",
	},
	{
		"metastore: a log without the cluster id is no witness",
		"cluster/metastore/etcd/restart_plan.go", " && !p.lacksClusterID(answer.report)", "",
		"cluster/metastore/etcd", "WithoutTheClusterIDProveNothing",
	},
	{
		"metastore: the log confirms an exclusion after the checkpoint",
		"cluster/metastore/etcd/witness.go", "appliedCount > 0 &&", "false &&",
		"cluster/metastore/etcd", "DamagedExclusionAfterTheCheckpoint",
	},
	{
		"metastore: a snapshot after the checkpoint is not trusted",
		"cluster/metastore/etcd/verified_log.go", `verifiedLog{}, staleCheckpointError{log, "a received snapshot"}`, "d.verifyStructure(log)",
		"cluster/metastore/etcd", "DatabaseBeyondItsCheckpoint",
	},
	{
		"metastore: a compaction after the checkpoint is not trusted",
		"cluster/metastore/etcd/verified_log.go", `verifiedLog{}, staleCheckpointError{log, "a compaction"}`, "d.verifyStructure(log)",
		"cluster/metastore/etcd", "DatabaseBeyondItsCheckpoint",
	},
	{
		"metastore: a diverged member answers no call",
		"cluster/metastore/etcd/kv.go", "err = i.applyVerifier.verifyRevision()", "err = nil",
		"cluster/metastore/etcd", "DivergedMemberAcknowledgesNothing",
	},
	{
		"metastore: an outcome without a write is verified",
		"cluster/metastore/etcd/kv.go", "err = i.applyVerifier.verifyOutcome(request, response)", "err = nil",
		"cluster/metastore/etcd", "WrongOutcomeWithoutAWrite",
	},
	{
		"metastore: an entry that decodes as empty is verified",
		"cluster/metastore/etcd/kv.go", "stored = append(stored, convertEntry(found))", "if found.ModRevision != 0 { stored = append(stored, convertEntry(found)) }",
		"cluster/metastore/etcd", "EntryThatDecodesAsEmpty",
	},
	{
		"metastore: a forced start skips terms",
		"cluster/metastore/etcd/gate.go", "term = computeForcedTerm(term, time.Now())", "term++",
		"cluster/metastore/etcd", "LogOfADeclaredSlotSeedsNoLaterGroup",
	},
	{
		"metastore: a log without the cluster id counts as empty",
		"cluster/metastore/etcd/restart_plan.go", "isEmpty(report) || p.lacksClusterID(report)", "isEmpty(report)",
		"cluster/metastore/etcd", "LogsWithoutTheClusterIDCountAsEmpty",
	},
	{
		"metastore: a log is offered only with its checksum",
		"cluster/metastore/etcd/database_scan.go", "if k.revision != revision || k.checksum != checksum {", "if false {",
		"cluster/metastore/etcd", "DamagedDatabaseSeedsNoGroup",
	},
	{
		"metastore: a read verifies its entries",
		"cluster/metastore/etcd/checksum_tracker.go", "!isKnown {", "!isKnown && false {",
		"cluster/metastore/etcd", "RunningMemberReturnsNoDamagedEntry",
	},
	{
		"metastore: a watch verifies its events",
		"cluster/metastore/etcd/checksum_tracker.go", "if changeSum != history", "if false && changeSum != history",
		"cluster/metastore/etcd", "RunningMemberReturnsNoDamagedEntry",
	},
	{
		"metastore: a leader verifies its database before an admission",
		"cluster/metastore/etcd/admission.go", "voter := m.voter.Load(); voter != nil {", "voter := m.voter.Load(); false {",
		"cluster/metastore/etcd", "DamagedLeaderAdmitsNoLearner",
	},
	{
		"metastore: a leader verifies the database that it has received",
		"cluster/metastore/etcd/verification.go", "answers.countSlots(isMatch) > 0", "answers.countSlots(isMatch) > 0 || i.isLeader()",
		"cluster/metastore/etcd", "LeaderTrustsNoDamagedDatabase",
	},
	{
		"metastore: no group starts from a log that lacks the last write of an unverified one",
		"cluster/metastore/etcd/restart_plan.go", ", p.mayLackUnverifiedWrite():", ":",
		"cluster/metastore/etcd", "UnverifiedLogWithTheOnlyCopy",
	},
	{
		"metastore: concurrent registrations on one kernel get one machine id",
		"cluster/metastore/servers.go", ", RequireRevision(guard.Key, guard.Revision))", ")",
		"cluster/metastore", "ConcurrentRegistrationsShare",
	},
	{
		"metastore: a learner verifies the database that it receives",
		"cluster/metastore/etcd/verification.go", "*report.Checksum == received.checksum", "true",
		"cluster/metastore/etcd", "LearnerRefusesADatabaseThatWasDamaged",
	},
	{
		"metastore: other coordinator names are refused before a promise",
		"cluster/metastore/etcd/gate.go", "len(storedNames) > 0 &&", "false &&",
		"cluster/metastore/etcd", "RefusedStartChangesNothing",
	},
	{
		"metastore: a slot of another cluster is silent",
		"cluster/metastore/etcd/poll.go", "id != 0 && id != ownID {", "id != 0 && false {",
		"cluster/metastore/etcd", "DirectoryOfAnotherClusterIsRefused",
	},
	{
		"metastore: a log without the cluster id seeds no group",
		"cluster/metastore/etcd/restart_plan.go", "return p.lacksClusterID(p[slot].report)", "return false",
		"cluster/metastore/etcd", "ClusterWithoutIDSeedsNoOtherCluster",
	},
	{
		"metastore: a learner refuses another cluster's database",
		"cluster/metastore/etcd/verification.go", "scan.identity.ClusterID != clusterID {", "false {",
		"cluster/metastore/etcd", "LearnerRefusesTheDatabaseOfAnotherCluster",
	},
	{
		"metastore: a forced start skips revisions",
		"cluster/metastore/etcd/forced_seed.go", "setCompactedRevision(database, revision)", "",
		"cluster/metastore/etcd", "IDsDoNotRepeat",
	},
	{
		"metastore: an accepted loss ends the cursors",
		"cluster/metastore/etcd/forced_seed.go", "err == nil && kind == seedLossy", "false",
		"cluster/metastore/etcd", "OnlyAnAcceptedLossEnds",
	},
	{
		"metastore: a slot with a failing disk is silent",
		"cluster/metastore/etcd/poll.go", "impairment != \"\" {", "false {",
		"cluster/metastore/etcd", "UnwritableCoordinatorDoesNotBlock",
	},
	{
		"metastore: a failed join keeps a member intact",
		"cluster/metastore/etcd/gate.go", "m.gate.setLastVoter(lastVoter)", "",
		"cluster/metastore/etcd", "FailedRejoinKeepsAMemberIntact",
	},
	{
		"metastore: a leader without a majority of links hands over",
		"cluster/metastore/etcd/links.go", "case voter.isLeader():", "case false:",
		"cluster/metastore/etcd", "LeaderWithOnlyRaftLinks",
	},
	{
		"metastore: a leader with a failing disk hands over",
		"cluster/metastore/etcd/links.go", "m.GetDiskImpairment() != \"\":", "false:",
		"cluster/metastore/etcd", "LeaderWithAFailingDisk",
	},
	{
		"metastore: an unknown server gets no list of files",
		"coordinator/handlers.go", "return c.Servers[request.ServerId] == nil", "return false",
		"coordinator", "UnknownServerGetsNoList",
	},
	{
		"metastore: a new cluster refuses the servers of another",
		"network/rpc/identify.go", "case actual.HasNoCluster &&", "case false &&",
		"coordinator", "ServersIgnoreANewCluster",
	},
	{
		"metastore: a grantor without a cluster ends no lease",
		"cluster/lease/grantor.go", "g.config.HasCluster != nil &&", "false &&",
		"coordinator", "ServersIgnoreANewCluster",
	},
}
