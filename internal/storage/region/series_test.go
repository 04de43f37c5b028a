package region_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
	"github.com/kobalt-grid/regiondb/internal/testing/model"
	"github.com/kobalt-grid/regiondb/internal/testing/regiontest"
)

var (
	firstSeriesSeed = flag.Uint64("first-series-seed", 0, "first seed of TestSeriesMatchModel")
	seriesSeedCount = flag.Uint64("series-seeds", 4, "number of seeds of TestSeriesMatchModel")
)

// TestSeriesMatchModel is TestEngineMatchesModel for thousands of regular rows, which reach key runs, copied blocks,
// vector aggregates, compact pages and skipping by time. It ends with a purge, after which no file may hold a deleted cell.
func TestSeriesMatchModel(t *testing.T) { runSeriesSeeds(t, 1) }

// Frequent splits and merges interleave the windows, tombstones and purge marks of several regions.
func TestSeriesOfMergedRegionsMatchModel(t *testing.T) { runSeriesSeeds(t, 7) }

func runSeriesSeeds(t *testing.T, transitionWeight int) {
	for seed := *firstSeriesSeed; seed < *firstSeriesSeed+*seriesSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runSeriesComparison(t, seed, transitionWeight) })
		})
	}
}

// seriesStepTime passes with each step of a seriesComparison, in microseconds.
const seriesStepTime = 6 * hour

type seriesComparison struct {
	*comparison
	series  seriesGenerator
	version clusterversion.Cache
	columns []seriesColumn
	// readingCount readings of each series have been appended.
	readingCount int
	// timestamps has some that cells were written with.
	timestamps []int64
	wideKeys   []string
	// deletedCells has the cells that a deletion has removed, unless they were written again.
	deletedCells map[cellIdentity]bool
	// snapshot is nil, or an earlier manifest of the region with snapshotKeys, which then had snapshotRows.
	snapshot     *pb.Manifest
	snapshotKeys row.Range
	snapshotRows []model.Row
}

type seriesColumn struct {
	row.Column
	valueStyle int
}

type cellIdentity struct {
	key, family, qualifier string
	timestamp              int64
}

func identifyCell(key string, cell row.Cell) cellIdentity {
	return cellIdentity{key, string(cell.Family), string(cell.Qualifier), cell.Timestamp}
}

