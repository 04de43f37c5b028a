package region_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
	"github.com/kobalt-grid/regiondb/internal/storage/resolve"
	"github.com/kobalt-grid/regiondb/internal/testing/model"
	"github.com/kobalt-grid/regiondb/internal/testing/regiontest"
)

var seedCount = flag.Uint64("seeds", 60, "number of seeds of TestEngineMatchesModel")

// TestEngineMatchesModel applies random writes to a table of regions and to the
// model, with ingestions, flushes, compactions, steps of purges, moves, splits, merges, schema changes and
// crashes in between, with and without standbys, and compares every reply.
func TestEngineMatchesModel(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runComparison(t, seed) })
		})
	}
}

type comparison struct {
	generator
	t       *testing.T
	clock   *regiontest.ManualClock
	fixture *regiontest.Fixture
	// regions cover the key space, in order.
	regions []*regiontest.Region
	schema  *pb.Schema
	model   *model.Table
	applied []*request
}

// request is a mutation or, if mutation is nil, the deletion of keys.
type request struct {
	id       row.RequestID
	key      []byte
	mutation *row.Mutation
	keys     row.Range
	// result is the model's reply.
	result string
}

func runComparison(t *testing.T, seed uint64) {
	c := &comparison{t: t, clock: regiontest.NewManualClock(startTime)}
	c.generator = generator{Rand: rand.New(rand.NewPCG(seed, 0)), now: startTime}
	c.keyCount, c.qualifierCount = []int{4, 16, 120}[c.IntN(3)], []int{2, 4, 40}[c.IntN(3)]
	var policy compaction.Policy
	if seed%3 > 0 { // The run then crosses 30 windows, which its overwrites do not merge.
		policy = compaction.Policy{WindowDuration: 20 * stepTime * time.Microsecond, MinWindowBytes: 1, MaxOverlapPercent: 1000}
	}
	c.fixture = regiontest.NewFixture(region.Config{
		Policy: policy, SelectsCodecAtRandom: seed%5 > 0,
		Clock: &regiontest.Clock{Clock: c.clock}, BlockBytes: []int{64, 512, 0}[c.IntN(3)], FlushBytes: []int64{8 << 10, 0}[c.IntN(2)],
	})
	defer func() { c.fixture.Close() }()
	if seed%4 == 3 {
		c.aggregator = pb.Aggregator(1 + seed/4%3)
	}
	c.schema = c.drawSchema(1)
	c.model = model.NewTable(c.schema)
	first, err := c.fixture.CreateRegion(row.Range{}, c.schema)
	require.NoError(t, err)
	c.regions = []*regiontest.Region{first}

	var steps []func()
	for _, step := range []struct {
		weight int
		run    func()
	}{
		{110, c.writeRow}, {4, c.deleteRange}, {6, c.retryRequest}, {10, c.compareReads}, {12, c.flushRegion}, {1, c.compactRegion},
		{1, c.moveRegion}, {2, c.splitRegion}, {2, c.coalesceRegions}, {1, c.changeSchema}, {2, c.crashServer},
		{30, c.updateStandbys}, {3, c.ingestRow}, {2, c.warmTarget},
		{3, c.beginPurge}, {10, c.runDuePlan},
		{6, c.compactNewerFiles}, {2, func() { c.fixture.Engine.SetCompactionPaused(c.drawChance(60)) }},
	} {
		steps = append(steps, slices.Repeat([]func(){step.run}, step.weight)...)
	}
	for range 600 {
		c.advanceClock(stepTime)
		steps[c.IntN(len(steps))]()
	}
	c.compareReads()
	c.fixture.Close()
	require.Zero(t, c.fixture.Files.GetPinnedCount())
}

func (c *comparison) advanceClock(microseconds int64) {
	c.now += microseconds
	c.clock.SetMicroseconds(c.now)
	c.model.AdvanceClock(c.now)
}

