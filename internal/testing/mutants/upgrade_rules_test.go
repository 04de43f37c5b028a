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
}
