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
	for offset := range write.RowCount {
		row := dataset.Row{Meter: write.First.Meter, Reading: write.First.Reading + offset}
		start := len(b.bytes)
		b.bytes = b.dataset.AppendKey(b.bytes, row)
		key, firstCell, values := b.bytes[start:], len(b.cells), b.dataset.GetValues(row)
		for column, qualifier := range b.dataset.Qualifiers {
			if write.Columns.Contains(column, b.dataset.Columns) {
				start = len(b.bytes)
				b.bytes = values.Append(b.bytes, column, write.Counter)
				b.cells = append(b.cells, driver.Cell{Qualifier: qualifier, Value: b.bytes[start:]})
			}
		}
		mutation := driver.Mutation{Key: key, Cells: b.cells[firstCell:]}
		if step := b.history; step != nil { // A status row is as old as the step's last reading.
			mutation.Timestamp = b.dataset.GetTimestamp(min(row.Reading, step.FirstReading+step.ReadingCount-1))
		}
		b.mutations = append(b.mutations, mutation)
	}
}
