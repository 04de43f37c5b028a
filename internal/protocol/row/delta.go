package row

import (
	"encoding/binary"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
)

// Flags describe a Delta.
type Flags uint8

// The flags of a Delta. Their values are stored in files.
const (
	// Complete hides every older delta of the row. A complete delta without
	// cells is a row tombstone.
	Complete Flags = 1 << iota
	// MultiVersion is set if some column has more than one cell.
	MultiVersion
	// MultiTimestamp is set if some cell's timestamp is above MinTimestamp.
	MultiTimestamp
	// Indirect marks a placeholder of which only Key is meaningful outside its
	// source, which expands it into a list of deltas.
	Indirect
)

// Delta is the net effect of consecutive mutations on one row: first Complete
// and Tombstones delete cells of older deltas, then the delta's own cells are
// set. It has no sequence number; its age is the position of its source.
type Delta struct {
	Row
	Flags Flags
	// Tombstones is a sorted list, iterated with ReadTombstone.
	Tombstones []byte
	// Fragments, if not nil, yields the cells in place of Layout and Data, so that
	// a wide row is never in memory as a whole. Such a delta can be read only once.
	Fragments FragmentReader
}

// FragmentReader yields the cells of one delta in order, a few at a time.
type FragmentReader interface {
	// ReadFragment returns the next cells, or nil after the last. A column may
	// continue in the next fragment. The Row struct is valid until the next call,
	// and its bytes never change. After nil the reader must not be used again.
	ReadFragment() (*Row, error)
}

// HasCells reports whether the delta may set a cell.
func (d *Delta) HasCells() bool { return len(d.Data) > 0 || d.Fragments != nil }

// AppendCells fails for a delta with Fragments, of which Row.AppendCells would return no cell.
func (d *Delta) AppendCells(cells []Cell) ([]Cell, error) {
	if d.Fragments != nil {
		return cells, fmt.Errorf("row %.64q has fragments, which must be read with ReadFragment", d.Key)
	}
	return d.Row.AppendCells(cells)
}

// Append appends a self-contained encoding of a delta without Fragments.
func (d *Delta) Append(buffer []byte) []byte { return d.AppendWithOrigin(buffer, false) }

// clientTimestampsFlag is encoded above the bits of Flags, where Decode ignores it.
const clientTimestampsFlag = 1 << 8

// AppendWithOrigin is Append that also encodes whether a client has dated each cell.
func (d *Delta) AppendWithOrigin(buffer []byte, hasClientTimestamps bool) []byte {
	flags := uint64(d.Flags)
	if hasClientTimestamps {
		flags |= clientTimestampsFlag
	}
	buffer = binary.AppendUvarint(d.AppendRecord(bytesutil.Grow(buffer, d.GetSize())), flags)
	return AppendBytes(AppendBytes(buffer, d.Layout), d.Tombstones)
}

// Decode reads a delta from the start of input and returns the rest.
func (d *Delta) Decode(input []byte) ([]byte, error) {
	rest, _, err := d.DecodeWithOrigin(input)
	return rest, err
}

// DecodeWithOrigin is the inverse of AppendWithOrigin.
func (d *Delta) DecodeWithOrigin(input []byte) (rest []byte, hasClientTimestamps bool, err error) {
	decoder := Decoder{input: input, offset: d.DecodeRecord(input)}
	if decoder.offset == 0 {
		decoder.markTruncated()
	}
	flags := decoder.ReadUvarint()
	d.Flags, d.Layout, d.Tombstones = Flags(flags), decoder.ReadBytes(), decoder.ReadBytes()
	rest, err = decoder.GetRest("row delta")
	return rest, flags&clientTimestampsFlag != 0, err
}

// GetSize returns the sum of the lengths of the delta's fields.
func (d *Delta) GetSize() int { return len(d.Key) + len(d.Layout) + len(d.Data) + len(d.Tombstones) }

// Tombstone deletes the cells of one column, or of a whole family.
type Tombstone struct {
	// Column has an empty Qualifier if IsFamily is set.
	Column   Column
	IsFamily bool
}

// ReadTombstone reads the next element of Delta.Tombstones.
func (d *Decoder) ReadTombstone() Tombstone {
	return Tombstone{
		Column:   Column{Family: d.ReadBytes(), Qualifier: d.ReadBytes()},
		IsFamily: d.ReadUvarint() != 0,
	}
}
