package region

import (
	"bytes"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/resolve"
)

// checkedRowCount is the number of rows between two checks of the ingestions' memory.
const checkedRowCount = 1 << 12

// MutationReader yields the mutations of an ingestion in key order. Mutations with
// equal keys are the parts of one wide row: each after the first only sets cells,
// which sort after those of the previous part.
type MutationReader interface {
	// PeekKey returns the key of the next mutation, or nil after the last. It may
	// invalidate the previous results of both methods.
	PeekKey() ([]byte, error)
	// ReadMutation follows a PeekKey that returned a key.
	ReadMutation() (*row.Mutation, error)
}

// AddRows validates and writes every mutation of source. After an error the
// ingestion must not be committed.
func (i *Ingestion) AddRows(source MutationReader) error {
	for {
		key, err := source.PeekKey()
		if key == nil || err != nil {
			return err
		}
		if err := i.region.checkKey(key); err != nil {
			return fmt.Errorf("%w: %w", err, ErrInvalid)
		}
		if bytes.Compare(key, i.lastKey) <= 0 {
			return fmt.Errorf("row %.64q follows row %.64q, expected ascending keys: %w", key, i.lastKey, ErrInvalid)
		}
		i.lastKey = append(i.lastKey[:0], key...)
		_, i.isRowDeleted = merge.SearchRanges(i.announcedRanges, key)
		if err := i.addRow(source); err != nil {
			return fmt.Errorf("row %.64q: %w", i.lastKey, err)
		}
	}
}

// addRow consumes the mutations of i.lastKey.
func (i *Ingestion) addRow(source MutationReader) error {
	i.rowCount++
	// Another attempt would need the same buffers, so they cause no abort.
	if i.rowCount%checkedRowCount == 0 && i.exceedsMemory(ingestionAbortPercent, i.sink.bufferBytes) {
		return fmt.Errorf("ingestions hold %d bytes: %w", i.region.engine.memory.ingestions.Load(), ErrIngestionAborted)
	}
	delta, err := i.readDelta(source)
	if err != nil {
		return err
	}
	nextKey, err := source.PeekKey()
	if err != nil {
		return err
	}
	if bytes.Equal(nextKey, i.lastKey) {
		parts := &rowParts{ingestion: i, source: source, next: delta}
		delta = &row.Delta{
			Row: row.Row{Key: i.lastKey}, Flags: delta.Flags & row.Complete, Tombstones: bytes.Clone(delta.Tombstones), Fragments: parts,
		}
	}
	return i.sink.Add(delta)
}

// readDelta applies the checks of a logged write. The result does not alias source.
func (i *Ingestion) readDelta(source MutationReader) (*row.Delta, error) {
	mutation, err := source.ReadMutation()
	if err != nil {
		return nil, err
	}
	if err := mutation.Validate(); err != nil {
		return nil, err
	}
	if mutation.Condition.Kind != row.ConditionNone || resolve.NeedsRead(mutation) {
		return nil, fmt.Errorf("an ingested mutation cannot have a condition, an increment, an append, an AddToCell or a deletion by time range: %w", ErrInvalid)
	}
	if err := checkMutatedFamilies(i.schema, mutation); err != nil {
		return nil, err
	}
	if err := checkTimestamps(i.schema, mutation, &i.beginTime); err != nil {
		return nil, err
	}
	operations, err := i.raiseTimestamps(mutation)
	if err != nil {
		return nil, err
	}
	delta := i.combiner.BuildDelta(i.lastKey, operations, i.cellTimestamp, i.getRetention())
	// The buffers keep the size of the largest mutation.
	if bufferBytes := int64(ingestionBufferBytes + row.OperationBytes*len(mutation.Operations) + 2*delta.GetSize()); bufferBytes > i.sink.bufferBytes {
		i.sink.bufferBytes = bufferBytes
		i.sink.chargeBuffers()
	}
	if delta.Flags&row.Complete != 0 || len(delta.Tombstones) > 0 {
		i.deletedKeys.addDeletion(delta)
	}
	if delta.Flags&row.Complete != 0 {
		i.deletionTimestamp, i.isRowDeleted = deletedNow, true
	}
	return delta, nil
}

// rowParts is the row.FragmentReader of a row that arrives as several mutations.
type rowParts struct {
	ingestion *Ingestion
	source    MutationReader
	// next is nil, or a part that is already read.
	next     *row.Delta
	lastCell row.Cell
}

func (p *rowParts) ReadFragment() (*row.Row, error) {
	part := p.next
	p.next = nil
	if part == nil {
		key, err := p.source.PeekKey()
		if err != nil || !bytes.Equal(key, p.ingestion.lastKey) {
			return nil, err
		}
		part, err = p.ingestion.readDelta(p.source)
		if err != nil {
			return nil, err
		}
		if part.Flags&row.Complete != 0 || len(part.Tombstones) > 0 {
			return nil, fmt.Errorf("only the first mutation of an ingested row may delete: %w", ErrInvalid)
		}
	}
	fragment := &row.Row{Key: part.Key, Layout: bytes.Clone(part.Layout), MinTimestamp: part.MinTimestamp, Data: bytes.Clone(part.Data)}
	var cells row.CellReader
	for cells.Reset(fragment); cells.Next(); p.lastCell = cells.Cell {
		cell := &cells.Cell
		if order := cell.GetColumn().Compare(p.lastCell.GetColumn()); order < 0 || order == 0 && cell.Timestamp >= p.lastCell.Timestamp {
			return nil, fmt.Errorf("cell %s:%.64q with timestamp=%d does not sort after the cells of the row's previous mutation: %w",
				cell.Family, cell.Qualifier, cell.Timestamp, ErrInvalid)
		}
	}
	return fragment, nil
}
