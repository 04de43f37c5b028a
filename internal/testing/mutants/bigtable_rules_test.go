package mutants_test

func init() { mutants = append(mutants, bigtableMutants...) }

var bigtableMutants = []mutant{
	{
		"a server timestamp hides no current write",
		"storage/region/write_execute.go", "|| r.getCheckedTimes(executed.mutation, &now).End != 0", "",
		"frontend/bigtable", "WriteFromASlowClock",
	},
	{
		"a manifest keeps the bound of server timestamps",
		"storage/region/server_timestamps.go", "return manifest.ServerTimestampBound\n", "return 0\n",
		"frontend/bigtable", "OriginOfTimestamps",
	},
	{
		"a merge by an earlier release invalidates the bound of server timestamps",
		"storage/region/server_timestamps.go", "|| !hasSameFile", "&& hasSameFile",
		"storage/region", "ServerTimestampBound",
	},
	{
		"a pending server timestamp hides no write",
		"storage/region/server_timestamps.go", "End: r.getServerTimestampBound()}", "End: min(r.getServerTimestampBound(), r.durable.GetReadPoint())}",
		"frontend/bigtable", "BelowAPending",
	},
	{
		"the clock of the gateway marks a current timestamp",
		"storage/region/server_timestamps.go", "cmp.Or(mutation.SenderTime,", "cmp.Or(0,",
		"frontend/bigtable", "AfterAStepOfClusterTime",
	},
	{
		"change stream: a token does not pass an unsent change with the same position",
		"frontend/bigtable/change_token.go", "getChangePosition(unsent) == sent", "false",
		"frontend/bigtable", "EveryTokenResumes",
	},
	{
		"change stream: a token does not pass what was read of a region",
		"frontend/bigtable/change_token.go", "next = slices.MinFunc([]change.Position{next, getNextPosition(after[0])}, change.Position.Compare)", "",
		"frontend/bigtable", "TokenPassesNoUnreadTime",
	},
	{
		"change stream: the drop of a family ends the stream",
		"frontend/bigtable/change_stream.go", "len(source.DeletedFamilies) == 0", "true",
		"frontend/bigtable", "FailsInsteadOfSkipping",
	},
	{
		"gateway: a change that is sent once waits until the proxy has the headers of its reply",
		"frontend/bigtable/pingconn/pingconn.go", "case <-ctx.Done():\n\t\treturn false", "case <-ctx.Done():\n\t\treturn true",
		"frontend/bigtable", "AfterItsHeadersHaveArrived",
	},
	{
		"gateway: a request id is in the file before it is sent",
		"frontend/bigtable/pending/call.go", "write.record.storeID(id)", "",
		"frontend/bigtable", "ResendAfterCrash",
	},
	{
		"gateway: a late request id is sent only if its caller answers a ping",
		"frontend/bigtable/pending/call.go", "return c.checkCallerLiveness(ctx, id)", "return nil",
		"frontend/bigtable", "PauseBeyondTheRetryWindow",
	},
	{
		"gateway: a call that may follow its resend needs a ping",
		"frontend/bigtable/pending/arrivals.go", "slot.otherOffset > sendOffset", "sendOffset < 0",
		"frontend/bigtable", "ResendAtOneGateway",
	},
	{
		"gateway: a matched write succeeds only if the row shows its effect",
		"frontend/bigtable/resend.go", "write.IsMatched && write.Err == nil", "false",
		"frontend/bigtable", "ResendAfterCrash",
	},
	{
		"gateway: only an unknown outcome consumes an unconfirmed record",
		"frontend/bigtable/pending/call.go", "write.IsMatched && write.isUnknown()", "write.IsMatched",
		"frontend/bigtable", "ResendAfterCrash",
	},
	{
		"gateway: a reply is confirmed only by a later ping",
		"frontend/bigtable/pending/call.go", "if c.isLost || len(c.records) == 0 && c.unreadDigest == 0 {", "if t.resolveCall(c, !c.isLost); true {",
		"frontend/bigtable", "ResendAfterLostReply",
	},
	{
		"aggregate family: a resent AddToCell is not acknowledged from the row's content",
		"frontend/bigtable/effect.go", "!slices.ContainsFunc(write.GetMutations(), isAggregateWrite)", "true",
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