// findRegion returns the index of the region of key or, in reverse, of the key before it.
func (c *comparison) findRegion(key []byte, reverse bool) int {
	return slices.IndexFunc(c.regions, func(candidate *regiontest.Region) bool {
		end := candidate.Route.EndKey
		return len(end) == 0 || bytes.Compare(key, end) < 0 && (len(key) > 0 || !reverse) || reverse && bytes.Equal(key, end)
	})
}

func (c *comparison) getRegion(key []byte) *regiontest.Region {
	return c.regions[c.findRegion(key, false)]
}

// sendRequest returns a channel for the formatted reply.
func (c *comparison) sendRequest(sent *request) <-chan string {
	replies := make(chan string, 1)
	if sent.mutation == nil {
		c.getRegion(sent.keys.Start).DeleteRange(sent.id, sent.keys, change.DeletionCheck{}, nil, func(endKey []byte, err error) {
			replies <- formatReply(string(endKey), err)
		})
	} else {
		c.getRegion(sent.key).Mutate(sent.id, sent.key, sent.mutation, func(result row.Result, err error) {
			replies <- formatReply(result, err)
		})
	}
	return replies
}

func formatReply(result any, err error) string {
	switch {
	case errors.Is(err, region.ErrInvalid), errors.Is(err, region.ErrUnknownFamily), errors.Is(err, model.ErrRejected):
		return "rejected"
	case errors.Is(err, region.ErrOutcomeUnknown):
		return "unknown"
	case err != nil:
		return err.Error()
	default:
		return fmt.Sprint(result)
	}
}

func (c *comparison) applyToModel(applied *request) {
	if applied.mutation == nil {
		route := c.getRegion(applied.keys.Start).Route
		keys := applied.keys.Intersect(row.Range{End: route.EndKey})
		c.model.DeleteRange(keys)
		applied.result = formatReply(string(keys.End), nil)
	} else {
		applied.result = formatReply(c.model.Mutate(string(applied.key), applied.mutation))
	}
	c.applied = append(c.applied, applied)
}

func (c *comparison) drawRowRequest() *request {
	key := c.drawKey()
	return &request{id: newRequestID(c.now, c.Uint64()), key: key, mutation: c.drawMutation(c.schema, c.model.GetDigest(string(key)))}
}

func (c *comparison) executeRequest(executed *request) {
	c.applyToModel(executed)
	require.Equal(c.t, executed.result, <-c.sendRequest(executed), "%+v", executed.mutation)
}

func (c *comparison) writeRow() { c.executeRequest(c.drawRowRequest()) }

func (c *comparison) deleteRange() {
	c.executeRequest(&request{id: newRequestID(c.now, c.Uint64()), keys: c.drawRange()})
}

// singleRow is a region.MutationReader.
type singleRow struct{ request }

func (s *singleRow) PeekKey() ([]byte, error) { return s.key, nil }

func (s *singleRow) ReadMutation() (*row.Mutation, error) {
	s.key = nil
	return s.mutation, nil
}

func (c *comparison) ingestRow() {
	ingested := c.drawRowRequest()
	if ingested.mutation.Condition.Kind != row.ConditionNone || resolve.NeedsRead(ingested.mutation) {
		return
	}
	ingestion, err := c.getRegion(ingested.key).BeginIngestion(c.t.Context())
	if errors.Is(err, region.ErrOverloaded) && len(c.getRegion(ingested.key).GetManifest().Files) >= 80 {
		return // Compaction is paused.
	}
	require.NoError(c.t, err)
	defer ingestion.Release()
	if err = ingestion.AddRows(&singleRow{*ingested}); err == nil {
		err = ingestion.Commit(ingested.id, nil)
	}
	require.Equal(c.t, formatReply(c.model.Mutate(string(ingested.key), ingested.mutation)), formatReply(row.Result{}, err))
}

