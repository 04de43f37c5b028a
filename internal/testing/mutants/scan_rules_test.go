package mutants_test

func init() { mutants = append(mutants, scanMutants...) }

// scanMutants remove one condition of a fast path each.
var scanMutants = []mutant{
	{
		"scan: time range, only the oldest sources are omitted below it",
		"storage/merge/time_range.go", "current.isPassive = current.properties.Timestamps.Max < needed.Min ||", "current.neededTimestamps.Min = needed.Min\n\t\tcurrent.isPassive = current.properties.Timestamps.Max < needed.Min ||",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: time range, a source above it can push out a selected version",
		"storage/merge/time_range.go", ".Timestamps.Max < needed.Min {", ".Timestamps.Max < needed.Min || len(m.cursors) > 0 && selected.End > 0 && m.cursors[len(m.cursors)-1].properties.Timestamps.Min >= selected.End {",
		"storage/merge", "PatchedSeries",
	},
	{
		"scan: time range, one of several suppliers keeps its blocks above it",
		"storage/merge/time_range.go", "\tcase 1:", "\tdefault:",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: time range, a passive source is read at a supplier's key",
		"storage/merge/merger.go", "!bytes.Equal(key, supplierKey) {", "bytes.Equal(key, supplierKey) {\n\t\t\t\t_ = m.moveWinner(nil, nil)\n\t\t\t\tcontinue\n\t\t\t} else {",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: time range, a passive source at a bound is opened there",
		"storage/merge/merger.go", "boundary = m.getBoundaryBefore(m.winner.key)", "_ = m.moveWinner(nil, nil)\n\t\treturn nil",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: time range, a row with several timestamps is combined",
		"storage/merge/time_range.go", " || delta.Flags&row.MultiTimestamp != 0", "",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: time range, a memtable's bound covers every cell",
		"storage/memtable/memtable.go", "maxTimestamp = max(maxTimestamp, cells.Cell.Timestamp)", "_ = cells.Cell",
		"storage/merge", "PatchedSeries",
	},
	{
		"scan: time range, a group's bounds cover every file",
		"storage/merge/group.go", "max(properties.Timestamps.Max, member.Timestamps.Max)", "member.Timestamps.Max",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: run, it ends at a range tombstone",
		"storage/merge/block_run.go", "case key == nil || m.hasReached(key, m.nextBoundary):", "case key == nil:",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: run, it ends before a patch in reverse",
		"storage/merge/block_run.go", "return m.getBoundaryBefore(key)", "return key",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: run, it ends before a patch",
		"protocol/columnar/series.go", "number-run.GetSuffix(start)-1)", "number-run.GetSuffix(start))",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: run, it ends at the bounds of a split file",
		"storage/merge/block_cursor.go", "block, index+entryCount*m.step", "block, max(-1, min(index+(entryCount+1)*m.step, block.GetCount()))",
		"storage/merge", "PatchedSeries",
	},
	{
		"scan: run, a block below the time range is judged by row",
		"storage/merge/block_cursor.go", "selected.Contains(block.MinTimestamp) && ", "",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: run, a block above the time range is judged by row",
		"storage/merge/block_cursor.go", " && selected.Contains(block.MaxTimestamp)", "",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: run, a block with an expired cell is judged by row",
		"storage/merge/block_cursor.go", "isRetained = isRetained && block.MinTimestamp >= minTimestamps[position]", "_ = position",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: run, an expired cell is combined",
		"storage/merge/block_cursor.go", "case timestamp < minTimestamps[position]:", "case false:",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: run, a row without a selected cell is omitted",
		"storage/merge/block_cursor.go", " || !hasDenseColumn && !b.vectors.HasAllColumns()", "",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: run, a row that is not plain is combined",
		"storage/merge/block_cursor.go", "!columnar.HasColumnCells(state) || hasForeignTimestamp", "hasForeignTimestamp",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: run, a record has no timestamp of an unselected cell",
		"storage/merge/block_cursor.go", " && b.writesTimestamps", " && false",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: run, a column with its own timestamps is judged",
		"storage/merge/block_cursor.go", " && column.HasRowTimestamps()", "",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: run, a column with its own TTL is judged",
		"storage/merge/block_cursor.go", "minTimestamps[position] == minTimestamps[firstPosition]", "true",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: run, a row's first cell decides for others only if it is present",
		"storage/merge/block_cursor.go", " && (first.HasOnlyNumbers() || column.HasCodesOf(first))", "",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: run, a block with a row that is not plain is judged by row",
		"storage/merge/block_cursor.go", "|| hasDenseColumn && b.judgeState", "|| b.judgeState",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: run, each block is planned",
		"storage/merge/block_cursor.go", " && b.plannedGeneration == block.Generation", "",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: run, values are omitted on request",
		"storage/merge/scan.go", "if !selection.ReducesCells() && ", "if ",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: patch, it does not replace a newer version",
		"storage/merge/block_cursor.go", " && b.block.GetRowTimestamp(b.index) <= minTimestamp", " && minTimestamp >= 0",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: patch, it replaces only its own columns",
		"storage/merge/block_cursor.go", "string(b.layout) == string(plan.keptLayout) && ", "",
		"storage/merge", "PatchedSeries",
	},
	{
		"scan: patch, older versions remain",
		"storage/merge/block_cursor.go", " && combiner.returnsOneVersion(plan)", "",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: patch, a row with several timestamps is combined",
		"storage/merge/block_cursor.go", " && row.Flags(state)&row.MultiTimestamp == 0", "",
		"storage/merge", "PatchedSeries",
	},
	{
		"scan: patch, a row with several timestamps is decoded whole",
		"protocol/columnar/vectors.go", " || row.Flags(state)&row.MultiTimestamp != 0", "",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: patch, two selected versions need both rows",
		"storage/merge/plan.go", "c.selection.MaxVersions == 1", "c.selection.MaxVersions >= 1",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: unflushed run, it ends before another source's key",
		"storage/merge/copier.go", "!m.hasReached(delta.Key, boundary) && ", "(isCopied || !m.hasReached(delta.Key, boundary)) && ",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: unflushed records, they end before another source's key",
		"storage/merge/records.go", "bytes.Compare(record.Key, r.end) < 0", "bytes.Compare(record.Key, r.end) <= 0",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: unflushed records, an expired cell is combined",
		"storage/merge/records.go", " && minTimestamp >= r.minTimestamp", "",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: unflushed records, a later write is invisible",
		"storage/memtable/snapshot.go", "newest.timestamp > readPoint ||", "readPoint < 0 ||",
		"storage/memtable", "EverySnapshot",
	},
	{
		"scan: unflushed run, an expired cell is combined",
		"storage/merge/copier.go", " && delta.MinTimestamp >= c.minTimestamp", "",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: vector, a sum that may overflow is added by value",
		"protocol/aggregate/accumulator.go", "magnitude > maxSummedMagnitude", "magnitude < 0",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: vector, a negative sum that may overflow is added by value",
		"protocol/aggregate/accumulator.go", "max(^lowest, highest)", "max(lowest, highest)",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: vector, a filtered negative sum that may overflow is added by value",
		"protocol/aggregate/accumulator.go", "(number^number>>63)", "max(number, 0)",
		"protocol/aggregate", "SumNumbers",
	},
	{
		"scan: vector, a sum has the scale of its values",
		"protocol/aggregate/accumulator.go", "scale := max(int(format.MinScale),", "scale := max(int(format.Scale),",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: vector, an exception is parsed",
		"protocol/aggregate/cell_input.go", "} else if c.needsNumbers {", "} else if false {",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: vector, a short integer is refused",
		"protocol/aggregate/cell_input.go", " && format.Length == 8", "",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: vector, a period ends before its boundary",
		"protocol/aggregate/period.go", "seconds < o.endSeconds", "seconds <= o.endSeconds",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: vector, a period ends at a change of the offset",
		"protocol/aggregate/period.go", " && start+length <= o.zoneEndSeconds", "",
		"protocol/aggregate", "PeriodStarts",
	},
	{
		"scan: vector, a group ends within a suffix",
		"protocol/aggregate/batch.go", "case groupBytes <= len(r.batchKey)-r.block.GetRunAt(start).Format.GetLength():", "default:",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: vector, a group ends with its series",
		"protocol/aggregate/batch.go", "seriesEnd >= stop", "seriesEnd >= 0",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: series, only integers of 8 bytes are words",
		"protocol/columnar/series_records.go", "cell.Format != wordFormat", "cell.Kind != KindInteger",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: series, it ends at a row with another code",
		"protocol/columnar/records.go", "maxCount = countEqualElements(codes,", "_ = countEqualElements(codes,",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: series, it ends at a row with a timestamp offset",
		"protocol/columnar/records.go", "maxCount = countEqualElements(offsets,", "_ = countEqualElements(offsets,",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: series, even suffixes end with their run",
		"protocol/columnar/records.go", "d.start+start+count <= run.End", "true",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: seek, a cursor opens where it has skipped to",
		"storage/merge/merger.go", " || m.hasSkipped:", ":",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: seek, a suffix range includes its ends",
		"protocol/columnar/suffix_range.go", "r.Highest < other.Lowest", "r.Highest <= other.Lowest",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: correction, its key is the row's",
		"storage/merge/corrections.go", " !bytes.Equal(r.lastKey, newer.batch.GetKey(entryIndex)) {", " false && bytes.Equal(nil, nil) {",
		"storage/merge", "CorrectedRun",
	},
	{
		"scan: correction, no third source has its row",
		"storage/merge/corrections.go", "end = min(end, m.findEndBeforeOthers(newer))", "_ = end",
		"storage/merge", "CorrectedRun",
	},
	{
		"scan: correction, it is from a newer source",
		"storage/merge/corrections.go", "newerIndex >= m.winnerIndex ||", "newerIndex >= len(m.cursors) ||",
		"storage/merge", "CorrectedRun",
	},
	{
		"scan: correction, a complete one has every column",
		"storage/merge/corrections.go", " || flags != 0 && plan.columnSet != current.vectors.ColumnSet", "",
		"storage/merge", "CorrectedRun",
	},
	{
		"scan: correction, it has no tombstone",
		"storage/merge/corrections.go", "flags&^byte(row.Complete) != 0 || flags != 0 &&", "flags&byte(row.Complete) != 0 &&",
		"storage/merge", "CorrectedRun",
	},
	{
		"scan: correction, it is not older than the cell",
		"storage/merge/corrections.go", " || newer.MinTimestamp < current.block.GetRowTimestamp(index)", "",
		"storage/merge", "CorrectedRun",
	},
	{
		"scan: correction, it is not older than any cell",
		"storage/merge/corrections.go", "current.hasSeveralTimestamps(index) || ", "",
		"storage/merge", "CorrectedRun",
	},
	{
		"scan: correction, it leaves no older version",
		"storage/merge/corrections.go", "r.combiner.returnsOneVersion(rules)", "true",
		"storage/merge", "CorrectedRun",
	},
	{
		"scan: correction, it is within the time range",
		"storage/merge/corrections.go", " || r.combiner.selection.TimeRange.End != 0", "",
		"storage/merge", "CorrectedRun",
	},
	{
		"scan: correction, a reducer decodes again after it",
		"protocol/aggregate/cell_input.go", " || c.correctionCount != vectors.GetCorrectionCount()", "",
		"protocol/aggregate", "SeesACorrection",
	},
	{
		"scan: correction, in a page it replaces every selected cell",
		"storage/merge/corrections.go", "(plan.columnSet != current.vectors.ColumnSet || ", "(",
		"storage/merge", "CorrectedRun",
	},
	{
		"scan: correction, in a page its row has one timestamp",
		"storage/merge/corrections.go", " || current.hasSeveralTimestamps(index))", ")",
		"storage/merge", "CorrectionsOfLongSeries",
	},
	{
		"scan: correction, its entry is passed with its row",
		"storage/merge/block_run.go", "r.correctedIndexes, index)", "r.correctedIndexes, index-1)",
		"storage/merge", "CorrectionsOfLongSeries",
	},
	{
		"scan: stored block, it has no correction",
		"storage/merge/block_run.go", " && current.vectors.GetCorrectionCount() == 0", "",
		"storage/merge", "CorrectedRun|SeriesExpand",
	},
	{
		"scan: series of a reducer, its keys have one length",
		"protocol/aggregate/series.go", "len(key), len(key)", "len(key), row.MaxKeyBytes",
		"protocol/aggregate", "FuzzSeries",
	},
	{
		"scan: series of a reducer, a gathered row has each cell",
		"protocol/aggregate/series.go", "case cell.skippedCount < 0:", "case cell.skippedCount < 0:\nisNumber = true",
		"protocol/aggregate", "FuzzSeries",
	},
	{
		"scan: series of a reducer, a block is entered again after gathered rows",
		"protocol/aggregate/series.go", "r.vectors = nil", "",
		"protocol/aggregate", "FuzzPlan",
	},
	{
		"scan: stored block, the page has all its columns",
		"storage/merge/block_run.go", " && current.vectors.HasAllColumns()", "",
		"storage/merge", "StoredBlockOnly",
	},
	{
		"scan: stored block, it has no tombstone",
		"protocol/columnar/page_block.go", " && b.opaqueRows.stringCount == 0", "",
		"storage/merge", "RowsWithColumnTombstones",
	},
	{
		"scan: patch, a row with tombstones is not plain",
		"protocol/columnar/block.go", "StateEmpty|StateHasTombstones) == 0", "StateEmpty) == 0",
		"storage/merge", "RowsWithColumnTombstones",
	},
	{
		"scan: stored block, its rows have one layout",
		"protocol/columnar/page_block.go", "!b.Columns[index].HasOnlyNumbers()", "index < 0",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: batch, a row with several timestamps keeps its columns",
		"storage/sstable/row_window.go", " || row.Flags(source.GetState(0))&row.MultiTimestamp != 0", "",
		"storage/merge", "PatchedSeries",
	},
	{
		"scan: series, it has one prefix",
		"protocol/columnar/series.go", "k.middles.isEmpty() && k.tails.isEmpty() && ", "",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: block, its columns are selected again for another layout",
		"storage/merge/block_cursor.go", " || b.plannedLayoutGeneration != block.LayoutGeneration", "",
		"storage/merge", "SeriesMatchModel",
	},
	{
		"scan: correction, it is planned again for another block",
		"storage/merge/block_cursor.go", "0, b.correction.layout[:0]", "0, b.correction.layout",
		"storage/merge", "CorrectionsOfLongSeries",
	},
	{
		"scan: short run, it ends before a key of another source",
		"storage/merge/queue.go", "runnerUp.low &^= q.format.indexMask", "",
		"storage/merge", "MatchModel",
	},
	{
		"scan: short run, it ends before a boundary",
		"storage/merge/copier.go", "rowCount < 2 || len(m.nextBoundary) > 0 &&", "rowCount < 2 || false &&",
		"storage/merge", "MatchModel",
	},
	{
		"scan: memtable, a leaf's sibling is found in the current order",
		"storage/memtable/cursor.go", "parent.page.hasOrder(&parent.order) && ", "",
		"storage/memtable", "Split",
	},
	{
		"scan: memtable, the sibling of a full leaf is searched",
		"storage/memtable/cursor.go", " || leaf.count == slotCount", "",
		"storage/memtable", "Split",
	},
	{
		"scan: memtable, a full sibling is searched",
		"storage/memtable/cursor.go", " && leaf.count < slotCount", "",
		"storage/memtable", "Split",
	},
	{
		"scan: series of a reducer, a gathered row precedes the key filter's boundary",
		"protocol/aggregate/series.go", "reachesBoundary && keys", "reachesBoundary && false && keys",
		"protocol/aggregate", "FuzzPlan",
	},
	{
		"scan: series of a reducer, no skipped row is gathered",
		"protocol/aggregate/series.go", " || !keys.isInside", "",
		"protocol/aggregate", "FuzzPlan",
	},
	{
		"a group does not retain the key of a seek",
		"storage/merge/group.go", "key = slices.Clone(key)", "",
		"storage/merge", "SeekingScanReadsEveryFileOfAGroup",
	},
}
