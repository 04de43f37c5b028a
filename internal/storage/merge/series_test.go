package merge_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/memtable"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
	"github.com/kobalt-grid/regiondb/internal/testing/model"
)

const seriesMeterCount = 5

// seriesGenerator writes time series with long runs, and patches of every kind over them.
type seriesGenerator struct {
	generator
	t        *testing.T
	files    *store
	expected *model.Table
	// table receives the writes in place of the next file, unless it is nil.
	table      *memtable.Memtable
	writeCount int64

	keyFormat, valueFormat     int
	firstSeconds, stepSeconds  int64
	readingCount               int
	columns                    []row.Column
	irregularPercent           int
	hasInvalid, hasExtremeSums bool
}

func (g *seriesGenerator) formatKey(meter, reading int) string {
	seconds := g.firstSeconds + g.stepSeconds*int64(reading)
	switch g.keyFormat {
	case 6:
		return fmt.Sprintf("%04d#%010d", meter, seconds+int64(reading*reading%7*(reading/50%2)))
	case 0:
		return fmt.Sprintf("%04d%010d", meter, seconds)
	case 1:
		return fmt.Sprintf("%04d#%010d000", meter, seconds)
	case 2:
		return fmt.Sprintf("%04d#%010d%09d", meter, seconds, reading%2*meter)
	case 3:
		return fmt.Sprintf("%04d#%010d#%04d", meter, g.firstSeconds+86400*int64(reading/40), reading%40)
	case 4:
		return string(binary.BigEndian.AppendUint64(fmt.Appendf(nil, "%03d\xff", meter), uint64(seconds)))
	case 5:
		return fmt.Sprintf("%04d#%s", meter, time.Unix(seconds, 0).UTC().Format(time.RFC3339))
	default:
		return fmt.Sprintf("%04d#%010d", meter, seconds)
	}
}

func (g *seriesGenerator) drawValue() string {
	number := g.Int64N(3000) - 200
	switch {
	case g.hasInvalid && g.IntN(1500) == 0:
		return selectOne(&g.generator, "", "1.2.3", "Null", "1e999")
	case g.valueFormat == 0 && g.hasExtremeSums:
		return string(binary.BigEndian.AppendUint64(nil, uint64(selectOne[int64](&g.generator, math.MaxInt64-3000, math.MinInt64+200, 1<<55, 1<<55, 0)+number)))
	case g.valueFormat == 0:
		return string(binary.BigEndian.AppendUint64(nil, uint64(number)))
	case g.valueFormat == 1:
		return string(binary.BigEndian.AppendUint32(nil, uint32(number)))
	case g.IntN(400) < g.irregularPercent:
		return selectOne(&g.generator, "1.9220001", "-0", "+.5", "1e3", "007", "2.500", "123456789012345678901234.5")
	case g.hasExtremeSums:
		return fmt.Sprintf("%s%d", g.keyPrefix, 990_000_000_000_000_000+number)
	case g.valueFormat == 2:
		return strconv.FormatFloat(float64(number)/1000, 'f', 3, 64)
	default: // Long stretches have fewer fraction digits than their block.
		return strconv.FormatFloat(float64(number*selectOne[int64](&g.generator, 100, 100, 100, 100, 1000, 10, 1)/100*100+int64(g.IntN(40)/39))/1000, 'f', -1, 64)
	}
}

func (g *seriesGenerator) mutateRow(key string, operations ...row.Operation) {
	if g.table == nil {
		g.files.mutateRow(key, operations...)
	} else {
		g.writeCount++
		g.table.Put(new(merge.Combiner).BuildDelta([]byte(key), operations, 0, g.files.retention), g.writeCount, g.files.retention, new(merge.Combiner))
	}
	_, err := g.expected.Mutate(key, &row.Mutation{Operations: operations})
	require.NoError(g.t, err)
}