func runSeriesComparison(t *testing.T, seed uint64, transitionWeight int) {
	random := rand.New(rand.NewPCG(seed, 1))
	c := &seriesComparison{
		comparison: &comparison{t: t, clock: regiontest.NewManualClock(startTime), generator: generator{Rand: random, now: startTime}},
		series:     newSeriesGenerator(random), timestamps: []int64{startTime}, deletedCells: map[cellIdentity]bool{},
	}
	c.fixture = regiontest.NewFixture(region.Config{
		Policy: compaction.Policy{WindowDuration: time.Duration(drawElement[int64](random, 3, 12)*seriesStepTime) * time.Microsecond, MinWindowBytes: 1, MaxOverlapPercent: drawElement[uint64](random, 0, 1000)},
		Clock:  &regiontest.Clock{Clock: c.clock}, BlockBytes: drawElement(random, 256, 1024, 0), SelectsCodecAtRandom: c.drawChance(40), GetClusterVersion: c.version.Get,
	})
	defer func() { c.fixture.Close() }()
	c.fixture.Engine.SetCompactionPaused(true)
	for _, name := range [][2]string{{"a", "kwh"}, {"a", ""}, {"b", "state"}, {"b", "\x00"}}[:1+c.IntN(4)] {
		styleCount := drawElement(random, decimalStyleCount+integerStyleCount, valueStyleCount)
		c.columns = append(c.columns, seriesColumn{row.Column{Family: []byte(name[0]), Qualifier: []byte(name[1])}, c.IntN(styleCount)})
	}
	c.schema = c.drawSeriesSchema(1)
	c.model = model.NewTable(c.schema)
	first, err := c.fixture.CreateRegion(row.Range{}, c.schema)
	require.NoError(t, err)
	c.regions = []*regiontest.Region{first}

	var steps []func()
	for _, step := range []struct {
		weight int
		run    func()
	}{
		{10, c.appendReadings}, {8, c.patchReadings}, {2, c.rewriteReadings}, {3, c.deleteReadings}, {drawElement(random, 0, 8), c.changeWideRows}, {14, c.flushSeries}, {8, c.compareSeriesReads},
		{8, func() { require.NoError(t, c.drawRegion().RunDuePlan()) }},
		{2, func() { require.NoError(t, c.drawRegion().BeginPurge(t.Context())) }},
		{2, func() { require.NoError(t, c.drawRegion().Compact(t.Context())) }},
		{4, func() { require.NoError(t, c.drawRegion().CompactNewerFiles(t.Context(), c.IntN(4), 1+c.IntN(3))) }},
		{transitionWeight, c.splitSeries}, {transitionWeight, c.coalesceRegions}, {1, c.restartSeries}, {drawElement(random, 0, 1, 3), c.changeSeriesSchema},
		{drawElement(random, 0, 5), c.restoreSeries},
	} {
		steps = append(steps, slices.Repeat([]func(){step.run}, step.weight)...)
	}
	upgradeStep := drawElement(random, 0, 0, 0, 30)
	for step := range 90 {
		if step == upgradeStep {
			c.version.Raise(clusterversion.V4)
		}
		c.advanceClock(seriesStepTime)
		c.synchronizeClocks()
		steps[c.IntN(len(steps))]()
		for _, current := range c.regions {
			if len(current.GetManifest().Files) >= 70 { // At 80 the region refuses ingestions, and compaction is paused.
				require.NoError(t, current.Compact(t.Context()))
			}
		}
	}
	c.compareSeriesReads()
	c.requireErasure()
	c.compareSeriesReads()
}

func (c *seriesComparison) drawSeriesSchema(version uint64) *pb.Schema {
	schema, hasTTL := &pb.Schema{Version: version}, c.drawChance(60)
	for _, name := range []string{"a", "b"} {
		family := &pb.Family{Name: name, MaxVersions: drawElement[uint32](c.Rand, 1, 1, 2, 0)}
		if hasTTL && c.drawChance(90) {
			family.TtlMicroseconds, family.MinVersions = drawElement[int64](c.Rand, 20, 45, 100)*seriesStepTime+second/2, drawElement[uint32](c.Rand, 0, 0, 0, 0, 0, 1)
		}
		schema.Families = append(schema.Families, family)
	}
	return schema
}

func (c *seriesComparison) drawRegion() *regiontest.Region { return drawElement(c.Rand, c.regions...) }

func (c *seriesComparison) drawSeriesKey() []byte {
	return []byte(c.series.drawNearKey(c.series.formatKey(c.IntN(c.series.seriesCount), c.IntN(c.readingCount+1))))
}

func (c *seriesComparison) drawSeriesRange() row.Range {
	series, reading := c.IntN(c.series.seriesCount), c.IntN(c.readingCount+1)
	keys := []string{c.series.formatKey(series, reading), c.series.formatKey(series+c.IntN(5)/4, reading+c.IntN(1<<c.IntN(10)))}
	keys[0], keys[1] = c.series.drawNearKey(keys[0]), c.series.drawNearKey(keys[1])
	return row.Range{Start: []byte(slices.Min(keys)), End: []byte(slices.Max(keys))}
}

func (c *seriesComparison) drawTimestamp() int64 {
	return max(drawElement(c.Rand, c.timestamps...)+c.Int64N(3)-1, 1)
}

