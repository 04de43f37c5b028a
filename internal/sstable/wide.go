package sstable

import (
	"encoding/binary"

	"github.com/kobalt-grid/regiondb/internal/merge"
	"github.com/kobalt-grid/regiondb/internal/row"
)

// A delta above maxInlineDeltaBytes is stored as fragments, each a delta of
// consecutive cells, and a directory that lists their column ranges. Its entry
// in the data block is Indirect and holds the directory's handle.
const fragmentBytes = 16 << 10

// fragment is one element of a directory.
type fragment struct {
	block       handle
	first, last row.Column
	// precedingCount is the number of cells of column first in earlier fragments.
	precedingCount uint64
}

func (f *fragment) append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(f.block.append(buffer), f.precedingCount)
	for _, name := range [][]byte{f.first.Family, f.first.Qualifier, f.last.Family, f.last.Qualifier} {
		buffer = row.AppendBytes(buffer, name)
	}
	return buffer
}

func (f *fragment) read(decoder *row.Decoder) {
	f.block, f.precedingCount = decodeHandle(decoder.ReadFixed(handleBytes)), decoder.ReadUvarint()
	f.first = row.Column{Family: decoder.ReadBytes(), Qualifier: decoder.ReadBytes()}
	f.last = row.Column{Family: decoder.ReadBytes(), Qualifier: decoder.ReadBytes()}
}

// isSelected returns false only if selection accepts no cell of the fragment.
func (f *fragment) isSelected(selection *row.Selection) bool {
	hasOnlySurplusVersions := selection.MaxVersions > 0 && f.precedingCount >= uint64(selection.MaxVersions) &&
		selection.TimeRange.End == 0 && f.first.Compare(f.last) == 0
	return !hasOnlySurplusVersions && selection.MayHaveColumnIn(f.first, f.last)
}

// writeWideRow writes fragments and directory, and returns the Indirect entry.
func (w *Writer) writeWideRow(delta *row.Delta) *row.Delta {
	directory := row.AppendBytes(nil, delta.Tombstones)
	var (
		builder      row.Builder
		current      fragment
		size         int
		versionCount uint64
		cells        row.CellReader
	)
	finishFragment := func() {
		var part row.Delta
		builder.Build(nil, &part)
		w.payload = part.Append(w.payload[:0])
		current.block = w.writeBlock(w.payload, true)
		directory, size = current.append(directory), 0
		builder.Reset()
	}
	for cells.Reset(&delta.Row); cells.Next(); {
		cellSize := len(cells.Cell.Qualifier) + len(cells.Cell.Value) + 8
		if size > 0 && size+cellSize > fragmentBytes {
			finishFragment()
		}
		if current.last = cells.Cell.GetColumn(); size == 0 {
			current.first, current.precedingCount = current.last, versionCount
		}
		builder.AddCell(&cells.Cell)
		size += cellSize
		if versionCount++; !cells.HasOlderVersion {
			versionCount = 0
		}
	}
	if size > 0 {
		finishFragment()
	}
	return &row.Delta{
		Row:   row.Row{Key: delta.Key, MinTimestamp: delta.MinTimestamp, Data: w.writeBlock(directory, true).append(nil)},
		Flags: row.Indirect | delta.Flags&row.Complete,
	}
}

// expandWideRow appends the selected fragments of an Indirect entry. The row's
// tombstones go last, as the oldest delta, so that they hide none of them.
func (r *Reader) expandWideRow(request *merge.Request, entry row.Delta, deltas []row.Delta) ([]row.Delta, error) {
	payload, err := r.loadBlock(decodeHandle(entry.Data), request.Access, request.MayBlock, nil)
	if err != nil {
		return deltas, err
	}
	directory := row.NewDecoder(payload)
	tombstones := directory.ReadBytes()
	for !directory.IsEmpty() {
		var current fragment
		if current.read(&directory); !current.isSelected(request.Selection) {
			continue
		}
		if payload, err = r.loadBlock(current.block, request.Access, request.MayBlock, nil); err != nil {
			return deltas, err
		}
		var part row.Delta
		if _, err := part.Decode(payload); err != nil {
			return deltas, r.wrapError(markCorrupt(err))
		}
		part.Key = entry.Key
		deltas = append(deltas, part)
	}
	oldest := row.Delta{Row: row.Row{Key: entry.Key}, Flags: entry.Flags & row.Complete, Tombstones: tombstones}
	return append(deltas, oldest), r.wrapError(markCorrupt(directory.Finish("wide row directory")))
}
