package oracle

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

const (
	columnCount  = 4
	readingCount = 3
	absent       = -1
)

var (
	allColumns = Columns{Count: columnCount}
	testRow    = dataset.Row{Meter: 0, Reading: 1}
)

// counters is a row as the write counter of each column, or absent.
type counters [columnCount]int

func fillCounters(counter int) counters { return counters{counter, counter, counter, counter} }

// newTestOracle returns a loaded oracle of four meters. With two generators it
// owns meters 0 and 2.
func newTestOracle(generatorCount int, operations ...workload.Operation) *Oracle {
	w := &workload.Workload{
		Cluster:    workload.Cluster{Regions: 2},
		Data:       workload.Data{Meters: 4, ReadingsPerMeter: readingCount, IntervalSeconds: 900, Columns: columnCount, ValueBytes: 8},
		Operations: operations,
	}
	o := New(w, dataset.New(w), dataset.NewPartition(w, 0, generatorCount))
	for meter := 0; meter < 4; meter += generatorCount {
		o.Preload(meter, readingCount)
	}
	return o
}

// advanceClock separates the times of the events before and after it.
func advanceClock(o *Oracle) {
	for start := o.GetTime(); o.GetTime() == start; {
		continue
	}
}

func makeCells(o *Oracle, row dataset.Row, state counters) []driver.Cell {
	var cells []driver.Cell
	values := o.dataset.GetValues(row)
	for column, counter := range state {
		if counter != absent {
			cells = append(cells, driver.Cell{Qualifier: o.dataset.Qualifiers[column], Value: values.Append(nil, column, uint32(counter))})
		}
	}
	return cells
}

func beginRead(o *Oracle) *Checker {
	advanceClock(o)
	checker := o.NewChecker()
	checker.BeginRead(allColumns)
	advanceClock(o)
	return checker
}

func checkState(checker *Checker, row dataset.Row, state counters) error {
	if cells := makeCells(checker.oracle, row, state); len(cells) > 0 {
		return checker.CheckRow(row, cells)
	}
	return checker.CheckAbsent(row)
}

func updateRow(o *Oracle, columns Columns) {
	advanceClock(o)
	o.Acknowledge(o.BeginUpdate(testRow, 1, columns))
}

func TestCheckerCatchesWrongValue(t *testing.T) {
	o := newTestOracle(1)
	cells := makeCells(o, testRow, fillCounters(0))
	require.NoError(t, beginRead(o).CheckRow(testRow, cells))
	require.ErrorIs(t, beginRead(o).CheckRow(dataset.Row{Meter: 1, Reading: 1}, cells), ErrWrongValue)
	require.ErrorIs(t, beginRead(o).CheckRow(testRow, append(cells, cells[3])), ErrWrongValue)
	cells[2].Value[7] ^= 1
	require.ErrorIs(t, beginRead(o).CheckRow(testRow, cells), ErrWrongValue)
}

func TestCheckerCatchesStaleRow(t *testing.T) {
	o := newTestOracle(1)
	earlierRead := beginRead(o)
	updateRow(o, allColumns)
	require.NoError(t, checkState(earlierRead, testRow, fillCounters(0)))
	require.NoError(t, checkState(earlierRead, testRow, fillCounters(1)))
	require.ErrorIs(t, checkState(beginRead(o), testRow, fillCounters(0)), ErrStaleRow)
	updateRow(o, Columns{})
	require.NoError(t, beginRead(o).CheckAbsent(testRow))
	require.ErrorIs(t, checkState(beginRead(o), testRow, fillCounters(1)), ErrStaleRow)
}

func TestCheckerCatchesMissingAndUnexpectedRows(t *testing.T) {
	o := newTestOracle(1)
	require.ErrorIs(t, beginRead(o).CheckAbsent(testRow), ErrMissingRow)
	next := dataset.Row{Reading: readingCount}
	require.ErrorIs(t, checkState(beginRead(o), next, fillCounters(0)), ErrUnexpectedRow)
	write := o.BeginAppend(0, 1, allColumns)
	require.NoError(t, beginRead(o).CheckAbsent(next))
	require.NoError(t, checkState(beginRead(o), next, fillCounters(0)))
	o.Acknowledge(write)
	require.ErrorIs(t, beginRead(o).CheckAbsent(next), ErrMissingRow)
}

