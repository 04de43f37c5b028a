package mutants_test

func init() {
	mutants = append(mutants, []mutant{
		{
			"an id that could not be retained is refused",
			"storage/dedup/horizon.go", "return h.checkLead(issueTime, now, maxRetainedLead)", "return nil",
			"storage/dedup", "TooFarAheadToBeRetained",
		},
		{
			"an accepted id in a forgotten range is stored",
			"storage/dedup/horizon.go", "|| now == 0 || h.hasLapsed(forgotten, issueTime, now)", "",
			"storage/region", "CurrentRequestIDInALongForgottenRange",
		},
		{
			"the floor rises over a forgotten range",
			"storage/dedup/horizon.go", "h.Floor = max(h.Floor, h.Forgotten[0].End)", "",
			"storage/region", "AcrossABackwardStep",
		},
		{
			"a forgotten range refuses current ids",
			"storage/dedup/horizon.go", "!isWithinRetainedLead(forgotten.End, now) && issueTime-h.getAcceptedTime(now) <=", "issueTime-now <=",
			"storage/region", "AcrossABackwardStep",
		},
		{
			"a request id is bound to its row",
			"storage/dedup/find.go", "id = boundID", "_ = boundID",
			"storage/region", "SharedRequestID",
		},
		{
			"a node of another cluster executes no request",
			"network/rpc/identify.go", "case e.ClusterID != 0 &&", "case false &&",
			"server", "AnotherCluster|StalePeerAddresses",
		},
		{
			"a node at another's address executes no request",
			"network/rpc/identify.go", "case e.Address != actual.Address && !isAlias:", "case false && !isAlias:",
			"server", "StalePeerAddresses",
		},
	}...)
}
