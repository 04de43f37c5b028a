package changelog

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// AddRows adds the untimed entries of a write that deletes ranges and then applies the rows of
// sources, which are ordered newest first. Their range tombstones must be within those ranges.
// regionClock is a change.EncodeRegionClock, and check is that of the deletions. It calls pace with the size of each entry.
func (w *Writer) AddRows(ctx context.Context, deletedRanges []row.Range, check change.DeletionCheck, sources []merge.Source, retention merge.Retention, regionClock []byte, pace func(byteCount int) error) error {
	for _, keys := range deletedRanges {
		if err := w.AddUntimedEntry(change.KindDeleteRange, check.Append(keys.Append(nil))); err != nil {
			return err
		}
	}
	return merge.Compact(ctx, sources, []merge.Source{unknownRows{}}, retention, &rowOutput{writer: w, pace: pace, regionClock: regionClock})
}

// unknownRows stands for the older rows, so that the merge keeps every deletion. It calls no
// other method of its only older source.
type unknownRows struct{ merge.Source }

func (unknownRows) MayContain(*merge.Request) (bool, error) { return true, nil }

// rowOutput is a merge.Output that writes one entry for each row, or for each fragment of a wide one.
type rowOutput struct {
	writer            *Writer
	pace              func(byteCount int) error
	body, regionClock []byte
}

func (o *rowOutput) SetRangeTombstones([]row.Range) {}

func (o *rowOutput) Add(delta *row.Delta) error {
	if delta.Fragments == nil {
		return o.addDelta(delta)
	}
	part := row.Delta{Flags: delta.Flags & row.Complete, Tombstones: delta.Tombstones}
	for ; ; part = (row.Delta{}) {
		fragment, err := delta.Fragments.ReadFragment()
		if err != nil || fragment == nil && part.Flags == 0 && len(part.Tombstones) == 0 {
			return err
		}
		if fragment != nil {
			part.Row = *fragment
		}
		part.Key = delta.Key
		if err := o.addDelta(&part); err != nil || fragment == nil {
			return err
		}
	}
}

func (o *rowOutput) addDelta(delta *row.Delta) error {
	o.body = append(delta.Append(o.body[:0]), o.regionClock...)
	if err := o.pace(len(o.body)); err != nil {
		return err
	}
	return o.writer.AddUntimedEntry(change.KindRow, o.body)
}
