package mutants_test

func init() { mutants = append(mutants, consumerMutants...) }

var consumerMutants = []mutant{
	{
		"a copy admits no write without its token",
		"server/write.go", "return owned, s.checkWriter(target.TableID, writerToken)", "return owned, nil",
		"frontend/replicate", "CopyRefusesEveryOtherWriter",
	},
	{
		"a copy refuses the restore of a range",
		"coordinator/admin_restore.go", "err = cmp.Or(err, protection.CheckWriter(table, 0))", "",
		"frontend/replicate", "CopyRefusesEveryOtherWriter",
	},
	{
		"a change of a copy's families or token needs its token",
		"coordinator/schema.go", "if changesDefinition || alter.WriterToken != 0 || newToken != 0 || alter.MinSourceClock != 0 {", "if changesDefinition && false {",
		"frontend/replicate", "EarlierWriterChangesNothing",
	},
	{
		"a write that has waited passes its guard again",
		"storage/region/write_deferred.go", "copied := new(*original)", "copied := new(*original); copied.guard = nil",
		"storage/region", "GuardRefusesAHeldWrite",
	},
	{
		"a new writer token waits for every server",
		"coordinator/admin_tables.go", " || alter.NewWriterToken != nil || ", " || ",
		"frontend/replicate", "NewTokenWaits",
	},
	{
		"a superseded process does not take the token back",
		"frontend/replicate/replicate.go", "case !isFirst && !r.ownsCopy(info):", "case false:",
		"frontend/replicate", "LaterProcessEndsAnEarlierOne",
	},
	{
		"the progress of a copy is replaced by compare-and-swap",
		"frontend/replicate/progress.go", "mutation.If(client.ColumnEquals(progressFamily, versionQualifier, s.version))",
		"mutation.If(client.ColumnExists(progressFamily, versionQualifier))",
		"frontend/replicate", "EarlierWriterChangesNothing",
	},
	{
		"a pending round is repeated as a whole",
		"frontend/replicate/round.go", "if end == nil {", "if true {",
		"frontend/replicate", "RepeatedRoundShowsNoEarlierState",
	},
	{
		"a repeated round deletes no range after its rows",
		"frontend/replicate/round.go", "end := w.progress.Pending", "end := w.progress.Pending; w.progress.HasAppliedRanges = false",
		"frontend/replicate", "RepeatedRoundShowsNoEarlierState",
	},
	{
		"a round drops the rows that a later range deletes",
		"frontend/replicate/collapse.go", "isDeleted[index] || index < deletionIndex", "false",
		"frontend/replicate", "CopyEqualsTheSource",
	},
	{
		"a protected copy applies no later part of a refused deletion",
		"frontend/replicate/checked_deletion.go", "if isLaterPart || ", "if isLaterPart && false || ",
		"frontend/replicate", "LaterPartsThatArriveBeforeTheFirst",
	},
	{
		"a protected copy refuses a deletion without a recorded check",
		"frontend/replicate/checked_deletion.go", "check.Result == change.CheckPassed", "check.Result <= change.CheckPassed",
		"frontend/replicate", "DeletesSeveralRanges",
	},
	{
		"a protected copy refuses an unprotected copy as its source",
		"frontend/replicate/protection.go", "if !w.isSourceCopy && ", "if ",
		"frontend/replicate", "OfAnUnprotectedCopyIsRefused",
	},
	{
		"a later part of a deletion can have an earlier time after a backward step",
		"frontend/replicate/checked_deletion.go", "if first.Time <= step.End {", "if false {",
		"frontend/replicate", "LaterPartsThatArriveBeforeTheFirst",
	},
	{
		"an accepted data loss ends the replication into its cluster",
		"coordinator/data_loss.go", "table.Follower.MayHaveLostData = true", "",
		"frontend/replicate", "DataLossInTheDestination",
	},
	{
		"a copy reads the cells that expired before it raised a TTL",
		"frontend/replicate/raised_ttl.go", "if len(w.progress.EarlierTTLs) == 0 {", "if true {",
		"frontend/replicate", "CellsOfARaisedTTL",
	},
	{
		"a raised TTL copies no cell of a later round",
		"frontend/replicate/raised_ttl.go", "delete(isUnchanged, getAddress(later.Key, cell))", "_ = cell",
		"frontend/replicate", "CellsOfARaisedTTL",
	},
	{
		"a promotion names the keys of a write that spans rounds",
		"frontend/replicate/progress.go", "if position.Index > 0 {", "if false {",
		"frontend/replicate", "PromotionNamesTheKeys",
	},
	{
		"a missing segment does not shorten the latest restore",
		"frontend/backup/replay.go", "case covered.hasGap:", "case false:",
		"frontend/backup", "MissingOrDamagedSegment",
	},
	{
		"a restore replays no change after its instant",
		"frontend/backup/replay.go", "changes, _ = r.end.SplitChanges(changes)", "",
		"frontend/backup", "EveryCoveredInstant",
	},
	{
		"a restore replays no change that its backup has",
		"frontend/backup/replay.go", "_, changes = r.after.SplitChanges(changes)", "",
		"frontend/backup", "RestoreSkipsTheChanges",
	},
	{
		"a restore of a backup refuses an instant inside a clock step",
		"frontend/backup/replay.go", "case stepErr != nil && !requested.IsZero():", "case false:",
		"frontend/backup", "CoveredInstantInsideAClockStep",
	},
	{
		"the latest restore has the writes of a clock step",
		"frontend/backup/replay.go", "case stepErr != nil:", "case false:",
		"frontend/backup", "CoveredInstantInsideAClockStep",
	},
	{
		"a replay expires cells before it raises a TTL",
		"frontend/pointintime/replay.go", "s.expireRanges(ctx, expiries)", "s.expireRanges(ctx, expiries[:0])",
		"frontend/backup", "RestoreReplaysFamilies",
	},
	{
		"a prune keeps the segment that ends after a kept backup",
		"frontend/backup/prune_segments.go", "parsed.endTime <=", "parsed.startTime <=",
		"frontend/backup", "EveryCoveredInstant",
	},
	{
		"only a later backup excuses a gap in the segments",
		"frontend/backup/follow.go", "if base != nil {", "if base != nil && time.Since(time.UnixMicro(base.UnixMicroseconds)) < time.Minute {",
		"frontend/backup", "FollowerFailsOutsideTheRetention",
	},
}
