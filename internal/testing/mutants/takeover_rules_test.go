package mutants_test

func init() { mutants = append(mutants, takeoverMutants...) }

var takeoverMutants = []mutant{
	{
		"takeover: the coordinators confirm the expiry first",
		"coordinator/takeover.go", "!waitForClose(waitContext, confirmed)", "false",
		"server", "FencedOwnerWithACoordinatorLease",
	},
	{
		"takeover: the routes commit against the sealed revision of the log",
		"coordinator/takeover.go", "= logTxn.Conditions, logTxn.Puts", "= nil, logTxn.Puts",
		"server", "YieldsToALaterStateOfTheLog",
	},
	{
		"takeover: the routes commit with the final log",
		"coordinator/takeover.go", "= logTxn.Conditions, logTxn.Puts", "= logTxn.Conditions, nil",
		"server", "TakeoverIsOneTransaction",
	},
	{
		"takeover: a successor checks the log of one that did not commit",
		"server/prepare.go", "takeover.FinalLog == nil ||", "true ||",
		"server", "WhoseLogEndsElsewhere",
	},
	{
		"takeover: the checked log must end as announced",
		"replication/wal/reader.go", "&& state.ClosedPosition == assumed.GetClosedPosition()", "",
		"server", "WhoseLogEndsElsewhere",
	},
	{
		"takeover: the announced manifest keeps the inherited logs",
		"server/prepare.go", "append(manifest.Logs, &pb.LogSource", "append(manifest.Logs[:0], &pb.LogSource",
		"server", "SuccessorThatDiesAfterItsFirst",
	},
	{
		"takeover: an equal final log is no proof of the commit",
		"cluster/metastore/replacement.go", "prefix == manifestPrefix && entry.Revision != 0", "entry.Revision != 0",
		"cluster/metastore", "AnotherCommitOfItsFurtherPut",
	},
	{
		"a watch reports only a departure that is newer than the client's catalog",
		"cluster/catalog/service.go", "version := request.LiveVersion;", "version := int64(0);",
		"../client", "WatchOfAStaleServer",
	},
}
