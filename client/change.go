package client

import (
	"bytes"
	"cmp"

	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// ChangeKind is the type of a [Change].
type ChangeKind string

// The kinds of change.
const (
	// ChangePut sets cells of one row, after the deletions that it may also have.
	ChangePut ChangeKind = "put"
	// ChangeDelete only deletes from one row.
	ChangeDelete ChangeKind = "delete"
	// ChangeDeleteRange deletes the rows in Keys.
	ChangeDeleteRange ChangeKind = "delete_range"
	// ChangeFamilies replaces the families of the rows in Keys. Each region reports it. The first
	// report follows every earlier change of the cursor's keys, and precedes every later one.
	ChangeFamilies ChangeKind = "families"
)

// Change is the effect of a write: a condition, an increment or a deletion by time range
// appears as the cells and deletions that it led to. An ingestion appears as its rows, and a
// restore of a range or a clock repair as a ChangeDeleteRange and the new rows. A wide row of
// those may be several changes with one Time, which are in one batch if the row has up to 1 MiB.
// Expiry is no change.
type Change struct {
	Kind ChangeKind
	// Time is the cluster time of the write, in Unix microseconds. It is no cell's timestamp.
	// Index counts the changes of one write. For each row key, (Time, Index) strictly increases.
	Time  int64
	Index uint64

	// Key is the row of a ChangePut or ChangeDelete. The deletions apply before Cells.
	Key             []byte
	DeletesRow      bool
	DeletedFamilies [][]byte
	DeletedColumns  []Column
	Cells           []Cell

	// Keys is the range of a ChangeDeleteRange or ChangeFamilies.
	Keys Range
	// Families are all families after a ChangeFamilies, and SchemaVersion identifies them.
	// DeletedFamilies are those that it drops.
	Families      []Family
	SchemaVersion uint64

	// regionClock is zero unless the region's clock was seconds ahead of Time.
	regionClock int64
	// expiryTime is the TTL clock of a ChangeFamilies, or zero if a release up to 0.4.0 wrote it.
	expiryTime int64
	// feedPart is nil unless a ChangeFamilies or the change of a row is from a feed of only some keys.
	feedPart *feedPart
	// deletionCheck is nil unless a ChangeDeleteRange has one. It aliases no page.
	deletionCheck *change.DeletionCheck
}

func (extensions) GetDeletionCheck(c *Change) change.DeletionCheck {
	if c.deletionCheck == nil {
		return change.DeletionCheck{}
	}
	return *c.deletionCheck
}

func (extensions) GetRegionClock(c *Change) int64 { return max(c.Time, c.regionClock) }

func (extensions) GetExpiryTime(c *Change) int64 { return c.expiryTime }

// decodeChange appends the cells of entry to cells, which the result aliases.
func decodeChange(entry *change.Entry, cells []row.Cell) (decoded Change, extended []row.Cell, err error) {
	decoded = Change{Time: entry.Time, Index: entry.Index}
	switch entry.Kind {
	case change.KindDeleteRange:
		decoded.Kind = ChangeDeleteRange
		rest, err := (*row.Range)(&decoded.Keys).Decode(entry.Body)
		if err == nil && len(rest) > 0 {
			decoded.deletionCheck = &change.DeletionCheck{}
			_, err = decoded.deletionCheck.Decode(bytes.Clone(rest))
		}
		return decoded, cells, err
	case change.KindFamilies:
		keys, droppedNames, schema, err := change.DecodeFamilies(entry.Body)
		decoded.DeletedFamilies, decoded.expiryTime = droppedNames, schema.PreviousExpiryTime
		decoded.Kind, decoded.Keys, decoded.Families, decoded.SchemaVersion = ChangeFamilies, Range(keys), decodeFamilies(schema), schema.Version
		return decoded, cells, err
	}
	var delta row.Delta
	rest, err := delta.Decode(entry.Body)
	if err != nil {
		return decoded, cells, err
	}
	decoded.regionClock = change.DecodeRegionClock(rest)
	decoded.Kind, decoded.Key, decoded.DeletesRow = ChangeDelete, delta.Key, delta.Flags&row.Complete != 0
	tombstones := row.NewDecoder(delta.Tombstones)
	for !tombstones.IsEmpty() {
		if tombstone := tombstones.ReadTombstone(); tombstone.IsFamily {
			decoded.DeletedFamilies = append(decoded.DeletedFamilies, tombstone.Column.Family)
		} else {
			decoded.DeletedColumns = append(decoded.DeletedColumns, Column(tombstone.Column))
		}
	}
	extended, err = delta.AppendCells(cells)
	if len(extended) > len(cells) {
		decoded.Kind, decoded.Cells = ChangePut, castSlice[Cell](extended[len(cells):len(extended):len(extended)])
	}
	return decoded, extended, cmp.Or(err, tombstones.Finish("tombstones of a change"))
}

// AppendMutations appends what repeats a ChangePut or ChangeDelete on another table, with the same
// timestamps. That is one mutation, unless the change exceeds the limits of one.
func (c *Change) AppendMutations(mutations []*Mutation) []*Mutation {
	var last *Mutation
	sizeBytes := 0
	addOperation := func(operation row.Operation) {
		operationBytes := len(operation.Family) + len(operation.Qualifier) + len(operation.Value)
		if last == nil || len(last.mutation.Operations) == row.MaxOperationCount || sizeBytes+operationBytes > row.MaxMutationBytes {
			last, sizeBytes = NewMutation(c.Key), 0
			last.mutation.Operations = make([]row.Operation, 0, min(len(c.Cells)+1, row.MaxOperationCount))
			mutations = append(mutations, last)
		}
		last.mutation.Operations = append(last.mutation.Operations, operation)
		sizeBytes += operationBytes
	}
	if c.DeletesRow {
		addOperation(row.Operation{Kind: row.DeleteRow})
	}
	for _, family := range c.DeletedFamilies {
		addOperation(row.Operation{Kind: row.DeleteFamily, Family: family})
	}
	for _, column := range c.DeletedColumns {
		addOperation(row.Operation{Kind: row.DeleteColumn, Family: column.Family, Qualifier: column.Qualifier})
	}
	for _, cell := range c.Cells {
		addOperation(row.Operation{Kind: row.SetCell, Family: cell.Family, Qualifier: cell.Qualifier, Timestamp: cell.Timestamp, Value: cell.Value})
	}
	return mutations
}
