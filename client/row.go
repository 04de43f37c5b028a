package client

import (
	"bytes"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Cell is one version of a column:
//
//	struct {
//		Family, Qualifier []byte
//		Timestamp         int64 // Unix microseconds
//		Value             []byte
//	}
type Cell = row.Cell

// Column names a column:
//
//	struct{ Family, Qualifier []byte }
type Column = row.Column

// Range is the keys or qualifiers in [Start, End). An empty End is unbounded, so
// the zero Range contains everything:
//
//	struct{ Start, End []byte }
type Range = row.Range

// TimeRange is the timestamps in [Start, End). A zero End is unbounded:
//
//	struct{ Start, End int64 }
type TimeRange = row.TimeRange

// Selection chooses the cells that a read returns. A row without a selected cell
// is absent. A nil or zero Selection chooses every cell:
//
//	struct {
//		Families    [][]byte  // these whole families
//		Columns     []Column  // and these columns; all if both are empty
//		Qualifiers  Range     // only qualifiers in this range
//		TimeRange   TimeRange // only timestamps in this range
//		MaxVersions uint32    // only the newest versions of each column
//		KeysOnly    bool      // rows without their cells
//		MaxCells    uint32    // only the first remaining cells of each row
//		OmitValues  bool      // cells with empty values
//	}
type Selection = row.Selection

// NewPrefixRange returns the range of the keys that begin with prefix.
func NewPrefixRange(prefix []byte) Range { return row.NewPrefixRange(prefix) }

// Row is a key and its selected cells, ordered by family, qualifier and
// descending timestamp. The zero Row is an absent row.
type Row struct {
	Key   []byte
	Cells []Cell
}

// Exists reports whether the row is present.
func (r Row) Exists() bool { return len(r.Key) > 0 }

// GetValue returns the newest value of a column, or nil if it has none.
func (r Row) GetValue(family, qualifier string) []byte {
	for index := range r.Cells {
		if cell := &r.Cells[index]; string(cell.Qualifier) == qualifier && string(cell.Family) == family {
			return cell.Value
		}
	}
	return nil
}

// Clone returns a copy that shares no memory with the row.
func (r Row) Clone() Row {
	clone := Row{Key: bytes.Clone(r.Key)}
	for _, cell := range r.Cells {
		clone.Cells = append(clone.Cells, Cell{
			Family: bytes.Clone(cell.Family), Qualifier: bytes.Clone(cell.Qualifier),
			Timestamp: cell.Timestamp, Value: bytes.Clone(cell.Value),
		})
	}
	return clone
}

// Buffer is reusable memory for [Table.GetInto]. The zero Buffer is ready for
// use. It is not safe for concurrent use.
type Buffer struct {
	reply []byte
	cells []Cell
}

// decodeFirstRow returns the row of a get's page, which may be empty.
func (b *Buffer) decodeFirstRow(page []byte, admitRow RowAdmission) (Row, error) {
	var reader row.PageReader
	reader.Reset(page)
	if !reader.Next() {
		return Row{}, reader.Err()
	}
	if b.cells == nil {
		b.cells = make([]Cell, 0, 8)
	}
	var err error
	if admitRow != nil {
		if b.cells, err = admitRow.reserveCells(&reader.Row, b.cells); err != nil {
			return Row{}, err
		}
	}
	b.cells, err = reader.Row.AppendCells(b.cells[:0])
	return Row{Key: reader.Row.Key, Cells: b.cells}, err
}

func getSelection(selection *Selection) Selection {
	if selection == nil {
		return Selection{}
	}
	return *selection
}
