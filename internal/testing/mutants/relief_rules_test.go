package mutants_test

func init() { mutants = append(mutants, reliefMutants...) }

var reliefMutants = []mutant{
	{
		"relief: a successor sheds its excess",
		"coordinator/planning/balance.go", "b.planExcessMoves()", "",
		"coordinator", "OverfullSuccessorSheds",
	},
	{
		"relief: a request names live replicas for an owner of 0.6.0",
		"coordinator/balancer.go", "if move.KeepsReplicas && move.GetHomeID() == move.Target.Id {", "if false {",
		"coordinator", "ReliefBesideADeadHolder",
	},
	{
		"relief: the first queue of a long nearly full server counts as noise",
		"coordinator/planning/load.go", "&& !wasLongNearlyFull", "&& (true || wasLongNearlyFull)",
		"coordinator/planning", "LongNearlyFullServer",
	},
	{
		"relief: idle servers are used although most others queue",
		"coordinator/planning/load.go", "minIdleShare = 0.1", "minIdleShare = 1",
		"coordinator/planning", "RelieveAMajorityThatQueues",
	},
	{
		"a replay leaves a silent server at its fence",
		"replication/wal/reader.go", "e.waitForDeparture(readContext, serverID)", "<-readContext.Done()",
		"replication/wal", "ReplayLeavesASilentServerAtItsFence",
	},
	{
		"a small heap gets headroom",
		"base/processors/collector.go", "make([]byte, minHeadroomBytes)", "make([]byte, 1)",
		"base/processors", "SmallHeapWithHeadroom",
	},
}
