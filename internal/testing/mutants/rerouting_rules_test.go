package mutants_test

func init() {
	mutants = append(mutants, []mutant{
		{
			"a deferred route replaces no newer one",
			"cluster/catalog/locations.go", "if deferred.Value.GetVersion() >= entry.Value.GetVersion() {", "if deferred.Value.GetVersion() != 0 {",
			"cluster/catalog", "DeferredUpdates",
		},
		{
			"a deferred update keeps the one before",
			"cluster/catalog/locations.go", "l = l.MergeDeferred()", "",
			"cluster/catalog", "DeferredUpdates",
		},
		{
			"a stall ends an answered poll",
			"../client/poll.go", "p.needsSuccessor = true\n\t\tp.cancelPoll()", "",
			"../client", "StallBeforeTheEndOfAnAnsweredPoll",
		},
	}...)
}
