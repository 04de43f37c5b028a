package row

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
)

// Column names one column of a row.
type Column struct {
	Family    []byte
	Qualifier []byte
}

// Compare orders columns by family, then qualifier.
func (c Column) Compare(other Column) int {
	if order := bytes.Compare(c.Family, other.Family); order != 0 {
		return order
	}
	return bytes.Compare(c.Qualifier, other.Qualifier)
}

// Cell is one version of a column. Timestamp is in microseconds.
type Cell struct {
	Family    []byte
	Qualifier []byte
	Timestamp int64
	Value     []byte
}

// GetColumn returns the cell's column.
func (c *Cell) GetColumn() Column { return Column{Family: c.Family, Qualifier: c.Qualifier} }

// Row is a key and its packed cells. Builder creates one.
type Row struct {
	Key []byte
	// Layout encodes the column names. Blocks and pages store each distinct
	// layout once.
	Layout []byte
	// MinTimestamp is the lowest timestamp of any cell.
	MinTimestamp int64
	// Data encodes the timestamps and values, in the order of Layout.
	Data []byte
}

// Flags in the low bits of a cell header; the value length is above them.
const (
	cellHasTimestamp    = 1
	cellHasOlderVersion = 2
	cellFlagBits        = 2
)

// AppendCells appends the row's cells to cells.
func (r *Row) AppendCells(cells []Cell) ([]Cell, error) {
	var reader CellReader
	for reader.Reset(r); reader.Next(); {
		cells = append(cells, reader.Cell)
	}
	return cells, reader.Err()
}

// SkipColumns skips columnCount columns of data, which is a Row.Data or a previous rest. It returns the newest
// value of the next column, which is empty if there is none, and the data from that column on.
func SkipColumns(data []byte, columnCount int) (value, rest []byte) {
	for cellStart := 0; cellStart < len(data); {
		// Most headers take one byte, and this path keeps the offsets in registers.
		header := data[cellStart]
		start, end := cellStart+1, cellStart+1+int(header>>cellFlagBits)
		if header&(0x80|cellHasTimestamp) != 0 {
			decoder := Decoder{input: data, offset: cellStart}
			_, _, stored := decoder.readCell()
			start, end = decoder.offset-len(stored), decoder.offset
		}
		if columnCount == 0 {
			return data[start:min(end, len(data))], data[cellStart:]
		}
		if cellStart = end; header&cellHasOlderVersion == 0 {
			columnCount--
		}
	}
	return nil, nil
}

// GetDigest hashes the row's cells, for ConditionDigestEquals. An absent row
// has the digest of the zero Row. The encoding of a set of cells is unique.
func (r *Row) GetDigest() []byte {
	digest := sha256.New()
	if len(r.Data) > 0 {
		digest.Write(binary.AppendVarint(AppendBytes(nil, r.Layout), r.MinTimestamp))
		digest.Write(r.Data)
	}
	return digest.Sum(nil)
}

// AppendRecord appends the row without its layout: the unit that blocks and
// pages have in common.
func (r *Row) AppendRecord(buffer []byte) []byte {
	buffer = AppendBytes(buffer, r.Key)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(r.MinTimestamp))
	return bytesutil.Append(binary.AppendUvarint(buffer, uint64(len(r.Data))), r.Data)
}

// DecodeRecord sets every field but Layout from the record at the start of
// input. It returns the record's length, or 0 if the record is truncated.
func (r *Row) DecodeRecord(input []byte) int {
	// Most lengths take one byte, and this path makes no call.
	if len(input) > 0 && input[0] < 0x80 {
		if keyEnd := 1 + int(input[0]); keyEnd+8 < len(input) && input[keyEnd+8] < 0x80 {
			if dataEnd := keyEnd + 9 + int(input[keyEnd+8]); dataEnd <= len(input) {
				r.Key, r.Data = input[1:keyEnd:keyEnd], input[keyEnd+9:dataEnd:dataEnd]
				r.MinTimestamp = int64(binary.LittleEndian.Uint64(input[keyEnd:]))
				return dataEnd
			}
		}
	}
	keyStart, keyEnd := locateBytes(input, 0)
	if keyEnd < 0 {
		return 0
	}
	dataStart, dataEnd := locateBytes(input, keyEnd+8)
	if dataEnd < 0 {
		return 0
	}
	r.Key = input[keyStart:keyEnd:keyEnd]
	r.MinTimestamp = int64(binary.LittleEndian.Uint64(input[keyEnd:]))
	r.Data = input[dataStart:dataEnd:dataEnd]
	return dataEnd
}

// GetRecordKey returns the key of a record that DecodeRecord accepts. It decodes the
// length without a call, so that it is inlined.
func GetRecordKey(record []byte) []byte {
	length, start := int(record[0]&0x7f), 1
	for ; record[start-1] >= 0x80; start++ {
		length |= int(record[start]&0x7f) << (7 * start)
	}
	return record[start : start+length]
}

