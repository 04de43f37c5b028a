package row

import (
	"encoding/binary"
	"fmt"
)

// A page is a sequence of row records, layout switches and series. The last two start with a zero
// byte, which no record does because keys are not empty. No layout is at the offset seriesTag.
const layoutSwitchTag, seriesTag = 0, 1

// MinSeriesRowBytes is what each row of a series counts for at least, so that a page's size bounds its work.
const MinSeriesRowBytes = 16

// recentLayoutCount is the size of a PageBuilder's layout dictionary.
const recentLayoutCount = 4

// PageBuilder appends rows to a caller's buffer. The page starts at the
// buffer's length at Reset.
type PageBuilder struct {
	// PermitsSeries is set if the page's reader has a SeriesDecoder. Reset does not change it.
	PermitsSeries bool

	buffer   []byte
	start    int
	rowCount int
	// layouts[0] is the current layout; the others follow by recency.
	layouts     [recentLayoutCount]layoutLocation
	layoutCount int
	resumeKey   []byte
	reducer     Reducer
	// omittedBytes is what the rows of series or of a reducer count for, beyond their bytes in buffer.
	omittedBytes int
	seriesBytes  int
}

// Reducer summarizes the rows of a page, which then holds the summaries in their place.
type Reducer interface {
	// ReduceRow takes the selected cells of a row, without retaining them. It appends
	// any summary that is complete to buffer.
	ReduceRow(buffer []byte, source *Row) []byte
}

// Record is what a Reducer needs of a Row besides its layout.
type Record struct{ Key, Data []byte }

// GetSize returns about what the row takes in a page.
func (r *Record) GetSize() int {
	const headerBytes = 10
	return headerBytes + len(r.Key) + len(r.Data)
}

// layoutLocation holds the offset of the layout's length prefix in the page,
// and those of its bytes in the buffer.
type layoutLocation struct{ prefix, start, end int }

// Reset starts a page at the end of buffer.
func (p *PageBuilder) Reset(buffer []byte) { p.ResetWithReducer(buffer, nil) }

// ResetWithReducer is Reset for a page whose rows go to reducer, unless that is nil. Only
// AppendRow and ExtendPage may add to such a page.
func (p *PageBuilder) ResetWithReducer(buffer []byte, reducer Reducer) {
	p.buffer, p.start, p.rowCount, p.layoutCount = buffer, len(buffer), 0, 0
	p.reducer, p.omittedBytes, p.seriesBytes = reducer, 0, 0
}

// HasReducer reports whether the page holds summaries instead of rows.
func (p *PageBuilder) HasReducer() bool { return p.reducer != nil }

// GetReducer returns the argument of ResetWithReducer.
func (p *PageBuilder) GetReducer() Reducer { return p.reducer }

// ExtendPage takes the result of appending rowCount records, or their summaries, to GetBuffer.
// reducedBytes is the size that summarized rows count for.
func (p *PageBuilder) ExtendPage(buffer []byte, rowCount, reducedBytes int) {
	p.buffer, p.rowCount, p.omittedBytes = buffer, p.rowCount+rowCount, p.omittedBytes+reducedBytes
}

// GetBuffer returns the buffer given to Reset, followed by the page.
func (p *PageBuilder) GetBuffer() []byte { return p.buffer }

// GetPage returns the page alone.
func (p *PageBuilder) GetPage() []byte { return p.buffer[p.start:] }

// GetSize returns the length of the page in bytes. Reduced rows count too, so that a
// limit on the size still bounds the work.
func (p *PageBuilder) GetSize() int { return len(p.buffer) - p.start + p.omittedBytes }

// GetRowCount returns the number of rows in the page.
func (p *PageBuilder) GetRowCount() int { return p.rowCount }

// CopyResumeKey returns a copy of the key at which the next page starts. The copy
// is valid until the next call.
func (p *PageBuilder) CopyResumeKey(key []byte) []byte {
	p.resumeKey = append(p.resumeKey[:0], key...)
	return p.resumeKey
}

// AppendRow appends one row.
func (p *PageBuilder) AppendRow(source *Row) {
	if p.HasReducer() {
		record := Record{Key: source.Key, Data: source.Data}
		p.ExtendPage(p.reducer.ReduceRow(p.buffer, source), 1, record.GetSize())
		return
	}
	p.SetLayout(source.Layout)
	p.AppendRecord(source)
}

// AppendRecord appends one row with the layout last given to SetLayout.
func (p *PageBuilder) AppendRecord(source *Row) {
	p.buffer = source.AppendRecord(p.buffer)
	p.rowCount++
}

// AppendRecords appends rowCount concatenated results of Row.AppendRecord, which
// all have the layout last given to SetLayout.
func (p *PageBuilder) AppendRecords(records []byte, rowCount int) {
	p.buffer = append(p.buffer, records...)
	p.rowCount += rowCount
}

