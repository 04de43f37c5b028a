package main

import (
	"context"
	"log/slog"
	"math"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
	"github.com/kobalt-grid/regiondb/internal/testing/regiontest"
)

const cacheBytes = 2 << 30

var readingFamily, cellFamily = []byte("r"), []byte("c")

// regionStore reads as a server does: it pins a view and fills a reply page.
type regionStore struct {
	fixture *regiontest.Fixture
	region  *region.Region
	// undurable has the callbacks of the log records that flush has yet to confirm.
	undurable []func(error)
	mutation  row.Mutation
	columns   []row.Column
	selection row.Selection
	page      row.PageBuilder
}

func newRegionStore() *regionStore {
	s := &regionStore{}
	s.fixture = regiontest.NewFixture(region.Config{MemoryBytes: 2 * cacheBytes, FlushBytes: cacheBytes / 2})
	families := []*pb.Family{{Name: string(cellFamily)}, {Name: string(readingFamily), MaxVersions: 1}}
	s.openRegion(&pb.Manifest{Schema: &pb.Schema{Version: 1, Families: families}, Logs: []*pb.LogSource{{}}})
	for column := range byte(readingColumns) {
		s.columns = append(s.columns, row.Column{Family: readingFamily, Qualifier: []byte{'c', '0' + column}})
	}
	return s
}

func (s *regionStore) openRegion(manifest *pb.Manifest) {
	s.fixture.Engine.SetCompactionPaused(true)
	var err error
	s.region, err = s.fixture.Engine.Open(context.Background(), &pb.Route{}, manifest, nil)
	checkError(err)
	checkError(s.region.Start(0, manifest, s, func(context.Context, *pb.Manifest) error { return nil }))
}

// reopenRegion flushes the region and moves it to an engine with memoryBytes.
func (s *regionStore) reopenRegion(memoryBytes int64) {
	s.flushMemtable()
	manifest := s.region.GetManifest()
	s.fixture.Engine.Close()
	s.fixture.Engine = region.NewEngine(region.Config{MemoryBytes: memoryBytes, Files: s.fixture.Files, Clock: &regiontest.Clock{Clock: clock.System{}}, Logger: slog.Default()})
	s.openRegion(manifest)
}

// Append implements region.Log by discarding the record.
func (s *regionStore) Append(_, _, sequence uint64, _ []byte, onDurable func(error)) (uint64, error) {
	s.undurable = append(s.undurable, onDurable)
	return sequence, nil
}

func (s *regionStore) applyOperations(key []byte, operations []row.Operation) {
	s.mutation.Operations = operations
	s.region.Mutate(row.RequestID{}, key, &s.mutation, func(_ row.Result, err error) { checkError(err) })
	for _, onDurable := range s.undurable {
		onDurable(nil)
	}
	s.undurable = s.undurable[:0]
}

func (s *regionStore) putRow(key, values []byte, firstColumn, columnCount int) {
	operations := s.mutation.Operations[:0]
	for column := firstColumn; column < firstColumn+columnCount; column++ {
		operations = append(operations, row.Operation{
			Kind: row.SetCell, Family: readingFamily, Qualifier: s.columns[column].Qualifier,
			Timestamp: row.ServerTimestamp, Value: values[column*valueBytes:][:valueBytes],
		})
	}
	s.applyOperations(key, operations)
}

func (s *regionStore) putCell(key, qualifier []byte, timestamp int64, value []byte) {
	s.applyOperations(key, []row.Operation{{Kind: row.SetCell, Family: cellFamily, Qualifier: qualifier, Timestamp: timestamp, Value: value}})
}

func (s *regionStore) deleteRow(key []byte) {
	s.applyOperations(key, []row.Operation{{Kind: row.DeleteRow}})
}

func (s *regionStore) flushMemtable() { checkError(s.region.Flush(context.Background())) }

func (s *regionStore) selectColumns(columnCount int) {
	s.selection = row.Selection{}
	if columnCount < readingColumns {
		s.selection.Columns = s.columns[:columnCount]
	}
}

func (s *regionStore) getSelectedCells(key []byte) int {
	s.page.Reset(s.page.GetBuffer()[:0])
	view := s.region.AcquireView()
	checkError(view.Get(key, &s.selection, &s.page, true))
	view.Release()
	return s.page.GetRowCount()
}

func (s *regionStore) getRow(key []byte, columnCount int) int {
	s.selectColumns(columnCount)
	return s.getSelectedCells(key)
}

func (s *regionStore) getCells(key, start, end []byte) int {
	s.selection = row.Selection{Qualifiers: row.Range{Start: start, End: end}, MaxVersions: 1}
	return s.getSelectedCells(key)
}

// scanRows reads pages of the default size, each from a new view.
func (s *regionStore) scanRows(start, end []byte, reverse bool, rowCount, columnCount int) int {
	s.selectColumns(columnCount)
	s.page.Reset(s.page.GetBuffer()[:0])
	if rowCount == 0 {
		rowCount = math.MaxInt32
	}
	for keys, isEnd := (row.Range{Start: start, End: end}), false; !isEnd && s.page.GetRowCount() < rowCount; {
		view := s.region.AcquireView()
		resumeKey, isLastPage, err := view.Scan(keys, reverse, region.ScanLimits{RowCount: rowCount - s.page.GetRowCount()}, &s.selection, &s.page, true)
		view.Release()
		checkError(err)
		isEnd = isLastPage
		if reverse {
			keys.End = resumeKey
		} else {
			keys.Start = resumeKey
		}
	}
	return s.page.GetRowCount()
}

func (s *regionStore) listValues() (rows []string) {
	var reader row.PageReader
	for reader.Reset(s.page.GetPage()); reader.Next(); {
		cells, err := reader.Row.AppendCells(nil)
		checkError(err)
		text := string(reader.Row.Key)
		for _, cell := range cells {
			text += string(cell.Value)
		}
		rows = append(rows, text)
	}
	checkError(reader.Err())
	return rows
}

func (s *regionStore) getStoredBytes() int64 { return s.fixture.Files.GetWrittenBytes() }

func (s *regionStore) close() { s.fixture.Close() }