// drawWriter returns a function for the cells of a reading. Those of one function share their irregularities.
func (c *seriesComparison) drawWriter(firstReading int) func(reading int) []row.Operation {
	base := drawElement(c.Rand, c.now-seriesStepTime, c.now-seriesStepTime, c.now-seriesStepTime, c.drawTimestamp(), 1)
	slope, jitter := drawElement[int64](c.Rand, 0, 1, second, 40*second), drawElement[int64](c.Rand, 1, 1, 1000)
	irregularPercent, absentPercent, offset := drawElement(c.Rand, 0, 0, 1, 10), drawElement(c.Rand, 0, 0, 0, 3, 60), drawElement(c.Rand, 0, 0, 0, 5, hour)
	return func(reading int) (operations []row.Operation) {
		timestamp := min(base+slope*int64(reading-firstReading)+c.Int64N(jitter), c.now)
		if c.drawChance(irregularPercent) && c.drawChance(20) {
			timestamp = c.drawTimestamp()
		}
		for index, column := range c.columns {
			if !c.drawChance(absentPercent) || index == len(c.columns)-1 && len(operations) == 0 {
				operations = append(operations, row.Operation{
					Kind: row.SetCell, Family: column.Family, Qualifier: column.Qualifier, Timestamp: max(timestamp-offset*int64(index%2), 0),
					Value: []byte(c.series.drawValue(column.valueStyle, reading, c.drawChance(irregularPercent))),
				})
			}
		}
		if reading == firstReading || c.drawChance(1) {
			c.timestamps = append(c.timestamps, timestamp)
		}
		return operations
	}
}

// applyToSeriesModel also maintains deletedCells.
func (c *seriesComparison) applyToSeriesModel(key string, operations []row.Operation) {
	for _, operation := range operations {
		finishTracking := func() {
			delete(c.deletedCells, cellIdentity{key, string(operation.Family), string(operation.Qualifier), operation.Timestamp})
		}
		if operation.Kind != row.SetCell {
			finishTracking = c.trackDeletion(row.Range{Start: []byte(key), End: []byte(key + "\x00")})
		}
		_, err := c.model.Mutate(key, &row.Mutation{Operations: []row.Operation{operation}})
		require.NoError(c.t, err)
		finishTracking()
	}
}

// trackDeletion returns a function that adds to deletedCells what keys have lost since this call.
func (c *seriesComparison) trackDeletion(keys row.Range) func() {
	markCells := func(rows []model.Row, isDeleted bool) {
		for _, marked := range rows {
			for _, cell := range marked.Cells {
				c.deletedCells[identifyCell(marked.Key, cell)] = isDeleted
			}
		}
	}
	previousRows := c.model.Scan(keys, &row.Selection{})
	return func() {
		markCells(previousRows, true)
		markCells(c.model.Scan(keys, &row.Selection{}), false)
	}
}

// rowList is a region.MutationReader.
type rowList struct {
	keys       []string
	operations map[string][]row.Operation
}

func (l *rowList) PeekKey() ([]byte, error) {
	if len(l.keys) == 0 {
		return nil, nil
	}
	return []byte(l.keys[0]), nil
}

func (l *rowList) ReadMutation() (*row.Mutation, error) {
	key := l.keys[0]
	l.keys = l.keys[1:]
	return &row.Mutation{Operations: l.operations[key]}, nil
}

func (c *seriesComparison) writeRows(operations map[string][]row.Operation, mayIngest bool) {
	isIngested := mayIngest && c.drawChance(50)
	for _, target := range c.regions {
		keys := slices.DeleteFunc(slices.Sorted(maps.Keys(operations)), func(key string) bool { return c.getRegion([]byte(key)) != target })
		for _, key := range keys {
			c.applyToSeriesModel(key, operations[key])
			if !isIngested {
				_, err := target.Apply(row.RequestID{}, []byte(key), &row.Mutation{Operations: operations[key]})
				require.NoError(c.t, err)
			}
		}
		if isIngested && len(keys) > 0 {
			ingestion, err := target.BeginIngestion(c.t.Context())
			require.NoError(c.t, err)
			require.NoError(c.t, ingestion.AddRows(&rowList{keys, operations}))
			require.NoError(c.t, ingestion.Commit(newRequestID(c.now, c.Uint64()), nil))
			ingestion.Release()
		}
	}
}

