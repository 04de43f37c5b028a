package mutants_test

func init() { mutants = append(mutants, speedMutants...) }

var speedMutants = []mutant{
	{
		"three stalls need no confirmation",
		"coordinator/speed_comparison.go", "stallCount >= minStallCount ||", "",
		"coordinator", "WhateverTheLengthOfItsDelays/responses",
	},
	{
		"a probe of the disk reads a file",
		"replication/filestore/probe.go", "if !isFound {", "if !isFound || true {",
		"coordinator", "WhateverTheLengthOfItsDelays/reads",
	},
	{
		"a lost packet is no late probe",
		"coordinator/speed_probes.go", "time.AfterFunc(hedgeDelay,", "time.AfterFunc(probeTimeout,",
		"coordinator", "RareDelaysEvictNoServer/lost",
	},
	{
		"a displaced server shows its speed before its regions return",
		"coordinator/eviction.go", "h.loads.markUnproven(server.ProcessId)", "",
		"coordinator", "MuchSlowerServerDisplaces",
	},
	{
		"a server that is fenced repeatedly gets no regions",
		"coordinator/loads.go", "|| m.isFlapping.Get(candidate.ProcessId)", "",
		"coordinator", "FencedRepeatedlyGetsNoRegions",
	},
	{
		"an unproven server gets only the regions whose standbys it has",
		"coordinator/loads.go", "2*len(unproven) < len(planner.Eligible)", "len(unproven) < 0",
		"coordinator", "DisplacedServerReplaysNoLog",
	},
	{
		"a server that stays slow after a silence is evicted",
		"coordinator/speed_probation.go", "true, evictionExemption)", "true, maxUnprovenDuration+time.Second)",
		"coordinator", "StaysSlowAfterASilence",
	},
}
