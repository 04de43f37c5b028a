package mutants_test

func init() { mutants = append(mutants, proxyMutants...) }

var proxyMutants = []mutant{
	{
		"a remote caller without cookies needs a declared address",
		"frontend/bigtable/caller.go", `isLoopbackCaller(ctx) && pingconn`, `pingconn`,
		"frontend/bigtable", "UndeclaredPath",
	},
	{
		"the language of a client agrees with its library",
		"frontend/bigtable/caller.go", `strings.Contains(clientText, language) &&`, `clientText == language &&`,
		"frontend/bigtable", "UndeclaredPath",
	},
	{
		"a token applies to no later table",
		"frontend/bigtable/table_identity.go", `firstAttemptTime != 0 &&`, `firstAttemptTime < 0 &&`,
		"frontend/bigtable", "TokenAppliesToNoLaterTable",
	},
	{
		"a record applies to no later table",
		"frontend/bigtable/table_identity.go", `return w.GetMatchedIssueTime()`, `return 0`,
		"frontend/bigtable", "RecordAppliesToNoLaterTable",
	},
	{
		"the refusal of a token has an unknown outcome",
		"frontend/bigtable/table_identity.go", `return markOutcomeUnknown(err)`, `return err`,
		"frontend/bigtable", "RefusedResendOfAToken",
	},
	{
		"a read continues in no later table",
		"frontend/bigtable/read.go", `extension.BindTable(r.table)`, `_ = extension.BindTable`,
		"frontend/bigtable", "PausedReadContinuesInNoLaterTable",
	},
	{
		"a change stream starts at its call",
		"frontend/bigtable/change_history.go", `min(startTime, lastWrite.Time)`, `lastWrite.Time`,
		"frontend/bigtable", "JustAfterItsCall",
	},
	{
		"a call that is sent once passes no undeclared proxy",
		"frontend/bigtable/repetition.go", `s.hasSingleProxy || hasOwnConnection(ctx)`, `true`,
		"frontend/bigtable", "UndeclaredPath",
	},
	{
		"cookie: each attempt takes its request ids from the cookie",
		"frontend/bigtable/cookie_write.go", `extension.WithSharedID(write.Mutation, write.cookieID, write.cookieTableID)`, `_ = write`,
		"frontend/bigtable", "AttemptsWithOneCookieApplyOnce",
	},
	{
		"cookie: an attempt is not sent to a later table with the same name",
		"frontend/bigtable/cookie.go", `countEntries(sources), tableID}`, `countEntries(sources), 0 * tableID}`,
		"frontend/bigtable", "NoLaterTableWithTheSameName",
	},
	{
		"cookie: a part of a class of entries gets no ids",
		"frontend/bigtable/cookie.go", `count != 0 && count != c.entryCounts[class]`, `false`,
		"frontend/bigtable", "PartlyUnavailableBatch",
	},
	{
		"cookie: a first attempt applies only after its caller has the cookie",
		"frontend/bigtable/cookie.go", `confirmHeaders(ctx))`, `nil)`,
		"frontend/bigtable", "OnceItsCallerHasTheCookie",
	},
	{
		"cookie: a proxy cannot confirm the cookie for its caller",
		"frontend/bigtable/mutate.go", `case !isProxied(ctx):`, `case ctx != nil:`,
		"frontend/bigtable", "OnceItsCallerHasTheCookie",
	},
	{
		"cookie: a refused write cannot apply later",
		"frontend/bigtable/cookie_write.go", `t.cancelRequestIDs(ctx, refused)`, ``,
		"frontend/bigtable", "HoldsForAllAttempts",
	},
	{
		"cookie: the successor of a refused write waits for its cancellation",
		"../client/batch.go", `!entry.write.isSharedID) {`, `true) {`,
		"frontend/bigtable", "WaitsForItsCancellation",
	},
	{
		"cookie: the failure of a whole attempt is an unknown outcome",
		"frontend/bigtable/cookie.go", `err == nil || !hasCookie(ctx)`, `true`,
		"frontend/bigtable", "OverloadedGatewayAnswersACookie",
	},
	{
		"a write without a cookie needs a caller that reaches no other gateway",
		"frontend/bigtable/caller.go", `case !s.isDirect(ctx):`, `case false:`,
		"frontend/bigtable", "WithoutACookieIsRefused",
	},
	{
		"the settings of a connection reveal a proxy",
		"frontend/bigtable/caller.go", `!connection.IsGoOrCLibraryPeer()`, `false`,
		"frontend/bigtable", "WithoutACookieIsRefused",
	},
	{
		"a refusal that precedes the write is compared with the records",
		"frontend/bigtable/mutate.go", `err = s.markRecordedRefusal(ctx, request, sources, err)`, ``,
		"frontend/bigtable", "RefusedResendOfAnAppliedWrite",
	},
}
