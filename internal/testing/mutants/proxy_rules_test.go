package mutants_test

func init() { mutants = append(mutants, proxyMutants...) }

var proxyMutants = []mutant{
	{
		"a proxied call that equals a running one has a call fingerprint",
		"frontend/bigtable/call_fingerprint.go", "addCall(hash, !isProxied)", "addCall(hash, true)",
		"frontend/bigtable", "ProxiedResendAppliesOnceWhileItsFirstAttemptRuns",
	},
	{
		"a write whose resend follows its proxied call is not sent again",
		"../client/resend.go", "return version != 0 &&", "return false &&",
		"frontend/bigtable", "RunningBatchRepeatsNoEntryOfItsMarkedResend",
	},
	{
		"a proxied first attempt may be as old as its current timestamp",
		"frontend/bigtable/resend.go", "callTime = current.getEarliestCallTime(sources[index], arrivalTime)", "",
		"frontend/bigtable", "ProxiedFirstAttemptThatFollowsItsMarkedResend",
	},
	{
		"the settings of a Java client's connection reveal a proxy",
		"frontend/bigtable/call_fingerprint.go", "!connection.IsJavaLibraryPeer()", "false",
		"frontend/bigtable", "LateFirstAttemptWithoutForwardingHeader",
	},
}