// AppendProjectedData appends the Data of the columns whose element in isKept is
// set. The row must have the same timestamp in every cell.
func (r *Row) AppendProjectedData(buffer []byte, isKept []bool) []byte {
	for len(isKept) > 0 && !isKept[len(isKept)-1] {
		isKept = isKept[:len(isKept)-1]
	}
	data, keptStart, end := r.Data, 0, 0
	for _, isColumnKept := range isKept {
		cellStart := end
		// Most headers take one byte, and this path keeps the offset in a register.
		if end < len(data) && data[end] < 0x80 {
			end = min(end+1+int(data[end]>>cellFlagBits), len(data))
		} else {
			decoder := Decoder{input: data, offset: end}
			decoder.ReadFixed(decoder.ReadUvarint() >> cellFlagBits)
			end = decoder.offset
		}
		if !isColumnKept {
			if keptStart < cellStart {
				buffer = append(buffer, data[keptStart:cellStart]...)
			}
			keptStart = end
		}
	}
	return append(buffer, data[keptStart:end]...)
}

// ColumnReader iterates the columns of a layout.
type ColumnReader struct {
	// Column is the current column.
	Column Column
	// IsNewFamily is set on the first column of each family.
	IsNewFamily bool
	layout      Decoder
}

// Reset positions the reader before the first column of layout.
func (r *ColumnReader) Reset(layout []byte) {
	r.Column.Family = nil
	r.layout.resetInput(layout)
}

// Next advances to the next column and reports whether there is one.
func (r *ColumnReader) Next() bool {
	if r.layout.IsEmpty() {
		return false
	}
	header := r.layout.ReadUvarint()
	r.IsNewFamily = header&1 != 0
	if r.IsNewFamily {
		r.Column.Family = r.layout.ReadBytes()
	}
	r.Column.Qualifier = r.layout.ReadFixed(header >> 1)
	return !r.layout.isTruncated
}

// CellReader iterates the cells of a row without allocating:
//
//	for reader.Reset(&r); reader.Next(); { use(reader.Cell) }
type CellReader struct {
	// Cell is the current cell.
	Cell Cell
	// HasOlderVersion is set when the next cell is of the same column.
	HasOlderVersion bool
	columns         ColumnReader
	data            Decoder
	minTimestamp    int64
}

// Reset positions the reader before the first cell of source.
func (r *CellReader) Reset(source *Row) {
	r.columns.Reset(source.Layout)
	r.data.resetInput(source.Data)
	r.minTimestamp = source.MinTimestamp
	r.HasOlderVersion = false
}

// Next advances to the next cell and reports whether there is one.
func (r *CellReader) Next() bool {
	if !r.HasOlderVersion {
		if !r.columns.Next() {
			return false
		}
		r.Cell.Family, r.Cell.Qualifier = r.columns.Column.Family, r.columns.Column.Qualifier
	}
	var offset int64
	r.HasOlderVersion, offset, r.Cell.Value = r.data.readCell()
	r.Cell.Timestamp = r.minTimestamp + offset
	return !r.data.isTruncated
}

// NextColumn advances to the newest cell of the next column whose qualifier is in
// qualifiers, and reports whether there is one. It does not read the cells after the
// last such column, so Err does not apply.
func (r *CellReader) NextColumn(qualifiers Range) bool {
	skippedCount := 0
	if r.HasOlderVersion {
		skippedCount++
	}
	// A column costs one comparison below the range, and none above it.
	for isAbove := false; r.columns.Next(); skippedCount++ {
		column := &r.columns.Column
		isAbove = isAbove && !r.columns.IsNewFamily
		if isAbove || len(qualifiers.Start) > 0 && bytes.Compare(column.Qualifier, qualifiers.Start) < 0 {
			continue
		}
		isAbove = !qualifiers.EndsAfter(column.Qualifier)
		if !isAbove {
			r.data.skipColumns(skippedCount)
			// HasOlderVersion keeps Next in this column.
			r.Cell.Family, r.Cell.Qualifier, r.HasOlderVersion = column.Family, column.Qualifier, true
			return r.Next()
		}
	}
	return false
}

// skipColumns passes the cells of count columns of Row.Data.
func (d *Decoder) skipColumns(count int) {
	for count > 0 {
		header := d.ReadUvarint()
		if header&cellHasTimestamp != 0 {
			d.ReadUvarint()
		}
		d.ReadFixed(header >> cellFlagBits)
		if header&cellHasOlderVersion == 0 {
			count--
		}
	}
}

// readCell reads one cell of Row.Data. timestampOffset is relative to Row.MinTimestamp.
func (d *Decoder) readCell() (hasOlderVersion bool, timestampOffset int64, value []byte) {
	header := d.ReadUvarint()
	if header&cellHasTimestamp != 0 {
		timestampOffset = d.ReadInt64()
	}
	return header&cellHasOlderVersion != 0, timestampOffset, d.ReadFixed(header >> cellFlagBits)
}

// Err reports malformed input after Next has returned false.
func (r *CellReader) Err() error {
	if err := r.columns.layout.Finish("row layout"); err != nil {
		return err
	}
	return r.data.Finish("row data")
}
