package memtable

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

type testTable struct {
	Memtable
	retention             merge.Retention
	builder, foldCombiner merge.Combiner
}

func newTestTable() *testTable {
	return &testTable{retention: merge.Retention{Schema: &pb.Schema{Families: []*pb.Family{{Name: "f", MaxVersions: 1}}}}}
}

func (t *testTable) putCell(key, qualifier, value string) {
	t.retention.Now++
	operations := []row.Operation{{Kind: row.SetCell, Family: []byte("f"), Qualifier: []byte(qualifier), Timestamp: row.ServerTimestamp, Value: []byte(value)}}
	t.Put(t.builder.BuildDelta([]byte(key), operations, t.retention.Now, t.retention), t.retention.Now, t.retention, &t.foldCombiner)
}

func (t *testTable) newQuery(readPoint int64) *merge.Query {
	snapshot := &Snapshot{}
	snapshot.Reset(&t.Memtable, readPoint)
	return &merge.Query{Sources: []merge.Source{snapshot}, Retention: t.retention}
}

func (t *testTable) getChainLength(test *testing.T, key string) int {
	deltas, err := t.newQuery(t.retention.Now).Sources[0].Get(&merge.Request{Key: []byte(key), KeyHash: merge.HashKey([]byte(key))}, nil)
	require.NoError(test, err)
	return len(deltas)
}

func listValues(t require.TestingT, page *row.PageBuilder) (values []string) {
	var reader row.PageReader
	for reader.Reset(page.GetPage()); reader.Next(); {
		cells, err := reader.Row.AppendCells(nil)
		require.NoError(t, err)
		values = append(values, fmt.Sprintf("%s=%s", reader.Row.Key, cells[0].Value))
	}
	return values
}

// recordCollector is a merge.RecordReducer that has the result of listValues.
type recordCollector struct{ values []string }

func (c *recordCollector) ReduceRow(buffer []byte, source *row.Row) []byte {
	return c.ReduceRecords(buffer, source.Layout, []row.Record{{Key: source.Key, Data: source.Data}})
}

func (c *recordCollector) ReduceRecords(buffer, _ []byte, records []row.Record) []byte {
	for _, record := range records {
		value, _ := row.SkipColumns(record.Data, 0)
		c.values = append(c.values, fmt.Sprintf("%s=%s", record.Key, value))
	}
	return buffer
}

func TestEverySnapshotKeepsItsState(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.StringMatching("[a-e]{1,2}")
		table, values := newTestTable(), map[string]string{}
		states := []map[string]string{{}}
		for index := range rapid.IntRange(0, 80).Draw(t, "writeCount") {
			key := keys.Draw(t, "key")
			if deleted := (row.Range{Start: []byte(key), End: []byte(keys.Draw(t, "end"))}); index%5 == 4 && !deleted.IsEmpty() {
				table.retention.Now++
				table.DeleteRange(deleted, table.retention.Now)
				maps.DeleteFunc(values, func(key, _ string) bool { return deleted.Contains([]byte(key)) })
			} else {
				values[key] = fmt.Sprint(index)
				table.putCell(key, "q", values[key])
			}
			states = append(states, maps.Clone(values))
		}
		var reader merge.Reader
		for readPoint, state := range states {
			query := table.newQuery(int64(readPoint))
			var expectedValues []string
			for _, key := range slices.Sorted(maps.Keys(state)) {
				expectedValues = append(expectedValues, key+"="+state[key])
			}
			var gets row.PageBuilder
			allKeys := maps.Clone(values)
			maps.Copy(allKeys, state)
			for _, key := range slices.Sorted(maps.Keys(allKeys)) {
				require.NoError(t, reader.Get(query, []byte(key), &gets))
			}
			require.Equal(t, expectedValues, listValues(t, &gets))
			var reduced row.PageBuilder
			reducer := &recordCollector{}
			reduced.ResetWithReducer(nil, reducer)
			_, _, err := reader.Scan(query, row.Range{}, false, merge.Limits{}, &reduced)
			require.NoError(t, err)
			require.Equal(t, expectedValues, reducer.values)
			for _, reverse := range []bool{false, true} {
				var page row.PageBuilder
				_, _, err := reader.Scan(query, row.Range{}, reverse, merge.Limits{}, &page)
				require.NoError(t, err)
				require.Equal(t, expectedValues, listValues(t, &page))
				slices.Reverse(expectedValues)
			}
		}
	})
}

func TestOverwrittenRowIsOneDelta(t *testing.T) {
	table := newTestTable()
	for index := range 100_000 {
		table.putCell("status", fmt.Sprint(index%8), fmt.Sprint(index))
	}
	require.Equal(t, 1, table.getChainLength(t, "status"))
}

func TestWideRowHasLogarithmicChainAndMemory(t *testing.T) {
	const columnCount = 50_000
	table := newTestTable()
	for index := range columnCount {
		table.putCell("wide", fmt.Sprintf("%08d", index), "value")
	}
	require.LessOrEqual(t, table.getChainLength(t, "wide"), 12)
	require.Less(t, table.GetSize(), int64(columnCount*1000))
	var reader merge.Reader
	wide, err := reader.GetRow(table.newQuery(columnCount), []byte("wide"))
	require.NoError(t, err)
	cells, err := wide.AppendCells(nil)
	require.NoError(t, err)
	require.Len(t, cells, columnCount)
}

func TestSmallMemtableAllocatesLittle(t *testing.T) {
	table := newTestTable()
	require.Zero(t, table.GetSize())
	table.putCell("key", "q", "value")
	require.LessOrEqual(t, table.GetSize(), int64(1200))
}
