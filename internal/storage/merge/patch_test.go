package merge_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/memtable"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/testing/model"
)

// Each kind of patch meets a long run of each kind of row, in a file whose bounds cut its blocks.
func TestPatchedSeriesMatchesModel(t *testing.T) {
	const rowCount = 400
	newCells := func(value string, timestamps ...int64) (operations []row.Operation) {
		for index, timestamp := range timestamps {
			operations = append(operations, newSetCell("one", fmt.Sprint(index), timestamp, value))
		}
		return operations
	}
	for _, stored := range [][]int64{{50, 50}, {50, 70}} {
		for _, patch := range [][]int64{{60}, {60, 60}, {50, 50}, {40, 40}, {10, 60}} {
			for _, isFlushed := range []bool{true, false} {
				t.Run(fmt.Sprintf("stored=%v, patch=%v, isFlushed=%t", stored, patch, isFlushed), func(t *testing.T) {
					files := newStore(t, &pb.Family{Name: "one", MaxVersions: 1})
					files.selectsBestCodec, files.blockBytes = true, 200
					g := &seriesGenerator{t: t, files: files, expected: model.NewTable(files.retention.Schema), keyFormat: 7, stepSeconds: 1}
					for reading := range rowCount {
						g.mutateRow(g.formatKey(0, reading), newCells(fmt.Sprint(reading), stored...)...)
					}
					files.flushMemtable()
					bounds := newRange(g.formatKey(0, 3), g.formatKey(0, rowCount-3))
					files.sources[0] = files.files[0].Open(bounds, files.cache)
					g.expected.DeleteRange(row.Range{End: bounds.Start})
					g.expected.DeleteRange(row.Range{Start: bounds.End})
					if !isFlushed {
						g.table = new(memtable.Memtable)
					}
					for reading := 40; reading < rowCount-40; reading += 31 {
						g.mutateRow(g.formatKey(0, reading), newCells("patch", patch...)...)
					}
					g.finishSource()
					for _, selected := range []row.TimeRange{{}, {End: 45}, {Start: 55}, {Start: 55, End: 65}} {
						for _, columns := range [][]row.Column{nil, {{Family: []byte("one"), Qualifier: []byte("1")}}} {
							for _, reverse := range []bool{false, true} {
								compareScan(t, files, g.expected, row.Range{}, reverse, merge.Limits{}, &row.Selection{TimeRange: selected, Columns: columns})
							}
						}
					}
				})
			}
		}
	}
}

// A row with a column tombstone stays in its run, unless an older file has the row.
func TestRowsWithColumnTombstonesMatchModel(t *testing.T) {
	const rowCount = 3000
	files, random := newStore(t, &pb.Family{Name: "one", MaxVersions: 1}), rand.New(rand.NewPCG(1, 1))
	files.selectsBestCodec, files.permitsSeries = true, true
	g := &seriesGenerator{t: t, files: files, expected: model.NewTable(files.retention.Schema), keyFormat: 7, stepSeconds: 1}
	newCell := func(qualifier string, timestamp int64) row.Operation {
		return newSetCell("one", qualifier, timestamp, fmt.Sprint(1000+random.IntN(1000)))
	}
	newDeletion := func(qualifier string) row.Operation {
		return row.Operation{Kind: row.DeleteColumn, Family: []byte("one"), Qualifier: []byte(qualifier)}
	}
	for reading := 0; reading < rowCount/2; reading += 150 {
		g.mutateRow(g.formatKey(0, reading), newCell("0", 70), newCell("erased", 70))
	}
	files.flushMemtable()
	for reading := range rowCount {
		operations := []row.Operation{newCell("0", 50), newCell("1", 50)}
		if reading%50 == 0 {
			operations = slices.Insert(operations, 0, newDeletion("0"), newDeletion("erased"))
		}
		g.mutateRow(g.formatKey(0, reading), operations...)
	}
	files.flushMemtable()
	for reading := 0; reading < rowCount/2; reading += 100 {
		g.mutateRow(g.formatKey(0, reading), newCell("0", 60), newCell("1", 60))
	}
	files.flushMemtable()
	result := files.aggregateRows(aggregate.Query{}, row.Range{}, merge.Limits{}, &row.Selection{KeysOnly: true})
	require.Greater(t, result.runRowCount, rowCount-30)
	page := row.PageBuilder{PermitsSeries: true}
	_, _, err := files.reader.Scan(files.newQuery(nil), row.Range{}, false, merge.Limits{}, &page)
	require.NoError(t, err)
	require.Equal(t, rowCount, page.GetRowCount())
	require.NotContains(t, string(page.GetPage()), "erased")
	for range 2 {
		for _, columns := range [][]row.Column{nil, {{Family: []byte("one"), Qualifier: []byte("0")}}} {
			for _, reverse := range []bool{false, true} {
				compareScan(t, files, g.expected, row.Range{}, reverse, merge.Limits{}, &row.Selection{Columns: columns})
			}
		}
		files.compactFiles(0, 2)
	}
}

// finishSource adds the memtable to the sources, or else the pending writes as a file.
func (g *seriesGenerator) finishSource() {
	if g.table == nil {
		g.files.flushMemtable()
		return
	}
	var snapshot memtable.Snapshot
	snapshot.Reset(g.table, g.writeCount)
	g.files.sources = slices.Insert(g.files.sources, 0, merge.Source(&snapshot))
}
