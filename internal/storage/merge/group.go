package merge

import (
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// group presents adjacent sources as one, folded under their own retention.
type group struct {
	sources   []Source
	retention Retention
}

// NewGroup returns one source for adjacent sources, given newest first. Files
// written before a schema change are read through a group with the old
// retention, so that raising a limit brings back no cell.
func NewGroup(sources []Source, retention Retention) Source {
	return &group{sources: sources, retention: retention}
}

// foldDeltas returns a delta that owns its bytes, as the Source contract requires.
// If it has Fragments, it owns combiner too.
func (g *group) foldDeltas(combiner *Combiner, deltas []row.Delta) (result row.Delta, err error) {
	combiner.setRules(g.retention, &row.Selection{})
	folded, err := combiner.streamDeltas(deltas, false)
	if err != nil {
		return result, err
	}
	if folded.Fragments != nil {
		result = *folded
		result.Key = slices.Clone(folded.Key) // The merge may use it after a Seek.
		return result, nil
	}
	_, err = result.Decode(folded.Append(nil))
	return result, err
}

func (g *group) Get(request *Request, deltas []row.Delta) ([]row.Delta, error) {
	ownDeltas, _, err := getDeltas(g.sources, request, nil, nil)
	if len(ownDeltas) == 0 {
		return deltas, err
	}
	result, err := g.foldDeltas(&Combiner{}, ownDeltas)
	return append(deltas, result), err
}

func (*group) LocateFilterLine(*Request) *FilterLine { return nil }

func (g *group) MayContain(request *Request) (bool, error) {
	for _, source := range g.sources {
		if mayContain, err := source.MayContain(request); mayContain || err != nil {
			return mayContain, err
		}
	}
	return false, nil
}

func (g *group) GetScanProperties(request *Request, properties *ScanProperties) error {
	var tombstones [][]row.Range
	properties.Timestamps = TimestampBounds{Min: math.MaxInt64}
	for _, source := range g.sources {
		member := ScanProperties{Timestamps: allTimestamps}
		if err := source.GetScanProperties(request, &member); err != nil {
			return err
		}
		tombstones = append(tombstones, member.RangeTombstones)
		properties.Timestamps = TimestampBounds{min(properties.Timestamps.Min, member.Timestamps.Min), max(properties.Timestamps.Max, member.Timestamps.Max)}
	}
	properties.RangeTombstones = UniteRanges(tombstones...)
	return nil
}

func (g *group) NewIterator(request *Request) Iterator {
	return &groupIterator{group: g, request: *request, combiner: &Combiner{}}
}

type groupIterator struct {
	group    *group
	request  Request
	merger   merger
	combiner *Combiner
	delta    row.Delta
}

func (i *groupIterator) Seek(key []byte) (*row.Delta, error) {
	i.merger.closeSources()
	i.merger.unchargeSources(i.request.Memory)
	key = slices.Clone(key) // The merger seeks a source to it only when it needs that source.
	if i.request.Reverse {
		i.request.Keys.End = key
	} else {
		i.request.Keys.Start = key
	}
	if err := i.merger.openSources(i.group.sources, nil, &i.request); err != nil {
		return nil, err
	}
	return i.Next()
}

// Next yields an empty delta for a hidden row, so that the caller's limit on
// work also covers the work of the group.
func (i *groupIterator) Next() (*row.Delta, error) {
	hasRow, err := i.merger.advanceRow()
	if !hasRow || err != nil {
		return nil, err
	}
	if len(i.merger.deltas) == 0 {
		i.delta = row.Delta{Row: row.Row{Key: append([]byte(nil), i.merger.key...)}}
		return &i.delta, nil
	}
	i.delta, err = i.group.foldDeltas(i.combiner, i.merger.deltas)
	if i.delta.Fragments != nil {
		i.combiner = &Combiner{}
	}
	return &i.delta, err
}

func (i *groupIterator) Expand(deltas []row.Delta) ([]row.Delta, error) {
	return append(deltas, i.delta), nil
}

func (i *groupIterator) Close() { i.merger.closeSources() }
