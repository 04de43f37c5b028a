package integration

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"cloud.google.com/go/bigtable"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

// These are the calls of BenchmarkOverload.

const overloadBatchSize, overloadScanRows = 200, 10_000

var errWrongReply = errors.New("wrong reply")

// checkCount returns err, or errWrongReply if the call succeeded with another count than expectedCount.
func checkCount(count, expectedCount int, err error) error {
	if err == nil && count != expectedCount {
		return fmt.Errorf("%w: count=%d, expected %d", errWrongReply, count, expectedCount)
	}
	return err
}

// joinStoredKeys formats the keys once, which took a third of the time of the callers of multi-gets.
var joinStoredKeys = sync.OnceValue(func() (keys []byte) {
	for index := range writerCount * overloadRowsPerRegion {
		keys = append(keys, getSpreadKey(index)...)
	}
	return keys
})

func drawStoredKey() []byte {
	const keyCount = writerCount * overloadRowsPerRegion
	keys := joinStoredKeys()
	keyBytes := len(keys) / keyCount
	return keys[(1+rand.IntN(keyCount-1))*keyBytes:][:keyBytes:keyBytes] // The latency probe writes the first row.
}

// drawStoredRange returns rowCount rows, which may be in two regions.
func drawStoredRange(rowCount int) client.Range {
	getKey := func(index int) []byte { return formatKey(index/overloadRowsPerRegion, index%overloadRowsPerRegion) }
	first := rand.IntN(writerCount*overloadRowsPerRegion - rowCount)
	return client.Range{Start: getKey(first), End: getKey(first + rowCount)}
}

// writeChecker issues new keys, and finally checks the rows of a sample of the outcomes.
type writeChecker struct {
	lastIndex atomic.Int64
	// isApplied maps a key to a bool.
	isApplied sync.Map
}

func (f *fixture) newWriteChecker() *writeChecker {
	checker := &writeChecker{}
	checker.lastIndex.Store(writerCount * overloadRowsPerRegion)
	f.t.Cleanup(func() {
		for key, isApplied := range checker.isApplied.Range {
			row, err := f.table.Get(context.Background(), []byte(key.(string)), nil)
			require.NoError(f.t, err)
			require.Equal(f.t, isApplied, row.Exists(), "row %s", key)
		}
	})
	return checker
}

func (c *writeChecker) issueKey() []byte { return getSpreadKey(int(c.lastIndex.Add(1))) }

func (c *writeChecker) recordOutcome(key []byte, err error) {
	if rand.IntN(2000) == 0 && !errors.Is(err, client.ErrOutcomeUnknown) {
		c.isApplied.Store(string(key), err == nil)
	}
}

func (f *fixture) newOverloadCall(kind string, tables []*client.Table) startCall {
	checker := f.newWriteChecker()
	switch kind {
	case "get":
		return func(ctx context.Context, clientIndex int, onDone func(error)) {
			tables[clientIndex].StartGet(ctx, drawStoredKey(), nil, func(row client.Row, err error) { onDone(checkCount(len(row.Cells), len(qualifiers)+1, err)) })
		}
	case "put":
		return func(ctx context.Context, clientIndex int, onDone func(error)) {
			key := checker.issueKey()
			tables[clientIndex].StartMutate(ctx, newRowMutation(key, 1), func(_ client.Result, err error) {
				checker.recordOutcome(key, err)
				onDone(err)
			})
		}
	case "gateway_frames":
		return f.newFrameCall((*frameCaller).startGet)
	case "gateway_put_frames":
		return f.newFrameCall(func(c *frameCaller, ctx context.Context, onDone func(error)) { c.startPut(ctx, checker, onDone) })
	case "batch":
		return runOnGoroutine(func(ctx context.Context, clientIndex int) error {
			keys, mutations := make([][]byte, overloadBatchSize), make([]*client.Mutation, overloadBatchSize)
			for index := range keys {
				keys[index] = checker.issueKey()
				mutations[index] = client.NewMutation(keys[index]).Set(family, "v", keys[index])
			}
			results, err := tables[clientIndex].MutateBatch(ctx, mutations)
			for index, result := range results {
				checker.recordOutcome(keys[index], result.Err)
			}
			return err
		})
	}
	if strings.HasPrefix(kind, "gateway") {
		return runOnGoroutine(newGatewayCall(kind, f.openGoogleTable(f.t), checker))
	}
	return runOnGoroutine(func(ctx context.Context, clientIndex int) error { return readBulk(ctx, kind, tables[clientIndex]) })
}

func readBulk(ctx context.Context, kind string, table *client.Table) (err error) {
	rowCount := 0
	switch kind {
	case "multi_get":
		keys := make([][]byte, overloadBatchSize)
		for index := range keys {
			keys[index] = drawStoredKey()
		}
		rows, err := table.MultiGet(ctx, keys, nil)
		for _, row := range rows {
			rowCount += min(len(row.Cells), 1)
		}
		return checkCount(rowCount, len(keys), err)
	case "scan":
		for _, err = range table.Scan(ctx, drawStoredRange(overloadScanRows), client.ScanOptions{}) {
			rowCount++
		}
		return checkCount(rowCount, overloadScanRows, err)
	case "count":
		count, err := table.Count(ctx, drawStoredRange(overloadScanRows/2))
		return checkCount(int(count), overloadScanRows/2, err)
	default:
		var group client.Group
		for group, err = range table.Aggregate(ctx, drawStoredRange(5*overloadScanRows), client.AggregateOptions{Family: family, Qualifier: "n"}) {
			rowCount += int(group.Count)
		}
		return checkCount(rowCount, 5*overloadScanRows, err)
	}
}

func newGatewayCall(kind string, table *bigtable.Table, checker *writeChecker) func(context.Context, int) error {
	return func(ctx context.Context, _ int) error {
		switch kind {
		case "gateway_get":
			row, err := table.ReadRow(ctx, string(drawStoredKey()))
			return checkCount(len(row[family]), len(qualifiers)+1, err)
		case "gateway_batch":
			keys, mutations := make([]string, overloadBatchSize), make([]*bigtable.Mutation, overloadBatchSize)
			for index := range keys {
				keys[index], mutations[index] = string(checker.issueKey()), bigtable.NewMutation()
				mutations[index].Set(family, "v", bigtable.Now(), []byte(strconv.Itoa(index)))
			}
			rowErrors, err := table.ApplyBulk(ctx, keys, mutations)
			return errors.Join(append(rowErrors, err)...)
		default:
			rowCount, keys := 0, drawStoredRange(overloadScanRows)
			err := table.ReadRows(ctx, bigtable.NewRange(string(keys.Start), string(keys.End)), func(bigtable.Row) bool {
				rowCount++
				return true
			}, bigtable.RowFilter(bigtable.RowKeyFilter(".*00")))
			return checkCount(rowCount, overloadScanRows/100, err)
		}
	}
}
