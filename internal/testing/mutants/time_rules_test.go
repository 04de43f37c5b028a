package mutants_test

func init() { mutants = append(mutants, timeMutants...) }

var timeMutants = []mutant{
	{
		"a merge during a freeze keeps the TTL clock of the region with rows",
		"server/transition.go", "merged.ExpiryLimit = max(right.GetExpiryTime(), 1)", "",
		"server", "MergesWhileExpiryIsFrozen",
	},
	{
		"regions with rows and different frozen clocks do not merge",
		"server/transition.go", "|| left.GetExpiryTime() == right.GetExpiryTime()", "|| true",
		"server", "MergeOnlyAfterAFreeze",
	},
	{
		"an emptied region with retained changes keeps its frozen clock",
		"server/transition.go", "merged.Schema.GetChangeRetention() > 0; {", "false; {",
		"frontend/pointintime", "MergeDuringAFreeze",
	},
	{
		"each freeze has its own checkpoint",
		"cluster/clustertime/keeper.go", "k.checkpointTime == current.checkpointTime {", "false {",
		"testing/timemodel", "Scripts/follows_another",
	},
	{
		"a replay applies the frozen clocks of a later snapshot",
		"frontend/pointintime/expiry_freeze.go", "min(frozen.ExpiryTime, s.times.Instant)", "0",
		"testing/timemodel", "Scripts/before_the_first_snapshot",
	},
	{
		"a frozen clock does not pass the instant of a replay",
		"frontend/pointintime/expiry_freeze.go", "min(frozen.ExpiryTime, s.times.Instant)", "frozen.ExpiryTime",
		"testing/timemodel", "Scripts/before_the_first_snapshot",
	},
	{
		"the result of a replay keeps its frozen clocks",
		"coordinator/admin_restore.go", "parts[index].Manifest.FreezeTime = freezeTime", "",
		"frontend/pointintime", "BeforeTheFirstBaseOfAFreeze",
	},
	{
		"a backward step outside a freeze bounds the TTL clocks",
		"frontend/consumer/clocks.go", "cmp.Or(step.FreezeTime, step.FromMicroseconds)", "step.FreezeTime",
		"frontend/backup", "ExpiryBoundAfterABackwardStep",
	},
	{
		"a bound of the TTL clocks holds for no backup that precedes the outage",
		"frontend/consumer/clocks.go", "part.SnapshotId > b.StepID ||", "true ||",
		"frontend/backup", "UnderFastClocks",
	},
	{
		"the regions of an undropped table start their changes at one time",
		"coordinator/admin_restore.go", "manifest.ChangeLog = &pb.ChangeLog{StartTime: changeTime, TimeMark: changeTime}", "",
		"frontend/replicate", "UndroppedAfterABackwardStep",
	},
}