// AppendSeries appends header and body as the encoding of rowCount rows, which all have the layout last given to SetLayout.
func (p *PageBuilder) AppendSeries(header, body []byte, rowCount int) {
	length := len(header) + len(body)
	p.seriesBytes += length
	buffer := binary.AppendUvarint(append(p.buffer, layoutSwitchTag, seriesTag), uint64(length))
	p.ExtendPage(append(append(buffer, header...), body...), rowCount, max(MinSeriesRowBytes*rowCount-length, 0))
}

// GetSeriesBytes returns how much of the page is series.
func (p *PageBuilder) GetSeriesBytes() int { return p.seriesBytes }

// SetLayout sets the layout of the records that follow.
func (p *PageBuilder) SetLayout(layout []byte) {
	for index, known := range p.layouts[:p.layoutCount] {
		if string(p.buffer[known.start:known.end]) != string(layout) {
			continue
		}
		if index > 0 {
			p.buffer = binary.AppendUvarint(append(p.buffer, layoutSwitchTag), uint64(known.prefix))
			copy(p.layouts[1:], p.layouts[:index])
			p.layouts[0] = known
		}
		return
	}
	p.buffer = append(p.buffer, layoutSwitchTag, 0)
	prefix := len(p.buffer) - p.start
	p.buffer = AppendBytes(p.buffer, layout)
	copy(p.layouts[1:], p.layouts[:min(p.layoutCount, recentLayoutCount-1)])
	p.layouts[0] = layoutLocation{prefix: prefix, start: len(p.buffer) - len(layout), end: len(p.buffer)}
	p.layoutCount = min(p.layoutCount+1, recentLayoutCount)
}

// SeriesDecoder expands the series of a page.
type SeriesDecoder interface {
	// DecodeSeries returns at least one record. They are valid until the next call.
	DecodeSeries(series []byte) (records []byte, err error)
}

// PageReader iterates the rows of a page without allocating:
//
//	for reader.Reset(page); reader.Next(); { use(&reader.Row) }
type PageReader struct {
	// Row is the current row. Its slices alias the page, or the records of a series.
	Row     Row
	decoder Decoder
	series  SeriesDecoder
	// records is the rest of the current series.
	records []byte
}

// Reset positions the reader before the first row of page.
func (r *PageReader) Reset(page []byte) { *r = PageReader{decoder: NewDecoder(page)} }

// ResetWithSeries is Reset for a page that may have series.
func (r *PageReader) ResetWithSeries(page []byte, series SeriesDecoder) {
	*r = PageReader{decoder: NewDecoder(page), series: series}
}

// Next advances to the next row and reports whether there is one.
func (r *PageReader) Next() bool {
	decoder := &r.decoder
	for len(r.records) == 0 {
		if decoder.IsEmpty() {
			return false
		}
		if decoder.input[decoder.offset] == layoutSwitchTag {
			r.readLayoutSwitch()
			continue
		}
		length := r.Row.DecodeRecord(decoder.input[decoder.offset:])
		if length == 0 {
			decoder.markTruncated()
			return false
		}
		decoder.offset += length
		return true
	}
	r.records = r.records[r.Row.DecodeRecord(r.records):]
	return true
}

// peekRecords returns the input from the next record on, or nothing at the end of the page. The
// records have Row.Layout, up to the first layoutSwitchTag.
func (r *PageReader) peekRecords() []byte {
	for decoder := &r.decoder; len(r.records) == 0 && !decoder.IsEmpty(); r.readLayoutSwitch() {
		if decoder.input[decoder.offset] != layoutSwitchTag {
			return decoder.input[decoder.offset:]
		}
	}
	return r.records
}

// skipRecords consumes byteCount bytes of the result of peekRecords.
func (r *PageReader) skipRecords(byteCount int) {
	if len(r.records) > 0 {
		r.records = r.records[byteCount:]
	} else {
		r.decoder.offset += byteCount
	}
}

func (r *PageReader) readSeries() {
	var err error
	if r.records, err = r.series.DecodeSeries(r.decoder.ReadBytes()); err != nil {
		r.decoder.markTruncated()
	}
}

func (r *PageReader) readLayoutSwitch() {
	decoder := &r.decoder
	decoder.offset++
	reference := decoder.ReadUvarint()
	if reference == 0 {
		r.Row.Layout = decoder.ReadBytes()
		return
	}
	if reference == seriesTag && r.series != nil {
		r.readSeries()
		return
	}
	start, end := locateBytes(decoder.input, int(min(reference, uint64(len(decoder.input)))))
	if end < 0 || reference == seriesTag {
		decoder.markTruncated()
		return
	}
	r.Row.Layout = decoder.input[start:end:end]
}

// Err reports a malformed page after Next has returned false.
func (r *PageReader) Err() error {
	if r.decoder.isTruncated {
		return fmt.Errorf("decode page of %d bytes: malformed row, layout or series: %w", len(r.decoder.input), ErrMalformed)
	}
	return nil
}