func (c *seriesComparison) writeReadings(start, end int) {
	drawCells, gapPercent, operations := c.drawWriter(start), drawElement(c.Rand, 0, 0, 1, 15), map[string][]row.Operation{}
	for series := range c.series.seriesCount {
		for reading := start; reading < end; reading++ {
			if !c.drawChance(gapPercent) {
				operations[c.series.formatKey(series, reading)] = drawCells(reading)
			}
		}
	}
	c.writeRows(operations, true)
}

func (c *seriesComparison) appendReadings() {
	start := c.readingCount
	c.readingCount += 10 + c.IntN(1400/c.series.seriesCount)
	c.writeReadings(start, c.readingCount)
}

func (c *seriesComparison) rewriteReadings() {
	start := c.IntN(c.readingCount + 1)
	c.writeReadings(start, start+c.IntN(600/c.series.seriesCount))
}

func (c *seriesComparison) patchReadings() {
	operations, mayIngest, deletionPercent := map[string][]row.Operation{}, true, drawElement(c.Rand, 0, 30, 100)
	for range 1 << c.IntN(8) {
		key, column := string(c.drawSeriesKey()), drawElement(c.Rand, c.columns...)
		operations[key] = c.drawWriter(0)(c.IntN(2))
		if !c.drawChance(deletionPercent) {
			continue
		}
		deletion := drawElement(c.Rand, deleteRow(), row.Operation{Kind: row.DeleteFamily, Family: column.Family}, row.Operation{Kind: row.DeleteColumn, Family: column.Family, Qualifier: column.Qualifier})
		if deletion.Kind == row.DeleteColumn && c.drawChance(5) {
			deletion.TimeRange, mayIngest = row.TimeRange{Start: c.drawTimestamp()}, false
		}
		operations[key] = append([]row.Operation{deletion}, operations[key][:c.IntN(3)/2]...)
	}
	c.writeRows(operations, mayIngest)
}

// changeWideRows gives rows more cells than a merge holds at once, or deletes a part of those that have them.
func (c *seriesComparison) changeWideRows() {
	operations := map[string][]row.Operation{}
	for _, key := range c.wideKeys {
		family := []byte(drawElement(c.Rand, "a", "b"))
		if deletion := drawElement(c.Rand, deleteRow(), row.Operation{Kind: row.DeleteFamily, Family: family}, row.Operation{Kind: row.DeleteColumn, Family: family, Qualifier: []byte("w1")}); c.drawChance(40) {
			operations[key] = []row.Operation{deletion}
		}
	}
	key := string(c.drawSeriesKey())
	if len(c.wideKeys) > 0 && c.drawChance(40) {
		key = drawElement(c.Rand, c.wideKeys...)
	}
	for index := range drawElement(c.Rand, 10, 40, 90) {
		operations[key] = append(operations[key], row.Operation{
			Kind: row.SetCell, Family: []byte(drawElement(c.Rand, "a", "b")), Qualifier: fmt.Append(nil, "w", index), Timestamp: c.now - int64(index), Value: make([]byte, 2000),
		})
	}
	c.wideKeys = append(c.wideKeys, key)
	c.writeRows(operations, true)
}

func (c *seriesComparison) deleteReadings() {
	keys := c.drawSeriesRange()
	keys = keys.Intersect(row.Range{End: c.getRegion(keys.Start).Route.EndKey})
	defer c.trackDeletion(keys)()
	c.executeRequest(&request{id: newRequestID(c.now, c.Uint64()), keys: keys})
}

