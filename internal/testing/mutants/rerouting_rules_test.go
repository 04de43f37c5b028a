package mutants_test

func init() {
	mutants = append(mutants, []mutant{
		{
			"a deferred route replaces no newer one",
			"cluster/catalog/locations.go", "containsKey && deferred.Value.GetVersion() >= entry.Value.GetVersion()", "containsKey",
			"cluster/catalog", "DeferredUpdates",
		},
		{
			"a deferred update keeps the one before",
			"cluster/catalog/locations.go", "l.MergeDeferred().base", "l.base",
			"cluster/catalog", "DeferredUpdates",
		},
		{
			"the bounds of a route include the deferred ones",
			"cluster/catalog/locations.go", "l = l.MergeDeferred()\n\treturn l.base.Find", "return l.base.Find",
			"cluster/catalog", "DeferredUpdates",
		},
		{
			"a new poll ends an answered one",
			"../client/poll.go", "p.needsSuccessor = true\n\t\tp.cancelPoll()", "",
			"../client", "ConnectionOfAReturnedServer",
		},
	}...)
}
