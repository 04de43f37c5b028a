package sstable

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// A delta above maxInlineDeltaBytes is stored as fragments, each a delta of
// consecutive cells, under a tree of directories that list their column ranges.
// Its entry in the data block is Indirect and holds the root's handle.
const (
	fragmentBytes          = 16 << 10
	maxFragmentCellCount   = 96
	maxFragmentColumnCount = 32
	directoryFanout        = 16
	maxDirectoryDepth      = 16
	// A column of at least minHistoryCount versions has its older ones in
	// fragments of their own, which a read of the newest version skips.
	minHistoryCount = 32
)

// span is one element of a directory: a fragment, or another directory.
type span struct {
	block       handle
	isDirectory bool
	first, last row.Column
	// precedingCount is the number of cells of column first before the span.
	precedingCount uint64
}

// appendDirectory appends a directory block. Only a root has tombstones.
func appendDirectory(buffer, tombstones []byte, spans []span) []byte {
	buffer = row.AppendBytes(buffer, tombstones)
	for _, listed := range spans {
		header := listed.precedingCount << 1
		if listed.isDirectory {
			header |= 1
		}
		buffer = binary.AppendUvarint(listed.block.appendEncoding(buffer), header)
		for _, name := range [][]byte{listed.first.Family, listed.first.Qualifier, listed.last.Family, listed.last.Qualifier} {
			buffer = row.AppendBytes(buffer, name)
		}
	}
	return buffer
}

func (s *span) readBounds(decoder *row.Decoder) {
	s.block = decodeHandle(decoder.ReadFixed(handleBytes))
	header := decoder.ReadUvarint()
	s.precedingCount, s.isDirectory = header>>1, header&1 != 0
	s.first.Family, s.first.Qualifier = decoder.ReadBytes(), decoder.ReadBytes()
	s.last.Family, s.last.Qualifier = decoder.ReadBytes(), decoder.ReadBytes()
}

// isSelected returns false only if selection accepts no cell of the span.
func (s *span) isSelected(selection *row.Selection) bool {
	hasOnlySurplusVersions := selection.MaxVersions > 0 && s.precedingCount >= uint64(selection.MaxVersions) &&
		selection.TimeRange.End == 0 && s.first.Compare(s.last) == 0
	return !hasOnlySurplusVersions && selection.MayHaveColumnIn(s.first, s.last)
}

// writeWideRow writes fragments and directories, and returns the Indirect entry.
func (w *Writer) writeWideRow(delta *row.Delta) *row.Delta {
	spans := w.writeFragments(&delta.Row)
	for len(spans) > directoryFanout {
		var parents []span
		for children := range slices.Chunk(spans, directoryFanout) {
			parent := children[0]
			parent.block = w.writeBlock(appendDirectory(nil, nil, children))
			parent.isDirectory, parent.last = true, children[len(children)-1].last
			parents = append(parents, parent)
		}
		spans = parents
	}
	root := w.writeBlock(appendDirectory(nil, delta.Tombstones, spans))
	return &row.Delta{
		Row:   row.Row{Key: delta.Key, MinTimestamp: delta.MinTimestamp, Data: root.appendEncoding(nil)},
		Flags: row.Indirect | delta.Flags&row.Complete,
	}
}

