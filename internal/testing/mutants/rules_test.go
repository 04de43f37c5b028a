package mutants_test

var mutants = []mutant{
	{
		"a write's reply needs a valid lease",
		"server/write.go", "if !o.owner.holder.IsValid() {", "if false {",
		"server", "WriteThatCompletesAfterTheLease",
	},
	{
		"the holder gives up a margin for clock drift",
		"cluster/lease/holder.go", "*driftMarginPercent/100", "*0",
		"cluster/lease", "LeaseOnASlowClock",
	},
	{
		"sources and read point are current together",
		"storage/region/sources.go", "if r.sources.Load() != set {", "if false {",
		"storage/region", "ReplacedSources",
	},
	{
		"the log is not truncated after an unflushed close",
		"server/incarnation.go", "if n.ctx.Err() != nil { return } n.log.Truncate(", "n.log.Truncate(",
		"server", "ClosedUnflushed",
	},
	{
		"a compaction records its time",
		"storage/region/compact.go", "manifest.TimestampMark = max(manifest.TimestampMark, readPoint)", "",
		"storage/region", "RegionClockStaysAfterACompaction",
	},
}