// restoreSeries takes a snapshot, or else restores a range of it.
func (c *seriesComparison) restoreSeries() {
	keys := drawElement(c.Rand, c.drawSeriesRange(), c.drawSeriesRange(), c.snapshotKeys)
	if c.snapshot == nil {
		c.flushSeries()
		source := c.getRegion(keys.Start)
		c.snapshot, c.snapshotKeys = source.GetManifest(), row.Range{Start: source.Route.StartKey, End: source.Route.EndKey}
		c.snapshotRows = c.model.Scan(c.snapshotKeys, &row.Selection{})
		return
	}
	keys = keys.Intersect(c.snapshotKeys)
	target := c.getRegion(keys.Start)
	if keys = keys.Intersect(row.Range{End: target.Route.EndKey}); keys.IsEmpty() {
		return
	}
	_, err := target.RestoreRangeOnce(c.t.Context(), c.Uint64()|1, newRequestID(c.now, c.Uint64()), keys, c.snapshot, change.DeletionCheck{}, nil)
	require.NoError(c.t, err)
	finishTracking := c.trackDeletion(keys)
	c.model.DeleteRange(keys)
	finishTracking()
	for _, restored := range c.snapshotRows {
		for _, cell := range restored.Cells {
			if keys.Contains([]byte(restored.Key)) {
				c.applyToSeriesModel(restored.Key, []row.Operation{{Kind: row.SetCell, Family: cell.Family, Qualifier: cell.Qualifier, Timestamp: cell.Timestamp, Value: cell.Value}})
			}
		}
	}
	c.snapshot = drawElement(c.Rand, c.snapshot, nil)
}

func (c *seriesComparison) flushSeries() {
	for _, flushed := range c.regions {
		require.NoError(c.t, flushed.Flush(c.t.Context()))
	}
}

func (c *seriesComparison) splitSeries() {
	key := c.drawSeriesKey()
	if index := c.findRegion(key, false); !slices.Equal(key, c.regions[index].Route.StartKey) {
		left, right, err := c.fixture.SplitRegion(c.regions[index], key)
		require.NoError(c.t, err)
		c.regions = slices.Replace(c.regions, index, index+1, left, right)
	}
}

func (c *seriesComparison) restartSeries() {
	synctest.Wait()
	c.snapshot = nil
	c.fixture.CollectGarbage()
	c.fixture.Crash(0)
	c.fixture.Engine.SetCompactionPaused(true)
	for index, crashed := range c.regions {
		var err error
		c.regions[index], err = c.fixture.Recover(crashed)
		require.NoError(c.t, err)
	}
}

func (c *seriesComparison) changeSeriesSchema() {
	lowered := proto.CloneOf(c.schema)
	lowered.Version++
	family := drawElement(c.Rand, lowered.Families...)
	family.TtlMicroseconds = cmp.Or(family.TtlMicroseconds/seriesStepTime*3/4, 60)*seriesStepTime + second/2
	c.schema, c.snapshot = drawElement(c.Rand, lowered, c.drawSeriesSchema(lowered.Version)), nil
	c.model.SetSchema(c.schema)
	for _, changed := range c.regions {
		require.NoError(c.t, changed.SetSchema(c.t.Context(), c.schema))
	}
}

func (c *seriesComparison) drawSeriesSelection() *row.Selection {
	selection := &row.Selection{MaxVersions: drawElement[uint32](c.Rand, 0, 1, 1, 2), KeysOnly: c.drawChance(10)}
	if column := drawElement(c.Rand, c.columns...); c.drawChance(30) {
		selection.Columns = []row.Column{column.Column}
	} else if c.drawChance(20) {
		selection.Families = [][]byte{column.Family}
	}
	if first, second := c.drawTimestamp(), c.drawTimestamp(); c.drawChance(60) {
		start, end := min(first, second), max(first, second)+1
		selection.TimeRange = drawElement(c.Rand, row.TimeRange{Start: start, End: end}, row.TimeRange{Start: first}, row.TimeRange{End: first}, row.TimeRange{Start: first, End: first + 1 + c.Int64N(hour)})
	}
	return selection
}

