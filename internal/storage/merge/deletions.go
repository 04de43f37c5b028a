package merge

import (
	"bytes"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Deletions finds what some sources delete of an older one. It is not safe for concurrent use.
type Deletions struct {
	sources []Source
	lookup  Request
	deltas  []row.Delta
}

// NewDeletions takes sources that are ordered newest first.
func NewDeletions(sources []Source) *Deletions {
	return &Deletions{sources: sources, lookup: Request{Selection: &row.Selection{}, MayBlock: true, Access: AccessScan}}
}

func deletesCells(delta *row.Delta) bool {
	return delta.Flags&row.Complete != 0 || len(delta.Tombstones) > 0
}

// GetTombstones returns the deltas of key that delete older cells, without their own cells. They are valid until the next call.
func (d *Deletions) GetTombstones(key []byte) (_ []row.Delta, err error) {
	d.lookup.SetKey(key)
	d.deltas, _, err = getDeltas(d.sources, &d.lookup, d.deltas[:0], nil)
	for index, delta := range d.deltas {
		d.deltas[index] = row.Delta{Row: row.Row{Key: key}, Flags: delta.Flags & row.Complete, Tombstones: delta.Tombstones}
	}
	return slices.DeleteFunc(d.deltas, func(delta row.Delta) bool { return !deletesCells(&delta) }), err
}

// MayTouchBlock returns false only if GetTombstones has none for any row of block.
func (d *Deletions) MayTouchBlock(block *columnar.Block) (bool, error) {
	keys := row.Range{Start: block.AppendKey(nil, 0), End: row.AppendSuccessor(nil, block.AppendKey(nil, block.GetCount()-1))}
	for _, source := range d.sources {
		request := Request{Keys: keys, Selection: d.lookup.Selection, MayBlock: true, Access: AccessScan}
		if isTouched, err := mayTouchBlock(source, &request, block); isTouched || err != nil {
			return true, err
		}
	}
	return false, nil
}

func mayTouchBlock(source Source, request *Request, block *columnar.Block) (bool, error) {
	var properties ScanProperties
	if err := source.GetScanProperties(request, &properties); err != nil {
		return true, err
	}
	keys, tombstones := request.Keys, properties.RangeTombstones
	if index, _ := SearchRanges(tombstones, keys.Start); index < len(tombstones) && bytes.Compare(tombstones[index].Start, keys.End) < 0 {
		return true, nil
	}
	if properties.HasNoRows || bytes.Compare(properties.Bound, keys.End) >= 0 {
		return false, nil
	}
	iterator := source.NewIterator(request)
	defer iterator.Close()
	delta, err := iterator.Seek(keys.Start)
	for ; err == nil && delta != nil && bytes.Compare(delta.Key, keys.End) < 0; delta, err = iterator.Next() {
		if delta.Flags&row.Indirect != 0 || deletesCells(delta) {
			if _, isFound := block.Search(delta.Key); isFound {
				return true, nil
			}
		}
	}
	return false, err
}
