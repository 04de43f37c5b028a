package mutants_test

func init() { mutants = append(mutants, bigtableMutants...) }

var bigtableMutants = []mutant{
	{
		"aggregate family: a resent AddToCell is not acknowledged from the row's content",
		"frontend/bigtable/resend.go", "!slices.ContainsFunc(write.GetMutations(), isAggregateWrite)", "true",
		"frontend/bigtable", "AddToCellAppliesOnce",
	},
	{
		"aggregate family: an alteration keeps the aggregator",
		"coordinator/schema.go", "family.Aggregator = stored.Aggregator", "",
		"frontend/bigtable", "AggregatorOutlives",
	},
	{
		"aggregate family: a mutation reads every version that it adds to",
		"storage/resolve/versions.go", "newest.timestamp > timestamp", "newest.timestamp < 0",
		"storage/region", "EngineMatchesModel",
	},
}