// writeReading writes a row whose timestamp is usually its reading plus delay.
func (g *seriesGenerator) writeReading(meter, reading int, delay int64, irregularPercent int) {
	var operations []row.Operation
	for _, column := range g.columns {
		operation := newSetCell(string(column.Family), string(column.Qualifier), max(int64(reading)+delay, 0), g.drawValue())
		switch isIrregular := g.IntN(100) < irregularPercent; {
		case !isIrregular:
		case g.IntN(2) == 0:
			continue
		case g.IntN(3) > 0:
			operation.Timestamp = g.Int64N(g.files.retention.Now + 20)
		case g.IntN(2) == 0:
			operations = append(operations, newSetCell(string(column.Family), string(column.Qualifier), operation.Timestamp+1, g.drawValue()))
		default:
			operation = row.Operation{Kind: selectOne(&g.generator, row.DeleteRow, row.DeleteFamily, row.DeleteColumn), Family: column.Family, Qualifier: column.Qualifier}
		}
		operations = append(operations, operation)
	}
	if len(operations) > 0 {
		g.mutateRow(g.formatKey(meter, reading), operations...)
	}
}

func (g *seriesGenerator) drawSeriesRange() row.Range {
	bounds := []string{g.formatKey(g.IntN(2), g.IntN(g.readingCount+1)), g.formatKey(1+g.IntN(seriesMeterCount-1), g.IntN(g.readingCount+1))}
	slices.Sort(bounds)
	return newRange(selectOne(&g.generator, "", bounds[0]), selectOne(&g.generator, "", bounds[1]))
}

// writeSource appends readings to every meter, or patches the existing ones, or both.
func (g *seriesGenerator) writeSource() {
	previousCount := g.readingCount
	if previousCount == 0 || g.IntN(3) > 0 {
		g.readingCount += selectOne(&g.generator, 3, 20, 150, 150, 300)
	}
	g.files.retention.Now = int64(g.readingCount)
	g.expected.AdvanceClock(g.files.retention.Now)
	patchPercent, delay := selectOne(&g.generator, 0, 0, 1, 2, 30), selectOne[int64](&g.generator, 0, 0, 1, -1, int64(previousCount), -int64(previousCount))
	deletesRows, patchIrregularPercent := g.IntN(4) == 0, selectOne(&g.generator, 0, 40)
	for meter := range seriesMeterCount {
		for reading := range g.readingCount {
			switch {
			case reading >= previousCount && g.IntN(100) >= g.irregularPercent:
				g.writeReading(meter, reading, 0, g.irregularPercent)
			case g.IntN(100) >= patchPercent:
			case deletesRows:
				g.mutateRow(g.formatKey(meter, reading), row.Operation{Kind: row.DeleteRow})
			default:
				g.writeReading(meter, reading, delay, patchIrregularPercent)
			}
		}
	}
	for range g.IntN(3) * g.IntN(2) {
		meter, reading := g.IntN(seriesMeterCount), g.IntN(g.readingCount)
		keys := newRange(g.formatKey(meter, reading), g.formatKey(meter, reading+1+g.IntN(60)))
		g.expected.DeleteRange(keys)
		if g.writeCount++; g.table != nil {
			g.table.DeleteRange(keys, g.writeCount)
		} else {
			g.files.deleteRange(keys)
		}
	}
}

// splitNewestFile replaces it by its two parts, as a split and a merge of its region do.
func (g *seriesGenerator) splitNewestFile() {
	key, file := []byte(g.formatKey(g.IntN(seriesMeterCount), g.IntN(g.readingCount))), g.files.files[len(g.files.files)-1]
	g.files.sources = slices.Replace(g.files.sources, 0, 1, merge.Source(file.Open(row.Range{End: key}, g.files.cache)), merge.Source(file.Open(row.Range{Start: key}, g.files.cache)))
}

func (g *seriesGenerator) drawSeriesSelection() *row.Selection {
	selection, now := &row.Selection{MaxVersions: uint32(g.IntN(3)), KeysOnly: g.IntN(6) == 0, OmitValues: g.IntN(30) == 0}, g.files.retention.Now
	for range g.IntN(3) {
		selection.Columns = append(selection.Columns, selectOne(&g.generator, g.columns...))
	}
	if g.IntN(3) == 0 {
		selection.TimeRange.Start = g.Int64N(now + 5)
	}
	if g.IntN(3) == 0 {
		selection.TimeRange.End = selection.TimeRange.Start + 1 + g.Int64N(selectOne(&g.generator, 30, now))
	}
	return selection
}

