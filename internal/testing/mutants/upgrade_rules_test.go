package mutants_test

func init() { mutants = append(mutants, upgradeMutants...) }

var upgradeMutants = []mutant{
	{
		"a registration commits only at the cluster version that it was checked against",
		"cluster/metastore/version.go", "guarded.Conditions = append(guarded.Conditions, RequireRevision(settingsKey, result.Entries[0].Revision))", "",
		"cluster/metastore", "FinalizationRefusesARegistrationInProgress",
	},
	{
		"a finalization commits only if no server has registered since its listing",
		"cluster/metastore/version.go", "guarded.Puts = append(guarded.Puts, NewPut(idKey, &pb.Counter{}))", "",
		"cluster/metastore", "RegistrationRefusesAFinalizationInProgress",
	},
	{
		"a finalization needs the version of every coordinator",
		"coordinator/admin_upgrade.go", "health.CheckUpgrade(a.status.listCoordinators(ctx), ", "health.CheckUpgrade(nil, ",
		"coordinator", "FinalizationNeedsEveryNode",
	},
	{
		"a cluster below the oldest version is raised only if no server runs",
		"coordinator/stopped_cluster.go", "identity.ProcessId == server.ProcessId", "identity.ProcessId == 0",
		"coordinator", "RaisedOnlyWhenEveryServerHasStopped",
	},
	{
		"no leader acts below the oldest version",
		"coordinator/coordinator.go", " && c.tracker.waitUntil(termCtx, c.tracker.hasSupportedVersion) == nil", "",
		"coordinator", "NoLeaderOrServerActsBelow",
	},
	{
		"a server waits for the raise to the oldest version",
		"server/start.go", "case err == nil && version >= clusterversion.Oldest:", "case err == nil && version > 0:",
		"coordinator", "RaisedOnlyWhenEveryServerHasStopped",
	},
}
