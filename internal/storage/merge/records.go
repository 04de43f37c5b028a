package merge

import (
	"bytes"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// RecordReducer is a row.Reducer that also takes several rows in one call.
type RecordReducer interface {
	// ReduceRecords is ReduceRow for each of records, which have layout.
	ReduceRecords(buffer, layout []byte, records []row.Record) []byte
}

// RecordIterator is an Iterator that also yields several rows in one call.
type RecordIterator interface {
	// AppendRecords appends the current delta, and then the following ones while records has capacity, they have its
	// layout and no tombstone, and run accepts them. Their bytes never change. It returns as Next does.
	AppendRecords(records []row.Record, run *RecordRun) ([]row.Record, *row.Delta)
}

// RecordRun is the conditions for the rows of a forward scan that equal their deltas, and precede the other sources.
type RecordRun struct {
	end           []byte
	excludedFlags row.Flags
	minTimestamp  int64
	restBytes     int
}

// AcceptRecord counts the record against the size of the run.
func (r *RecordRun) AcceptRecord(record *row.Record, flags row.Flags, minTimestamp int64) bool {
	r.restBytes -= len(record.Key) + len(record.Data)
	return len(record.Data) > 0 && r.restBytes >= 0 && flags&r.excludedFlags == 0 && minTimestamp >= r.minTimestamp && (len(r.end) == 0 || bytes.Compare(record.Key, r.end) < 0)
}

// takesRecords reports whether the page's reducer can take several rows.
func (c *rowCopier) takesRecords() bool {
	return c.recordReducer != nil && !c.merger.isReverse()
}

// reduceEntries passes the entries [start, end) of batch, which have c.layout.
func (c *rowCopier) reduceEntries(batch *Batch, start, end int) {
	for start < end {
		records := c.records[:min(end-start, len(c.records))]
		for index := range records {
			c.stored.DecodeRecord(batch.GetEntries(start+index, start+index+1))
			records[index] = row.Record{Key: c.stored.Key, Data: c.stored.Data}
		}
		c.reduceRecords(records)
		start += len(records)
	}
}

func (c *rowCopier) reduceRecords(records []row.Record) {
	byteCount, isProjected := 0, !c.plan.keepsAllColumns()
	c.projectedData = c.projectedData[:0]
	for index := range records {
		if c.combiner.selection.KeysOnly {
			records[index].Data = nil
		} else if start := len(c.projectedData); isProjected {
			c.stored.Data = records[index].Data
			c.projectedData = c.stored.AppendProjectedData(c.projectedData, c.plan.isKept)
			records[index].Data = c.projectedData[start:]
		}
		byteCount += records[index].GetSize()
	}
	c.page.ExtendPage(c.recordReducer.ReduceRecords(c.page.GetBuffer(), c.pageLayout, records), len(records), byteCount)
	clear(records) // They would keep a flushed memtable alive.
	c.stored.Data = nil
}

// reduceDeltas is copyDeltas for a winner whose delta is copyable.
func (c *rowCopier) reduceDeltas(iterator RecordIterator, boundary []byte, maxRowCount, maxBytes int) error {
	c.run = RecordRun{end: boundary, excludedFlags: row.Flags(c.excludedFlags), minTimestamp: c.minTimestamp, restBytes: maxBytes}
	records, next := iterator.AppendRecords(c.records[:0:min(maxRowCount, len(c.records))], &c.run)
	c.merger.key = records[len(records)-1].Key
	c.reduceRecords(records)
	return c.merger.moveWinner(next, nil)
}