func TestCheckerCatchesPartialRow(t *testing.T) {
	o := newTestOracle(1)
	require.ErrorIs(t, checkState(beginRead(o), testRow, counters{0, 0, absent, 0}), ErrPartialRow)
	o.BeginUpdate(testRow, 1, Columns{First: 3, Count: 2})
	require.NoError(t, checkState(beginRead(o), testRow, counters{1, 0, 0, 1}))
	require.ErrorIs(t, checkState(beginRead(o), testRow, counters{1, 0, 0, 0}), ErrPartialRow)
}

func TestFailedWriteMayApplyLater(t *testing.T) {
	o := newTestOracle(1)
	o.BeginUpdate(testRow, 1, allColumns)
	updateRow(o, allColumns)
	require.NoError(t, checkState(beginRead(o), testRow, fillCounters(1)))
	require.NoError(t, checkState(beginRead(o), testRow, fillCounters(2)))
}

func TestHistoryStaysBounded(t *testing.T) {
	o := newTestOracle(1)
	for range 1000 {
		updateRow(o, allColumns)
		o.Acknowledge(o.BeginAppend(0, 1, allColumns))
		advanceClock(o)
		o.SetHorizon(o.GetTime())
	}
	require.Less(t, cap(o.meters[0].versions), 16)
	require.ErrorIs(t, beginRead(o).CheckAbsent(dataset.Row{Reading: 500}), ErrMissingRow)
	require.ErrorIs(t, checkState(beginRead(o), testRow, fillCounters(999)), ErrStaleRow)
}

func listAllRows() []dataset.Row {
	var rows []dataset.Row
	for meter := range 4 {
		for _, reading := range []int{0, 1, 2, dataset.Status} {
			rows = append(rows, dataset.Row{Meter: meter, Reading: reading})
		}
	}
	return rows
}

func checkScan(o *Oracle, scan Scan, rows []dataset.Row) error {
	scanChecker := beginRead(o).BeginScan(scan)
	for _, row := range rows {
		if err := scanChecker.CheckNext(o.dataset.AppendKey(nil, row), makeCells(o, row, fillCounters(0))); err != nil {
			return err
		}
	}
	return scanChecker.CheckEnd()
}

func TestScanCheckerCatchesEveryDefectAtEveryPosition(t *testing.T) {
	for _, generatorCount := range []int{1, 2} {
		for _, isReverse := range []bool{false, true} {
			o, rows := newTestOracle(generatorCount), listAllRows()
			if isReverse {
				slices.Reverse(rows)
			}
			scan := Scan{First: rows[0], Last: rows[len(rows)-1], Reverse: isReverse}
			require.NoError(t, checkScan(o, scan, rows))
			for index, row := range rows {
				require.ErrorIs(t, checkScan(o, scan, slices.Delete(slices.Clone(rows), index, index+1)), ErrMissingRow)
				require.ErrorIs(t, checkScan(o, scan, slices.Insert(slices.Clone(rows), index, row)), ErrDuplicateRow)
				require.ErrorIs(t, checkScan(o, scan, rows[:index]), ErrMissingRow)
				if index > 0 {
					require.ErrorIs(t, checkScan(o, scan, append(slices.Clone(rows[:index+1]), rows[index-1])), ErrOutOfOrder)
					limited := Scan{First: scan.First, Last: scan.Last, Reverse: isReverse, Limit: index}
					require.NoError(t, checkScan(o, limited, rows[:index]))
					require.ErrorIs(t, checkScan(o, limited, rows[:index+1]), ErrUnexpectedRow)
					require.ErrorIs(t, checkScan(o, Scan{First: row, Last: scan.Last, Reverse: isReverse}, rows[index-1:]), ErrUnexpectedRow)
				}
			}
		}
	}
}