// retryRequest expects the original's reply and, as the model is not told, no effect.
func (c *comparison) retryRequest() {
	if len(c.applied) > 0 {
		retried := c.applied[c.IntN(len(c.applied))]
		require.Equal(c.t, retried.result, <-c.sendRequest(retried))
	}
}

// synchronizeClocks logs a record that changes no row in every region, so that
// their TTL clocks equal the model's.
func (c *comparison) synchronizeClocks() {
	for _, current := range c.regions {
		key := row.AppendSuccessor(nil, current.Route.StartKey)
		if len(current.Route.StartKey) > 0 {
			key = current.Route.StartKey
		}
		_, err := current.ApplyDeleteRange(row.RequestID{}, row.Range{Start: key, End: key})
		require.NoError(c.t, err)
	}
}

func (c *comparison) compareReads() {
	c.synchronizeClocks()
	c.compareScan(row.Range{}, c.drawChance(50), &row.Selection{})
	for range 3 {
		c.compareScan(c.drawRange(), c.drawChance(50), c.drawSelection(c.schema))
	}
	for range 8 {
		key, selection := c.drawKey(), c.drawSelection(c.schema)
		var page row.PageBuilder
		view := c.getRegion(key).AcquireView()
		err := view.Get(key, selection, &page, false)
		if errors.Is(err, region.ErrWouldBlock) {
			err = view.Get(key, selection, &page, true)
		}
		view.Release()
		require.NoError(c.t, err)
		expectedRows := c.model.Scan(row.Range{Start: key, End: row.AppendSuccessor(nil, key)}, selection)
		c.requireEqualRows(expectedRows, decodePage(c.t, &page), "get %q, selection %+v", key, selection)
	}
}

func (c *comparison) compareScan(keys row.Range, reverse bool, selection *row.Selection) {
	var rows []decodedRow
	limits := region.ScanLimits{RowCount: c.IntN(8), Bytes: c.IntN(3) * 200}
	remaining := keys
	cursor := &remaining.Start
	if reverse {
		cursor = &remaining.End
	}
	for isEnd := false; !isEnd; {
		var page row.PageBuilder
		view := c.regions[c.findRegion(*cursor, reverse)].AcquireView()
		resumeKey, isLastPage, err := view.Scan(remaining, reverse, limits, selection, &page, false)
		if errors.Is(err, region.ErrWouldBlock) {
			resumeKey, isLastPage, err = view.Scan(remaining, reverse, limits, selection, &page, true)
		}
		view.Release()
		require.NoError(c.t, err)
		require.True(c.t, limits.RowCount == 0 || page.GetRowCount() <= limits.RowCount)
		rows, *cursor, isEnd = append(rows, decodePage(c.t, &page)...), resumeKey, isLastPage
	}
	if reverse {
		slices.Reverse(rows)
	}
	c.requireEqualRows(c.model.Scan(keys, selection), rows, "scan %q, reverse=%t, selection %+v", keys, reverse, selection)
}

func (c *comparison) requireEqualRows(expectedRows []model.Row, rows []decodedRow, message ...any) {
	formatCells := func(lines []string, key string, cells []row.Cell) []string {
		lines = append(lines, fmt.Sprintf("%q", key))
		for _, cell := range cells {
			lines = append(lines, fmt.Sprintf("%s:%s@%d=%x", cell.Family, cell.Qualifier, cell.Timestamp, cell.Value))
		}
		return lines
	}
	var expectedLines, lines []string
	for _, expected := range expectedRows {
		expectedLines = formatCells(expectedLines, expected.Key, expected.Cells)
	}
	for _, actual := range rows {
		lines = formatCells(lines, actual.key, actual.cells)
	}
	require.Equal(c.t, expectedLines, lines, message...)
}

func (c *comparison) flushRegion() {
	require.NoError(c.t, c.getRegion(c.drawKey()).Flush(c.t.Context()))
}

func (c *comparison) compactRegion() {
	require.NoError(c.t, c.getRegion(c.drawKey()).Compact(c.t.Context()))
}