func (w *Writer) writeFragments(source *row.Row) (spans []span) {
	var (
		builder                      row.Builder
		current                      span
		size, cellCount, columnCount int
		versionCount                 uint64
		cells                        row.CellReader
	)
	finishFragment := func() {
		if cellCount > 0 {
			var part row.Delta
			builder.Build(nil, &part)
			w.payload = part.Append(w.payload[:0])
			current.block = w.writeBlock(w.payload)
			spans, size, cellCount, columnCount = append(spans, current), 0, 0, 0
			builder.Reset()
		}
	}
	for cells.Reset(source); cells.Next(); {
		cellSize := len(cells.Cell.Qualifier) + len(cells.Cell.Value)
		if size+cellSize > fragmentBytes || cellCount == maxFragmentCellCount || columnCount == maxFragmentColumnCount {
			finishFragment()
		}
		if current.last = cells.Cell.GetColumn(); cellCount == 0 {
			current.first, current.precedingCount = current.last, versionCount
		}
		builder.AddCell(&cells.Cell)
		size, cellCount, versionCount = size+cellSize, cellCount+1, versionCount+1
		if versionCount == 1 && hasHistory(cells) || versionCount >= minHistoryCount && !cells.HasOlderVersion {
			finishFragment()
		}
		if !cells.HasOlderVersion {
			versionCount, columnCount = 0, columnCount+1
		}
	}
	finishFragment()
	return spans
}

// hasHistory reports whether the column that cells has just entered has at least
// minHistoryCount versions.
func hasHistory(cells row.CellReader) bool {
	versionCount := 1
	for versionCount < minHistoryCount && cells.HasOlderVersion && cells.Next() {
		versionCount++
	}
	return versionCount == minHistoryCount
}

// expandWideRow appends the selected fragments of an Indirect entry. The row's
// tombstones go last, as the oldest delta, so that they hide none of them.
func (r *Reader) expandWideRow(request *merge.Request, entry row.Delta, deltas []row.Delta) ([]row.Delta, error) {
	firstPart := len(deltas)
	deltas, tombstones, err := r.appendFragments(request, decodeHandle(entry.Data), false, 0, deltas)
	deltas = append(deltas, row.Delta{Flags: entry.Flags & row.Complete, Tombstones: tombstones})
	for index := firstPart; index < len(deltas); index++ {
		deltas[index].Key = entry.Key
	}
	return deltas, err
}

func (r *Reader) appendFragments(request *merge.Request, directory handle, hasOneFamily bool, depth int, deltas []row.Delta) (_ []row.Delta, tombstones []byte, err error) {
	if depth == maxDirectoryDepth {
		return deltas, nil, r.wrapError(fmt.Errorf("wide row has more than %d levels: %w", depth, ErrCorrupt))
	}
	payload, err := r.loadWideBlock(request, directory)
	if err != nil {
		return deltas, nil, err
	}
	spans := row.NewDecoder(payload)
	tombstones = spans.ReadBytes()
	var current span
	for err == nil && !spans.IsEmpty() {
		switch current.readBounds(&spans); {
		case hasOneFamily && bytes.Compare(current.last.Qualifier, request.Selection.Qualifiers.Start) < 0:
		case hasOneFamily && !request.Selection.Qualifiers.EndsAfter(current.first.Qualifier):
			return deltas, tombstones, nil
		case !current.isSelected(request.Selection):
		case current.isDirectory:
			deltas, _, err = r.appendFragments(request, current.block, string(current.first.Family) == string(current.last.Family), depth+1, deltas)
		default:
			deltas = append(deltas, row.Delta{})
			err = r.loadFragment(request, current.block, &deltas[len(deltas)-1])
		}
	}
	if err == nil {
		err = r.wrapError(markCorrupt(spans.Finish("wide row directory")))
	}
	return deltas, tombstones, err
}

func (r *Reader) loadFragment(request *merge.Request, location handle, part *row.Delta) error {
	payload, err := r.loadWideBlock(request, location)
	if err != nil {
		return err
	}
	_, err = part.Decode(payload)
	return r.wrapError(markCorrupt(err))
}

// loadWideBlock overlaps the processor cache misses of a directory or fragment, which
// are parsed field by field. The rest of a large one is mostly values.
func (r *Reader) loadWideBlock(request *merge.Request, location handle) ([]byte, error) {
	const maxTouchedBytes = 1 << 10
	payload, err := r.loadBlock(location, request.Access, request.MayBlock, nil)
	runtime.KeepAlive(touchCacheLines(payload[:min(len(payload), maxTouchedBytes)]))
	return payload, err
}