func TestForeignRowsFollowTheWorkload(t *testing.T) {
	foreignRow := dataset.Row{Meter: 1, Reading: 1}
	readOnly := beginRead(newTestOracle(2))
	require.ErrorIs(t, checkState(readOnly, foreignRow, fillCounters(5)), ErrWrongValue)
	require.ErrorIs(t, readOnly.CheckAbsent(foreignRow), ErrMissingRow)

	changing := beginRead(newTestOracle(2, workload.Operation{Type: workload.Overwrite, Columns: columnCount}, workload.Operation{Type: workload.DeleteRow}))
	require.NoError(t, checkState(changing, foreignRow, fillCounters(5)))
	require.NoError(t, changing.CheckAbsent(foreignRow))
	require.ErrorIs(t, checkState(changing, foreignRow, counters{5, 5, 4, 5}), ErrPartialRow)
	require.ErrorIs(t, checkState(changing, foreignRow, counters{5, 5, absent, 5}), ErrPartialRow)
	require.ErrorIs(t, changing.CheckAbsent(dataset.Row{Meter: 1, Reading: dataset.Status}), ErrMissingRow)
}

// A correct store applies each write between its start and its acknowledgment,
// and reads a row between the start and the end of the read.
func TestCheckerAcceptsEveryLinearizableHistory(t *testing.T) {
	type pendingRead struct {
		checker *Checker
		row     dataset.Row
		state   counters
	}
	rapid.Check(t, func(t *rapid.T) {
		o := newTestOracle(1)
		table := map[int]counters{0: {}, 1: {}, 2: {}, dataset.Status: {}}
		getState := func(reading int) counters {
			if state, isKnown := table[reading]; isKnown {
				return state
			}
			return fillCounters(absent)
		}
		var (
			sent, applied []Write
			reads         []pendingRead
		)
		drawRow := func(t *rapid.T) dataset.Row {
			return dataset.Row{Reading: rapid.SampledFrom([]int{2, 3, 4, dataset.Status}).Draw(t, "reading")}
		}
		drawColumns := func(t *rapid.T, minCount int32) Columns {
			return Columns{rapid.Int32Range(0, columnCount-1).Draw(t, "first"), columnCount - rapid.Int32Range(0, columnCount-minCount).Draw(t, "omitted")}
		}
		takeWrite := func(t *rapid.T, writes *[]Write) Write {
			if len(*writes) == 0 {
				t.Skip()
			}
			index := rapid.IntRange(0, len(*writes)-1).Draw(t, "index")
			write := (*writes)[index]
			*writes = slices.Delete(*writes, index, index+1)
			return write
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) { sent = append(sent, o.BeginAppend(0, 1, drawColumns(t, 1))) },
			"update": func(t *rapid.T) { sent = append(sent, o.BeginUpdate(drawRow(t), 1, drawColumns(t, 0))) },
			"apply": func(t *rapid.T) {
				write := takeWrite(t, &sent)
				state := getState(write.First.Reading)
				for column := 0; column < columnCount && write.RowCount > 0; column++ {
					if write.Columns.Count == 0 {
						state[column] = absent
					} else if write.Columns.Contains(column, columnCount) {
						state[column] = int(write.Counter)
					}
				}
				table[write.First.Reading], applied = state, append(applied, write)
			},
			"acknowledge": func(t *rapid.T) { o.Acknowledge(takeWrite(t, &applied)) },
			"read": func(t *rapid.T) {
				row := drawRow(t)
				reads = append(reads, pendingRead{beginRead(o), row, getState(row.Reading)})
			},
			"finish read": func(*rapid.T) { reads = reads[min(1, len(reads)):] },
			"": func(t *rapid.T) {
				advanceClock(o)
				horizon := o.GetTime()
				for _, read := range reads {
					horizon = min(horizon, read.checker.startedAt)
				}
				o.meters[0].pruneVersions(horizon, columnCount)
				for _, read := range reads {
					require.NoError(t, checkState(read.checker, read.row, read.state))
					require.NoError(t, checkState(read.checker, read.row, getState(read.row.Reading)))
				}
			},
		})
	})
}

func BenchmarkCheckScanRow(b *testing.B) {
	o, rows := newTestOracle(1), listAllRows()
	var keys [][]byte
	var cells [][]driver.Cell
	for _, row := range rows {
		keys, cells = append(keys, o.dataset.AppendKey(nil, row)), append(cells, makeCells(o, row, fillCounters(0)))
	}
	checker := beginRead(o)
	b.ReportAllocs()
	for b.Loop() {
		scanChecker := checker.BeginScan(Scan{First: rows[0], Last: rows[len(rows)-1]})
		for index := range rows {
			if err := scanChecker.CheckNext(keys[index], cells[index]); err != nil {
				b.Fatal(err)
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(rows)), "ns/row")
}