func newSeriesGenerator(t *testing.T, seed uint64) *seriesGenerator {
	g := &seriesGenerator{generator: generator{Rand: rand.New(rand.NewPCG(seed, 1))}, t: t, keyFormat: int(seed % 8)}
	g.valueFormat, g.hasInvalid, g.hasExtremeSums, g.keyPrefix = selectOne(&g.generator, 0, 0, 0, 1, 2, 2, 3, 3, 3), g.IntN(4) == 0, g.IntN(4) == 0, selectOne(&g.generator, "", "-")
	// The second time is shortly before Berlin changes its offset.
	g.firstSeconds, g.stepSeconds = selectOne[int64](&g.generator, 1_700_000_100, 1_729_900_800), selectOne[int64](&g.generator, 60, 900, 900, 7*3600)
	g.irregularPercent = selectOne(&g.generator, 0, 0, 1, 5)
	g.files = newStore(t, &pb.Family{Name: "all"}, &pb.Family{Name: "one", MaxVersions: 1},
		&pb.Family{Name: "ttl", MaxVersions: 2, MinVersions: uint32(g.IntN(3) / 2), TtlMicroseconds: 250})
	for range 1 + g.IntN(3) {
		g.columns = append(g.columns, row.Column{Family: []byte(selectOne(&g.generator, "all", "one", "one", "ttl")), Qualifier: fmt.Append(nil, len(g.columns))})
	}
	g.files.pinsPartitions = true
	g.files.blockBytes, g.files.selectsBestCodec, g.expected = selectOne(&g.generator, 200, 500, 4096), g.IntN(3) > 0, model.NewTable(g.files.retention.Schema)
	return g
}

func TestSeriesMatchModel(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := newSeriesGenerator(t, seed)
			for remainingCount := 1 + g.IntN(5); remainingCount >= 0; remainingCount-- {
				if remainingCount == 0 {
					g.table = new(memtable.Memtable)
				}
				g.writeSource()
				g.finishSource()
				if g.table == nil {
					g.rearrangeFiles()
				}
				for range 5 {
					g.compareSeriesReads()
					g.compareSeekingScan()
				}
			}
		})
	}
}

func (g *seriesGenerator) rearrangeFiles() {
	files := g.files
	switch _, isFile := files.sources[len(files.sources)-1].(*sstable.Reader); g.IntN(10) {
	case 0:
		files.compactFiles(0, 1+g.IntN(len(files.sources)))
	case 1, 2:
		g.splitNewestFile()
	case 3:
		if isFile {
			files.sources = []merge.Source{merge.NewGroup(files.sources, files.retention)}
		}
	}
}

