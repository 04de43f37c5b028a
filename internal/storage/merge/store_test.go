package merge_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
	"github.com/kobalt-grid/regiondb/internal/testing/sstabletest"
)

// store is a list of files, newest first, and the writes that the next file gets.
type store struct {
	t          require.TestingT
	retention  merge.Retention
	blockBytes int
	// selectsBestCodec is set for files as a server writes them.
	selectsBestCodec bool
	permitsSeries    bool
	// pinsPartitions warms most files, as a server does.
	pinsPartitions bool
	// maxTailCount limits the oldest files that a query describes together.
	maxTailCount int
	cache        *blockcache.Cache
	sources      []merge.Source
	files        []*sstabletest.File
	reader       merge.Reader

	pending           map[string][]row.Delta
	pendingTombstones []row.Range
}

func newStore(t require.TestingT, families ...*pb.Family) *store {
	return &store{
		t: t, retention: merge.Retention{Schema: &pb.Schema{Families: families}},
		cache: blockcache.New(8 << 20), pending: map[string][]row.Delta{},
	}
}

func (s *store) mutateRow(key string, operations ...row.Operation) {
	delta := new(merge.Combiner).BuildDelta([]byte(key), operations, s.retention.Now, s.retention)
	s.pending[key] = slices.Insert(s.pending[key], 0, *delta)
}

func (s *store) deleteRange(keys row.Range) {
	for key := range s.pending {
		if keys.Contains([]byte(key)) {
			delete(s.pending, key)
		}
	}
	s.pendingTombstones = merge.UniteRanges(s.pendingTombstones, []row.Range{keys})
}

func (s *store) writeFile(write func(*sstable.Writer)) merge.Source {
	file := &sstabletest.File{}
	writer := sstable.NewWriter(file, s.blockBytes)
	writer.SelectsCodecAtRandom = !s.selectsBestCodec
	write(writer)
	_, err := writer.Finish()
	require.NoError(s.t, err)
	s.files = append(s.files, file)
	reader := file.Open(row.Range{}, s.cache)
	if s.pinsPartitions && len(s.files)%4 > 0 {
		require.NoError(s.t, reader.Warm(context.Background()))
	}
	return reader
}

// flushMemtable writes the pending deltas as they are, without looking at older files.
func (s *store) flushMemtable() {
	s.sources = slices.Insert(s.sources, 0, s.writeFile(func(writer *sstable.Writer) {
		var combiner merge.Combiner
		for _, key := range slices.Sorted(maps.Keys(s.pending)) {
			require.NoError(s.t, writer.Add(combiner.Fold(s.pending[key], s.retention)))
		}
		writer.SetRangeTombstones(s.pendingTombstones)
	}))
	s.pending, s.pendingTombstones = map[string][]row.Delta{}, nil
}

// compactFiles replaces sources[start:end] by one file.
func (s *store) compactFiles(start, end int) {
	s.sources = slices.Replace(s.sources, start, end, s.writeFile(func(writer *sstable.Writer) {
		require.NoError(s.t, merge.Compact(context.Background(), s.sources[start:end], s.sources[end:], s.retention, writer))
	}))
}

func (s *store) newQuery(selection *row.Selection) *merge.Query {
	var tail []*sstable.Reader
	for _, source := range slices.Backward(s.sources) {
		reader, isFile := source.(*sstable.Reader)
		if !isFile || len(tail) == s.maxTailCount {
			break
		}
		tail = append(tail, reader)
	}
	return &merge.Query{
		Sources: s.sources, Retention: s.retention, Selection: selection, MayBlock: true,
		Tail: sstable.NewUnion(tail), TailCount: len(tail),
	}
}

func (s *store) getRows(key string, selection *row.Selection) []string {
	var page row.PageBuilder
	require.NoError(s.t, s.reader.Get(s.newQuery(selection), []byte(key), &page))
	return s.formatPage(&page)
}

func (s *store) scanPage(keys row.Range, reverse bool, limits merge.Limits, selection *row.Selection) (rows []string, resumeKey []byte) {
	page := row.PageBuilder{PermitsSeries: s.permitsSeries}
	resumeKey, isEnd, err := s.reader.Scan(s.newQuery(selection), keys, reverse, limits, &page)
	require.NoError(s.t, err)
	require.Equal(s.t, isEnd, resumeKey == nil)
	return s.formatPage(&page), slices.Clone(resumeKey)
}

// scanRows reads every page of keys and checks that each one advances.
func (s *store) scanRows(keys row.Range, reverse bool, limits merge.Limits, selection *row.Selection) []string {
	var rows []string
	for {
		pageRows, resumeKey := s.scanPage(keys, reverse, limits, selection)
		if limits.RowCount > 0 {
			require.LessOrEqual(s.t, len(pageRows), limits.RowCount)
		}
		rows = append(rows, pageRows...)
		if resumeKey == nil {
			return rows
		}
		if reverse {
			require.True(s.t, keys.Contains(resumeKey))
			keys.End = resumeKey
		} else {
			require.Greater(s.t, string(resumeKey), string(keys.Start))
			keys.Start = resumeKey
		}
	}
}

func (s *store) formatPage(page *row.PageBuilder) []string {
	var rows []string
	var reader row.PageReader
	var codec row.PageCodec
	if compact, isComplete := codec.AppendCompactPage(nil, page.GetPage()); isComplete && page.PermitsSeries {
		plain, err := codec.ExpandPage(nil, compact, page.GetSize())
		require.NoError(s.t, err)
		require.Equal(s.t, page.GetPage(), plain)
	}
	for reader.ResetWithSeries(page.GetPage(), new(columnar.SeriesDecoder)); reader.Next(); {
		cells, err := reader.Row.AppendCells(nil)
		require.NoError(s.t, err)
		// A digest depends on this, and a lower timestamp would be that of a cell that is not selected.
		if len(cells) > 0 && !slices.ContainsFunc(cells, func(cell row.Cell) bool { return cell.Timestamp == reader.Row.MinTimestamp }) {
			require.Failf(s.t, "wrong MinTimestamp", "row %q has no cell at MinTimestamp=%d", reader.Row.Key, reader.Row.MinTimestamp)
		}
		rows = append(rows, formatRow(string(reader.Row.Key), cells))
	}
	require.NoError(s.t, reader.Err())
	require.Len(s.t, rows, page.GetRowCount())
	return rows
}

// formatRow shows a long value by its start and length.
func formatRow(key string, cells []row.Cell) string {
	var text strings.Builder
	text.WriteString(key)
	for _, cell := range cells {
		fmt.Fprintf(&text, " %s:%s@%d=%.8s", cell.Family, cell.Qualifier, cell.Timestamp, cell.Value)
		if len(cell.Value) > 8 {
			fmt.Fprintf(&text, "(%d)", len(cell.Value))
		}
	}
	return text.String()
}

func newSetCell(family, qualifier string, timestamp int64, value string) row.Operation {
	return row.Operation{Kind: row.SetCell, Family: []byte(family), Qualifier: []byte(qualifier), Timestamp: timestamp, Value: []byte(value)}
}

func newRange(start, end string) row.Range { return row.Range{Start: []byte(start), End: []byte(end)} }
