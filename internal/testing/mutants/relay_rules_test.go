package mutants_test

func init() {
	mutants = append(mutants, []mutant{
		{
			"relays: an isolated node pauses its searches",
			"network/overlay/search.go", " && !n.isSearchPaused()", "",
			"network/overlay", "ComesToRest",
		},
		{
			"relays: an isolated node pauses its passes for longer",
			"network/overlay/search.go", "isolatedPassPauseFactor * passDuration", "failedPassPauseFactor * passDuration",
			"network/overlay", "ComesToRest",
		},
		{
			"relays: a search that reaches a relay starts no pause",
			"network/overlay/search.go", "!link.hasReachedRelay && n.isPassPaused(link)", "n.isPassPaused(link)",
			"network/overlay", "DeadPeersOfALargeCluster",
		},
	}...)
}
