package mutants_test

func init() { mutants = append(mutants, bigtableMutants...) }

var bigtableMutants = []mutant{
	{
		"change stream: a token does not pass an unsent change with the same position",
		"frontend/bigtable/change_token.go", "getChangePosition(unsent) == sent", "false",
		"frontend/bigtable", "EveryTokenResumes",
	},
	{
		"change stream: a token does not pass what was read of a region",
		"frontend/bigtable/change_token.go", "next = slices.MinFunc([]change.Position{next, getNextPosition(after[0])}, change.Position.Compare)", "",
		"frontend/bigtable", "EveryTokenResumes",
	},
	{
		"change stream: the drop of a family ends the stream",
		"frontend/bigtable/change_stream.go", "len(source.DeletedFamilies) == 0", "true",
		"frontend/bigtable", "FailsInsteadOfSkipping",
	},
	{
		"gateway: each fingerprinted call has its own nonce",
		"frontend/bigtable/call_fingerprint.go", "1+rand.Uint64N(row.MaxCallNonce)", "uint64(0)",
		"frontend/bigtable", "GetDifferentNonces",
	},
	{
		"gateway: every proxied call with a current timestamp has a fingerprint",
		"frontend/bigtable/call_fingerprint.go", "s.recentCalls.addCall(hash, !isProxied)", "s.recentCalls.addCall(hash, true)",
		"frontend/bigtable", "AppliesOnceWhileItsFirstAttemptRuns",
	},
	{
		"gateway: a proxied caller resends no part of a fingerprinted call",
		"frontend/bigtable/call_fingerprint.go", "hasEqualCall || isProxied && classifyError(write.Err) == codes.Unavailable", "hasEqualCall",
		"frontend/bigtable", "BeforeALateProxiedAttempt",
	},
	{
		"gateway: a claim without a record blocks the calls of its own gateway",
		"frontend/bigtable/claim.go", "!isTracked || s.abandoningCount.Load() > 0", "s.abandoningCount.Load() > 0",
		"frontend/bigtable", "AProxyRefusesAfterItApplied",
	},
	{
		"gateway: a write without a record follows a late claim only if its caller is waiting",
		"frontend/bigtable/claim.go", "write.Err = call.CheckCaller(ctx); write.Err == nil", "write.Err == nil",
		"frontend/bigtable", "ReachesItsRegionAfterTheRetryWindow",
	},
	{
		"gateway: a proxied change of a table waits until the proxy has the headers of its reply",
		"frontend/bigtable/pingconn/pingconn.go", "case <-ctx.Done():\n\t\treturn false", "case <-ctx.Done():\n\t\treturn true",
		"frontend/bigtable", "AfterItsHeadersHaveArrived",
	},
	{
		"gateway: a proxied conditional write without a claim waits until the proxy has the headers of its reply",
		"frontend/bigtable/claim.go", "err = preventRepetition(ctx)", "",
		"frontend/bigtable", "RefusedClaimAppliesOnly",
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
		"gateway: a matched call ignores only the claims whose records it has",
		"storage/dedup/claims.go", "origin == claim.AttemptID&row.ClaimOriginMask", "true",
		"frontend/bigtable", "RecordOfAnotherCall",
	},
	{
		"gateway: the manifest has the open claims of forgotten request ids",
		"storage/region/manifest.go", "manifest.OpenClaims = openClaims", "_ = openClaims",
		"frontend/bigtable", "ClaimOutlastsTheRetryWindow",
	},
	{
		"gateway: each resend changes the resend version",
		"storage/dedup/resend.go", "findLastResendTime(t.buckets, id, key)+1", "0",
		"frontend/bigtable", "PauseBeforeTheRepetition",
	},
	{
		"gateway: a matched write succeeds only if the row shows its effect",
		"frontend/bigtable/resend.go", "write.IsMatched && (result.Err == nil || isIDExpired)", "write.IsMatched && isIDExpired",
		"frontend/bigtable", "ResendAfterCrash",
	},
	{
		"gateway: only an unknown outcome consumes an unconfirmed record",
		"frontend/bigtable/pending/call.go", "write.IsMatched && write.isUnknown()", "write.IsMatched",
		"frontend/bigtable", "ResendAfterCrash",
	},
	{
		"gateway: a reply is confirmed only by a later ping",
		"frontend/bigtable/pending/call.go", "if c.isLost || len(c.records) == 0 && c.unreadDigest == 0 && c.onResolved == nil {", "if t.resolveCall(c, !c.isLost); true {",
		"frontend/bigtable", "ResendAfterLostReply",
	},
	{
		"gateway: a duplicate id with another call nonce is skipped",
		"storage/region/write_resend.go", "nonce != executed.mutation.CallNonce", "false",
		"frontend/bigtable", "EqualCallWithTheSameRequestID",
	},
	{
		"gateway: a claim is renewed only while its caller waits",
		"frontend/bigtable/claim.go", " && call.ProbeCaller(ctx)", "",
		"frontend/bigtable", "AbandonedAttemptWhoseClaim",
	},
	{
		"gateway: a claim that has consumed a blocker outlasts a lost reply",
		"frontend/bigtable/claim.go", "isConfirmed || !mayHaveWritten", "true",
		"frontend/bigtable", "ResendAfterALostUnknownOutcome",
	},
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
