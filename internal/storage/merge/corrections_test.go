package merge_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/testing/model"
)

// Random series rarely have a block of only numbers under a patch that differs from a correction in one respect.
func TestCorrectedRunMatchesModel(t *testing.T) {
	newCell := func(qualifier string, timestamp int64, value string) row.Operation {
		return newSetCell("one", qualifier, timestamp, value)
	}
	deleteRow, correction := row.Operation{Kind: row.DeleteRow}, []row.Operation{newCell("a", 700, "7.25"), newCell("b", 700, "-8.50")}
	for name, patches := range map[string][][]row.Operation{
		"all columns": {correction}, "second column": {correction[1:]}, "complete": {{deleteRow, correction[0], correction[1]}},
		"complete without a column": {{deleteRow, correction[0]}}, "another column": {{correction[0], newCell("c", 700, "1.00")}},
		"another shape": {{correction[0], newCell("b", 700, "7.250")}}, "text": {{newCell("a", 700, "none")}},
		"older": {{newCell("a", 250, "7.25")}}, "between two cells": {{newCell("b", 505, "7.25")}}, "expired": {{deleteRow, newCell("a", 5, "7.25"), newCell("b", 5, "7.25")}},
		"two timestamps": {{correction[0], newCell("b", 250, "7.25")}}, "another version": {{newSetCell("all", "a", 700, "7.25")}},
		"tombstone": {{correction[0], {Kind: row.DeleteColumn, Family: []byte("one"), Qualifier: []byte("b")}}},
		"two files": {{newCell("b", 650, "3.00")}, correction[:1]},
	} {
		t.Run(name, func(t *testing.T) {
			files := newStore(t, &pb.Family{Name: "all"}, &pb.Family{Name: "one", MaxVersions: 1, TtlMicroseconds: 800})
			g := seriesGenerator{t: t, files: files, expected: model.NewTable(files.retention.Schema), keyFormat: 7, firstSeconds: firstReadingSeconds, stepSeconds: 900}
			random := rand.New(rand.NewPCG(1, 2))
			files.selectsBestCodec, files.blockBytes = true, 16<<10
			// The first source is older than the block, and its rows have no effect.
			for reading := 5; reading < 600; reading += 1 + random.IntN(90) {
				g.mutateRow(g.formatKey(0, reading), newCell("a", 500, "1.00"), newCell("b", 500, "2.00"))
			}
			g.finishSource()
			for reading := range 600 {
				drawValue := func() string { return fmt.Sprintf("%.2f", 100*random.Float64()) }
				cells := []row.Operation{newSetCell("all", "a", 500, drawValue()), newCell("a", 500, drawValue()), newCell("b", 500+10*int64(reading/400), drawValue())}
				if reading == 100 {
					cells[2].Value = []byte("absent")
				}
				g.mutateRow(g.formatKey(0, reading), cells...)
			}
			for _, patch := range patches {
				random := rand.New(rand.NewPCG(1, 2))
				g.finishSource()
				for reading := 20; reading < 600; reading += 1 + random.IntN(30) {
					g.mutateRow(g.formatKey(0, reading), patch...)
					if reading%7 == 0 { // This row is not in the block.
						g.mutateRow(g.formatKey(0, reading)+"0", correction...)
					}
				}
			}
			g.finishSource()
			files.retention.Now = 1000
			g.expected.AdvanceClock(1000)
			for _, selection := range []row.Selection{
				{}, {MaxVersions: 1}, {Families: [][]byte{[]byte("one")}}, {Columns: []row.Column{{Family: []byte("one"), Qualifier: []byte("b")}}},
				{MaxVersions: 1, TimeRange: row.TimeRange{End: 600}},
			} {
				keys := row.Range{End: []byte(g.formatKey(0, 560))}
				var expectedRows []string
				for _, expectedRow := range g.expected.Scan(keys, &selection) {
					expectedRows = append(expectedRows, formatValues(expectedRow.Key, expectedRow.Cells))
				}
				for _, limits := range []merge.Limits{{}, {RowCount: 61}} {
					reducer := rangeReducer{ranges: []row.Range{{}}}
					files.scanRanges(&reducer, keys, limits, &selection)
					require.Equal(t, expectedRows, reducer.rows, "selection=%+v, limits=%+v", selection, limits)
					require.Greater(t, 3*reducer.runRowCount, len(expectedRows))
				}
				for index, limits := range []merge.Limits{{}, {}, {RowCount: 61}, {Bytes: 1000}, {Bytes: 3000}} {
					files.permitsSeries = index%2 == 0
					compareScan(t, files, g.expected, keys, false, limits, &selection)
				}
			}
		})
	}
}

// The blocks of the three meters have different columns or timestamps, and more records than one run may add to a page.
func TestCorrectionsOfLongSeriesMatchModel(t *testing.T) {
	const meterCount, readingCount = 3, 2500
	files, random := newStore(t, &pb.Family{Name: "one", MaxVersions: 1}), rand.New(rand.NewPCG(1, 2))
	g := seriesGenerator{t: t, files: files, expected: model.NewTable(files.retention.Schema), keyFormat: 7, firstSeconds: firstReadingSeconds, stepSeconds: 900}
	files.selectsBestCodec, files.blockBytes = true, 16<<10
	keyPrefix := strings.Repeat("k", 200)
	newCell := func(qualifier string, timestamp int64) row.Operation {
		return newSetCell("one", qualifier, timestamp, fmt.Sprintf("1000000000%06d", random.IntN(1000)))
	}
	for index := range meterCount * readingCount {
		meter := index / readingCount
		cells := []row.Operation{newCell("a", 500), newCell("b", 500), newCell("c", 500+int64(meter/2))}
		g.mutateRow(keyPrefix+g.formatKey(meter, index%readingCount), cells[min(meter, 1):]...)
	}
	g.finishSource()
	for index := 1; index < meterCount*readingCount; index += 1 + random.IntN(2) + 9*random.IntN(2) {
		g.mutateRow(keyPrefix+g.formatKey(index/readingCount, index%readingCount)+strings.Repeat("!", index%499/498), newCell("b", 700), newCell("c", 700))
	}
	g.finishSource()
	for _, files.permitsSeries = range []bool{false, true} {
		compareScan(t, files, g.expected, row.Range{}, false, merge.Limits{Bytes: 1 << 20}, &row.Selection{})
	}
	var expectedRows []string
	for _, expectedRow := range g.expected.Scan(row.Range{}, &row.Selection{}) {
		expectedRows = append(expectedRows, formatValues(expectedRow.Key, expectedRow.Cells))
	}
	reducer := rangeReducer{ranges: []row.Range{{}}}
	files.scanRanges(&reducer, row.Range{}, merge.Limits{}, &row.Selection{})
	require.Equal(t, expectedRows, reducer.rows)
}
