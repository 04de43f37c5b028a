package mutants_test

func init() { mutants = append(mutants, confirmationMutants...) }

var confirmationMutants = []mutant{
	{
		"a confirmed read trusts no valid lease",
		"server/routing.go", "!from.needsConfirmation && lessee.IsValid()", "lessee.IsValid()",
		"server", "ConfirmingServer",
	},
	{
		"a confirmed read needs every replica of a segment",
		"cluster/lease/confirmation.go", "count = min(count, link.confirmedCount)", "count = max(count%math.MaxInt64, link.confirmedCount)",
		"cluster/lease", "ConfirmationNeeds",
	},
	{
		"a confirmed read needs an unsealed log",
		"cluster/lease/confirmation.go", "case grant.IsSealed:", "case false:",
		"cluster/lease", "SealedReplicaConfirmsNothing",
	},
}
