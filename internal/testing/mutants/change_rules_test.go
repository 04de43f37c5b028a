package mutants_test

func init() { mutants = append(mutants, changeMutants...) }

var changeMutants = []mutant{
	{
		"a change is delivered only once it is durable",
		"storage/changelog/read.go", "watermark := r.view.Clock.watermark", "watermark := r.view.Clock.time",
		"server", "ChangeWithoutThreeCopies",
	},
	{
		"a feed is not current before an undecided tail",
		"storage/changelog/read.go", "if r.view.HasUndecidedTail {", "if false {",
		"server", "UndecidedTailHoldsTheWatermark",
	},
	{
		"a change time exceeds the previous one",
		"storage/changelog/clock.go", "Stamp{Time: max(c.time+1, clusterTime)}", "Stamp{Time: clusterTime}",
		"server", "ClockRepairIsAChange",
	},
	{
		"a clock step stays while a file has its changes",
		"storage/changelog/clock.go", "startTime = min(startTime, file.FirstChangeTime)", "_ = file",
		"storage/changelog", "ClockStepStays",
	},
	{
		"a flush stores the change time",
		"storage/region/changes.go", "log.TimeMark = max(log.TimeMark, set.frozen.lastChangeTime)", "",
		"server", "WatermarkBindsTheNextOwner",
	},
	{
		"a merged region takes the later change time",
		"storage/changelog/files.go", "TimeMark: max(left.TimeMark, right.TimeMark)", "TimeMark: left.TimeMark",
		"server", "WatermarkBindsTheNextOwner",
	},
	{
		"a merged region has the change files of both",
		"storage/changelog/files.go", "slices.Concat(left.Files, right.Files)", "left.Files",
		"server", "CursorSurvivesEveryTransition",
	},
	{
		"a split clips the change files",
		"storage/region/manifest_split.go", "range clipped.ListAllFiles()", "range clipped.Files",
		"server", "CursorSurvivesEveryTransition",
	},
	{
		"a page ends only between positions",
		"storage/changelog/read.go", "if entry.Position != r.position {", "if true {",
		"storage/changelog", "PagesHaveEachChangeOnce",
	},
	{
		"an ingestion is a change",
		"storage/region/ingest.go", "changes: changes, setsClock", "changes: []*pb.FileReference{changes, nil}[1], setsClock",
		"server", "EveryKindOfWriteIsAChange",
	},
	{
		"a clock repair is a change",
		"storage/region/clock_repair.go", "changes: changes, setsClock", "changes: []*pb.FileReference{changes, nil}[1], setsClock",
		"server", "ClockRepairIsAChange",
	},
	{
		"a change of families is a change",
		"storage/region/schema.go", "changes: changes, setsClock", "changes: []*pb.FileReference{changes, nil}[1], setsClock",
		"server", "EveryKindOfWriteIsAChange",
	},
	{
		"every region reaches a change of families before one passes it",
		"../client/change_feed.go", "slices.ContainsFunc(f.ranges, isBehind)", "isBehind == nil",
		"server", "ChangeOfFamiliesSeparates",
	},
	{
		"a feed with Until yields no report that a change under the former families would follow",
		"../client/change_feed.go", "if hasChanges && r.status", "if false && r.status",
		"server", "UntilDuringChangeOfFamilies",
	},
	{
		"discarding a change file ends the cursors before it",
		"storage/changelog/files.go", "log.StartTime = max(log.StartTime, file.LastChangeTime)", "",
		"server", "CursorOutsideTheRetention",
	},
	{
		"a new retention ends the earlier cursors",
		"storage/region/changes.go", "log.StartTime = log.TimeMark", "",
		"server", "CursorOutsideTheRetention",
	},
	{
		"the change time outlasts the retention",
		"storage/region/changes.go", "&pb.ChangeLog{TimeMark: log.TimeMark}", "nil",
		"server", "NewRetentionStartsAbove",
	},
	{
		"change files are not collected",
		"coordinator/tracker.go", "range manifest.ListAllFiles()", "range manifest.Files",
		"server", "ChangeFilesStayFew",
	},
	{
		"a lost file is a discontinuity",
		"storage/region/changes.go", "hasLoss := r.manifest.ChangeLog.GetHasLostFile()", "hasLoss := false",
		"server", "AcceptedLossOfClosedRecordsOrFiles",
	},
	{
		"lost closed records are a discontinuity",
		"replication/wal/recovery.go", "state.MayHaveLostRecords = kept, true", "state.MayHaveLostRecords = kept, false",
		"server", "AcceptedLossOfClosedRecordsOrFiles",
	},
	{
		"a lost open segment is a discontinuity",
		"replication/wal/tail.go", "slices.ContainsFunc(state.OpenSegments, r.lacksCompleteCopy)", "false",
		"server", "AcceptedLossOfOpenSegments",
	},
	{
		"a discontinuity outlasts the log that it was found in",
		"storage/changelog/clock.go", "= c.lossTime, false,", "= 0, false,",
		"server", "AcceptedLossOfOpenSegments",
	},
	{
		"a cursor beyond the end of a log that a declaration has decided is a discontinuity",
		"replication/wal/tail.go", "state.HasUnconfirmedEnd = true, true", "state.HasUnconfirmedEnd = false, false",
		"server", "PlainDeclarationEndsOnly",
	},
	{
		"a cursor before that end stays valid after a flush",
		"storage/changelog/clock.go", "log.LostTimes = c.lostTimes", "",
		"server", "PlainDeclarationEndsOnly",
	},
	{
		"regions with different unconfirmed times do not merge",
		"server/transition.go", "regions[1].ListUnconfirmedTimes()", "regions[0].ListUnconfirmedTimes()",
		"server", "MergeEndsNoCursor",
	},
	{
		"a feed from time 0 skips no change in unconfirmed times",
		"storage/changelog/read.go", "isSkipped || err != nil", "false && isSkipped || err != nil",
		"storage/changelog", "FeedFromTimeZeroSkipsNoChange",
	},
	{
		"a cursor belongs to one table",
		"../client/change_feed.go", "f.clusterID != target.ClusterID || f.tableID != target.TableID", "false",
		"server", "CursorOfAnotherTable",
	},
	{
		"a restore confirms which snapshot it has cloned",
		"frontend/pointintime/pointintime.go", "!reflect.DeepEqual(actual.Clip(keys), expected)", "reflect.DeepEqual(actual, nil)",
		"frontend/pointintime", "DroppedOrReplacedMeanwhile",
	},
	{
		"a restore refuses an instant inside a clock step",
		"frontend/pointintime/pointintime.go", "if step.Contains(instant) {", "if false {",
		"frontend/pointintime", "InsideAClockStep",
	},
	{
		"a restore applies no change after its instant",
		"storage/changelog/read.go", "min(watermark, cmp.Or(r.query.Until, watermark))", "cmp.Or(watermark)",
		"frontend/pointintime", "RangeRestoreCounts",
	},
	{
		"a restore starts from a snapshot without later changes",
		"frontend/pointintime/pointintime.go", "return position.Time > instant", "return false",
		"frontend/pointintime", "SnapshotThatBeganBefore",
	},
}
