package generator

import (
	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/oracle"
)

// batch builds mutations in reusable buffers. When a buffer grows, earlier
// mutations keep pointing into its previous array.
type batch struct {
	dataset   *dataset.Dataset
	mutations []driver.Mutation
	cells     []driver.Cell
	bytes     []byte
	// history is nil unless the batch loads a step with timestamps.
	history *LoadStep
}

func (g *Generator) newLoadBatch(step *LoadStep) batch {
	if step.HasTimestamps {
		return batch{dataset: g.dataset, history: step}
	}
	return batch{dataset: g.dataset}
}

func (b *batch) reset() {
	b.mutations, b.cells, b.bytes = b.mutations[:0], b.cells[:0], b.bytes[:0]
}

// addWrite adds one mutation for each row of the write.
func (b *batch) addWrite(write oracle.Write) {
	values := b.dataset.GetValues(write.First)
	for offset := range write.RowCount {
		row := dataset.Row{Meter: write.First.Meter, Reading: write.First.Reading + offset}
		start := len(b.bytes)
		b.bytes = b.dataset.AppendKey(b.bytes, row)
		key, firstCell := b.bytes[start:], len(b.cells)
		values.SetReading(row.Reading)
		// The fields are set in place: a copy of a struct that was just written field by field waits for those stores.
		for column, qualifier := range b.dataset.Qualifiers {
			if write.Columns.Contains(column, b.dataset.Columns) {
				start = len(b.bytes)
				b.bytes, b.cells = values.Append(b.bytes, column, write.Counter), append(b.cells, driver.Cell{})
				cell := &b.cells[len(b.cells)-1]
				cell.Qualifier, cell.Value = qualifier, b.bytes[start:]
			}
		}
		b.mutations = append(b.mutations, driver.Mutation{})
		mutation := &b.mutations[len(b.mutations)-1]
		mutation.Key, mutation.Cells = key, b.cells[firstCell:]
		if step := b.history; step != nil { // A status row is as old as the step's last reading.
			mutation.Timestamp = b.dataset.GetTimestamp(min(row.Reading, step.FirstReading+step.ReadingCount-1))
		}
	}
}
