package mutants_test

func init() { mutants = append(mutants, historyMutants...) }

var historyMutants = []mutant{
	{
		"a lease without a region shows no current catalog",
		"server/authorization.go", "isUnexpired := current.lease.IsValid() && slices", "isUnexpired := current.lease.IsValid() || slices",
		"server", "WithoutRegionsRefusesNoGrantedRight",
	},
	{
		"a directory without its mount is not accepted",
		"coordinator/provisional_disks.go", `return server.FindUnmountedDirectory() != "" })`, "return false })",
		"coordinator", "OnlyAMissingMount",
	},
	{
		"no loss of hidden directories is accepted",
		"coordinator/data_loss.go", "cause != nil && (proposal", "false && (proposal",
		"coordinator", "ReturnToEarlierDirectories",
	},
	{
		"an absent server counts beside hidden directories",
		"coordinator/provisional_disks.go", "if !server.Live || server.IsProvisional() {", "if server.IsProvisional() {",
		"coordinator", "NoLossIsAcceptedWhileALastCopy",
	},
	{
		"a stopped server may have hidden directories",
		"coordinator/provisional_disks.go", "(isNamed || server.IsGone())", "(isNamed || true)",
		"coordinator", "CoversNoStoppedServer",
	},
	{
		"a consumer checks each new epoch of its source",
		"frontend/consumer/history.go", "return !isAccepted", "return !isAccepted && false",
		"frontend/replicate", "RestartOfTheSourceAwaitsItsHistory",
	},
	{
		"a new epoch must have the newest change that a consumer has read",
		"frontend/consumer/history.go", "if m == nil {", "if true {",
		"frontend/replicate", "RevertToImagesAfterTheLastPosition",
	},
	{
		"a change stream starts before the error of a region's clock",
		"storage/changelog/read.go", " - v.MaxStampLead.Microseconds()", "",
		"frontend/bigtable", "SmallerClockError",
	},
}