func (c *comparison) compactNewerFiles() {
	require.NoError(c.t, c.getRegion(c.drawKey()).CompactNewerFiles(c.t.Context(), c.IntN(4), 1+c.IntN(3)))
}

func (c *comparison) beginPurge() {
	require.NoError(c.t, c.getRegion(c.drawKey()).BeginPurge(c.t.Context()))
}

func (c *comparison) runDuePlan() {
	require.NoError(c.t, c.getRegion(c.drawKey()).RunDuePlan())
}

func (c *comparison) updateStandbys() {
	for _, current := range c.regions {
		if c.drawChance(50) {
			if err := c.fixture.UpdateStandby(current); !errors.Is(err, region.ErrNoStandby) {
				require.NoError(c.t, err)
			}
		}
	}
}

func (c *comparison) warmTarget() {
	require.NoError(c.t, c.fixture.WarmTarget(c.getRegion(c.drawKey())))
}

func (c *comparison) moveRegion() {
	index := c.IntN(len(c.regions))
	var err error
	c.regions[index], err = c.fixture.MoveRegion(c.regions[index])
	require.NoError(c.t, err)
}

func (c *comparison) splitRegion() {
	key := c.drawKey()
	index := c.findRegion(key, false)
	if !bytes.Equal(key, c.regions[index].Route.StartKey) {
		left, right, err := c.fixture.SplitRegion(c.regions[index], key)
		require.NoError(c.t, err)
		c.regions = slices.Replace(c.regions, index, index+1, left, right)
	}
}

func (c *comparison) coalesceRegions() {
	if len(c.regions) < 2 {
		return
	}
	index := c.IntN(len(c.regions) - 1)
	merged, err := c.fixture.CoalesceRegions(c.regions[index], c.regions[index+1])
	if !errors.Is(err, region.ErrUnavailable) {
		require.NoError(c.t, err)
		c.regions = slices.Replace(c.regions, index, index+2, merged)
	}
}

func (c *comparison) changeSchema() {
	c.schema = c.drawSchema(c.schema.Version + 1)
	c.model.SetSchema(c.schema)
	for _, current := range c.regions {
		require.NoError(c.t, current.SetSchema(c.t.Context(), c.schema))
	}
}

// crashServer crashes with writes pending, of which a prefix survives. The
// retries then apply exactly the others.
func (c *comparison) crashServer() {
	if c.drawChance(50) {
		time.Sleep(time.Duration(c.IntN(8)) * time.Second) // Lets the scheduler flush inherited logs and compact.
	}
	synctest.Wait()
	c.fixture.CollectGarbage()
	c.fixture.Log.Suspend()
	survivorCount, position := c.IntN(6), c.fixture.Log.GetNextPosition()
	var lost []*request
	for range c.IntN(8) {
		c.advanceClock(stepTime)
		pending := c.drawRowRequest()
		c.sendRequest(pending)
		synctest.Wait()
		if nextPosition := c.fixture.Log.GetNextPosition(); nextPosition > position+uint64(survivorCount) {
			lost = append(lost, pending)
		} else {
			c.applyToModel(pending)
		}
	}
	isFollowed := make([]bool, len(c.regions))
	for index, current := range c.regions {
		isFollowed[index] = c.drawChance(30) && c.fixture.UpdateStandby(current) == nil && current.Feed.GetState() == region.FeedFollowed
	}
	c.fixture.Crash(survivorCount)
	c.fixture.Engine.SetCompactionPaused(c.drawChance(50))
	for index := range c.regions {
		var err error
		c.regions[index], err = c.fixture.Recover(c.regions[index])
		require.NoError(c.t, err)
		if isFollowed[index] {
			require.NoError(c.t, c.regions[index].PromotionError)
		}
	}
	for _, retried := range lost {
		c.advanceClock(stepTime)
		c.executeRequest(retried)
	}
	c.advanceClock(stepTime)
	c.compareReads()
}