// scanPages calls readPage after each page of keys. resetPage prepares each attempt.
func (c *seriesComparison) scanPages(keys row.Range, reverse bool, selection *row.Selection, resetPage, readPage func(*row.PageBuilder)) {
	limits := region.ScanLimits{RowCount: drawElement(c.Rand, 0, 0, 0, 7, 33, 257, 1025), Bytes: drawElement(c.Rand, 0, 0, 3000, 40_000)}
	cursor := &keys.Start
	if reverse {
		cursor = &keys.End
	}
	for isEnd := false; !isEnd; {
		var page row.PageBuilder
		resetPage(&page)
		view := c.regions[c.findRegion(*cursor, reverse)].AcquireView()
		resumeKey, isLastPage, err := view.Scan(keys, reverse, limits, selection, &page, c.drawChance(80))
		view.Release()
		if !errors.Is(err, region.ErrWouldBlock) {
			require.NoError(c.t, err)
			require.LessOrEqual(c.t, page.GetRowCount(), cmp.Or(limits.RowCount, page.GetRowCount()))
			if reducer, isReduced := page.GetReducer().(*aggregate.Reducer); isReduced && reducer.InvalidKey == nil {
				resumeKey, isLastPage = reducer.GetResumeKey(keys, resumeKey, isLastPage)
			}
			readPage(&page)
			*cursor, isEnd = resumeKey, isLastPage
		}
	}
}

func (c *seriesComparison) compareSeriesScan(keys row.Range, selection *row.Selection) {
	var rows []decodedRow
	reverse, permitsSeries := c.drawChance(40), c.drawChance(50)
	c.scanPages(keys, reverse, selection, func(page *row.PageBuilder) { page.PermitsSeries = permitsSeries }, func(page *row.PageBuilder) {
		var reader row.PageReader
		var plain row.PageBuilder
		for reader.ResetWithSeries(page.GetPage(), new(columnar.SeriesDecoder)); reader.Next(); {
			plain.AppendRow(&reader.Row)
		}
		require.NoError(c.t, reader.Err())
		page = &plain
		rows = append(rows, decodePage(c.t, page)...)
	})
	if reverse {
		slices.Reverse(rows)
	}
	c.requireSameRows(c.model.Scan(keys, selection), rows, "scan %q, reverse=%t, series=%t, selection %+v", keys, reverse, permitsSeries, selection)
}

// requireSameRows is requireEqualRows from the first difference on.
func (c *seriesComparison) requireSameRows(expectedRows []model.Row, rows []decodedRow, message ...any) {
	for len(rows) > 0 && len(expectedRows) > 0 && rows[0].key == expectedRows[0].Key && slices.EqualFunc(rows[0].cells, expectedRows[0].Cells, func(left, right row.Cell) bool {
		return identifyCell("", left) == identifyCell("", right) && slices.Equal(left.Value, right.Value)
	}) {
		expectedRows, rows = expectedRows[1:], rows[1:]
	}
	c.requireEqualRows(expectedRows[:min(len(expectedRows), 3)], rows[:min(len(rows), 3)], message...)
}

func (c *seriesComparison) compareSeriesReads() {
	c.compareSeriesScan(row.Range{}, &row.Selection{})
	for range 3 {
		c.compareSeriesScan(row.Range{}, c.drawSeriesSelection())
		c.compareAggregate(row.Range{})
	}
	for range 8 {
		c.compareSeriesScan(c.drawSeriesRange(), c.drawSeriesSelection())
		c.compareAggregate(c.drawSeriesRange())
	}
	for range 30 {
		key, selection := c.drawSeriesKey(), drawElement(c.Rand, &row.Selection{}, c.drawSeriesSelection())
		var page row.PageBuilder
		view := c.getRegion(key).AcquireView()
		require.NoError(c.t, view.Get(key, selection, &page, true))
		view.Release()
		c.requireSameRows(c.model.Scan(row.Range{Start: key, End: row.AppendSuccessor(nil, key)}, selection), decodePage(c.t, &page), "get %q, selection %+v", key, selection)
	}
}