func (g *seriesGenerator) compareSeriesReads() {
	limits := merge.Limits{RowCount: selectOne(&g.generator, 0, 0, 0, 20, 77), Bytes: selectOne(&g.generator, 0, 0, 3000), DeltaCount: selectOne(&g.generator, 0, 0, 50)}
	g.files.permitsSeries = g.IntN(2) == 0
	compareScan(g.t, g.files, g.expected, g.drawSeriesRange(), g.IntN(2) == 0, limits, g.drawSeriesSelection())

	start := []byte(g.formatKey(g.IntN(seriesMeterCount), g.IntN(g.readingCount+1)))
	shortKeys := row.Range{Start: start, End: []byte(g.formatKey(g.IntN(seriesMeterCount), g.IntN(g.readingCount+1)))}
	compareScan(g.t, g.files, g.expected, shortKeys.Intersect(row.NewPrefixRange(start[:4])), g.IntN(2) == 0, merge.Limits{RowCount: selectOne(&g.generator, 1, 2, 5)}, g.drawSeriesSelection())

	selection := g.drawSeriesSelection()
	query := aggregate.Query{Encoding: aggregate.EncodingDecimal, PrefixLength: selectOne(&g.generator, 0, 3, 4, 4, 5, 10, 13, 14, 40)}
	if g.valueFormat < 2 != (g.IntN(10) == 0) {
		query.Encoding = aggregate.EncodingInt64
	}
	if selection.KeysOnly {
		query.Encoding = aggregate.EncodingNone
	}
	if g.IntN(2) == 0 {
		query.PrefixLength, query.Period = 4, selectOne(&g.generator, aggregate.PeriodHour, aggregate.PeriodDay, aggregate.PeriodMonth)
		query.TimeZone, query.IsIntervalEnd = selectOne(&g.generator, "", "Europe/Berlin", "UTC+05:30"), g.IntN(2) == 0
	}
	keys, expected := g.drawSeriesRange(), aggregation{Reducer: new(aggregate.Reducer)}
	for _, expectedRow := range g.expected.Scan(keys, selection) {
		var builder row.Builder
		var delta row.Delta
		for _, cell := range expectedRow.Cells {
			builder.AddCell(&cell)
		}
		builder.Build([]byte(expectedRow.Key), &delta)
		// A reducer of one row takes no fast path.
		expected.Reducer = aggregate.NewReducer(&aggregate.Plan{Query: &query})
		expected.encoded, expected.err = expected.FinishPage(expected.ReduceRow(expected.encoded, &delta.Row))
		if expected.validRowCount += expected.ValidRowCount; expected.err != nil {
			break
		}
	}
	actual := g.files.aggregateRows(query, keys, limits, selection)
	require.Equal(g.t, formatGroups(g.t, expected.encoded), formatGroups(g.t, actual.encoded), "keys=%q, query=%+v, selection=%+v", keys, query, selection)
	require.Equal(g.t, fmt.Sprint(expected.err, expected.validRowCount, string(expected.InvalidKey), string(expected.InvalidPrefix)),
		fmt.Sprint(actual.err, actual.validRowCount, string(actual.InvalidKey), string(actual.InvalidPrefix)))
}

// aggregation is the result of all pages, and the reducer of the last one.
type aggregation struct {
	*aggregate.Reducer
	encoded                    []byte
	err                        error
	validRowCount, runRowCount int
}

func (a *aggregation) ReduceRun(buffer []byte, vectors *columnar.Vectors, start, end int) []byte {
	a.runRowCount += end - start
	return a.Reducer.ReduceRun(buffer, vectors, start, end)
}

func (s *store) aggregateRows(query aggregate.Query, keys row.Range, limits merge.Limits, selection *row.Selection) *aggregation {
	result, scan := &aggregation{}, s.newQuery(selection)
	for isEnd := false; !isEnd && result.err == nil; {
		var page row.PageBuilder
		result.Reducer = aggregate.NewReducer(&aggregate.Plan{Query: &query})
		page.ResetWithReducer(result.encoded, result)
		resumeKey, isLastPage, err := s.reader.Scan(scan, keys, false, limits, &page)
		require.NoError(s.t, err)
		keys.Start, isEnd = result.GetResumeKey(keys, resumeKey, isLastPage)
		result.encoded, result.err = result.FinishPage(page.GetBuffer())
		result.validRowCount += result.ValidRowCount
	}
	return result
}

// formatGroups adds the partial groups of adjacent pages.
func formatGroups(t require.TestingT, encoded []byte) (lines []string) {
	var groups []aggregate.Group
	for len(encoded) > 0 {
		var next aggregate.Group
		var err error
		encoded, err = next.Decode(encoded)
		require.NoError(t, err)
		if last := len(groups) - 1; last >= 0 && bytes.Equal(groups[last].Prefix, next.Prefix) {
			groups[last].AddGroup(&next)
		} else {
			groups = append(groups, next)
		}
	}
	for _, group := range groups {
		lines = append(lines, fmt.Sprintf("%q count=%d sum=%v min=%v max=%v", group.Prefix, group.Count, group.Sum, group.Min, group.Max))
	}
	return lines
}
