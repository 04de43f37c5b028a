package region_test

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
	"github.com/kobalt-grid/regiondb/internal/testing/regiontest"
)

const (
	startTime = int64(1_800_000_000_000_000)
	second    = int64(1_000_000)
)

// harness is one region of a fixture, with family "f", in a synctest bubble.
type harness struct {
	*regiontest.Fixture
	t            *testing.T
	clock        *regiontest.ManualClock
	clusterClock regiontest.Clock
	region       *regiontest.Region
}

func runWithRegion(t *testing.T, config region.Config, family *pb.Family, test func(h *harness)) {
	synctest.Test(t, func(t *testing.T) {
		h := &harness{t: t, clock: regiontest.NewManualClock(startTime)}
		h.clusterClock.Clock = h.clock
		config.Clock = &h.clusterClock
		h.Fixture = regiontest.NewFixture(config)
		defer func() { h.Close() }()
		h.Engine.SetCompactionPaused(true)
		h.setRegion(h.CreateRegion(row.Range{}, newSchema(1, family)))
		test(h)
	})
}

func runWithDefaultRegion(t *testing.T, test func(h *harness)) {
	runWithRegion(t, region.Config{}, &pb.Family{MaxVersions: 1}, test)
}

func newSchema(version uint64, family *pb.Family) *pb.Schema {
	family.Name = "f"
	return &pb.Schema{Version: version, Families: []*pb.Family{family}}
}

func (h *harness) setRegion(opened *regiontest.Region, err error) {
	h.t.Helper()
	require.NoError(h.t, err)
	h.region = opened
}

func (h *harness) applyOperations(key string, operations ...row.Operation) row.Result {
	h.t.Helper()
	result, err := h.region.Apply(row.RequestID{}, []byte(key), &row.Mutation{Operations: operations})
	require.NoError(h.t, err)
	return result
}

// reply is the outcome of a write that may still be pending.
type reply struct {
	isDone bool
	result row.Result
	err    error
}

// submitMutation starts a write and waits until nothing more can happen without time passing.
func (h *harness) submitMutation(id row.RequestID, key string, operations ...row.Operation) *reply {
	outcome := &reply{}
	h.region.Mutate(id, []byte(key), &row.Mutation{Operations: operations}, func(result row.Result, err error) {
		*outcome = reply{true, result, err}
	})
	synctest.Wait()
	return outcome
}

func (h *harness) putRows(start, end int, value string) {
	h.t.Helper()
	for index := start; index < end; index++ {
		h.applyOperations(formatKey(index), setCell("q", value))
	}
}

func (h *harness) flushRegion() {
	h.t.Helper()
	require.NoError(h.t, h.region.Flush(h.t.Context()))
}

func (h *harness) compactRegion() {
	h.t.Helper()
	require.NoError(h.t, h.region.Compact(h.t.Context()))
}

// restartRegion crashes the server, dropping what is unsynced, and recovers the region.
func (h *harness) restartRegion() {
	h.t.Helper()
	h.CollectGarbage()
	h.Crash(0)
	h.Engine.SetCompactionPaused(true)
	synctest.Wait() // The scheduler then sees the region only at its next tick.
	h.setRegion(h.Recover(h.region))
}

// advanceTime moves both clocks and lets the scheduler finish what is due.
func (h *harness) advanceTime(duration time.Duration) {
	h.clock.AddDuration(duration)
	time.Sleep(duration)
	synctest.Wait()
}

func (h *harness) getFileCount() int { return len(h.region.GetManifest().Files) }

func (h *harness) getCells(key string) []row.Cell {
	h.t.Helper()
	return getCells(h.t, h.region, key)
}

// getValues returns the values of a row's cells, separated by spaces.
func (h *harness) getValues(key string) string {
	h.t.Helper()
	var values []string
	for _, cell := range h.getCells(key) {
		values = append(values, string(cell.Value))
	}
	return strings.Join(values, " ")
}

func getCells(t require.TestingT, source *regiontest.Region, key string) (cells []row.Cell) {
	view := source.AcquireView()
	defer view.Release()
	var page row.PageBuilder
	require.NoError(t, view.Get([]byte(key), nil, &page, true))
	for _, decoded := range decodePage(t, &page) {
		cells = decoded.cells
	}
	return cells
}

type decodedRow struct {
	key   string
	cells []row.Cell
}

func decodePage(t require.TestingT, page *row.PageBuilder) (rows []decodedRow) {
	var reader row.PageReader
	for reader.Reset(page.GetPage()); reader.Next(); {
		cells, err := reader.Row.AppendCells(nil)
		require.NoError(t, err)
		rows = append(rows, decodedRow{string(reader.Row.Key), cells})
	}
	require.NoError(t, reader.Err())
	return rows
}

// listKeys returns the keys of a region's rows.
func listKeys(t *testing.T, source *regiontest.Region) (keys []string) {
	t.Helper()
	remaining := row.Range{Start: source.Route.StartKey, End: source.Route.EndKey}
	for isEnd := false; !isEnd; {
		var page row.PageBuilder
		var err error
		view := source.AcquireView()
		remaining.Start, isEnd, err = view.Scan(remaining, false, region.ScanLimits{}, nil, &page, true)
		view.Release()
		require.NoError(t, err)
		for _, decoded := range decodePage(t, &page) {
			keys = append(keys, decoded.key)
		}
	}
	return keys
}

func formatKey(index int) string { return fmt.Sprintf("row%06d", index) }

func newRequestID(issueTime int64, random uint64) (id row.RequestID) {
	binary.BigEndian.PutUint64(id[:], uint64(issueTime))
	binary.BigEndian.PutUint64(id[8:], random)
	return id
}

func setCell(qualifier, value string) row.Operation {
	return setVersion(qualifier, row.ServerTimestamp, value)
}

func setVersion(qualifier string, timestamp int64, value string) row.Operation {
	return row.Operation{Kind: row.SetCell, Family: []byte("f"), Qualifier: []byte(qualifier), Timestamp: timestamp, Value: []byte(value)}
}

func appendValue(value string) row.Operation {
	return row.Operation{Kind: row.Append, Family: []byte("f"), Qualifier: []byte("q"), Value: []byte(value)}
}

func incrementValue() row.Operation {
	return row.Operation{Kind: row.Increment, Family: []byte("f"), Qualifier: []byte("q"), Amount: 1}
}

func deleteRow() row.Operation { return row.Operation{Kind: row.DeleteRow} }
