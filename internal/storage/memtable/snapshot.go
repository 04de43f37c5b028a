package memtable

import (
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// Snapshot is a memtable at a fixed read point, as a merge.Source. It is not
// safe for concurrent use, and has at most one open iterator.
type Snapshot struct {
	table           *Memtable
	readPoint       int64
	rangeTombstones *rangeTombstones
	iterator        iterator
}

// Reset makes s the snapshot of table at readPoint.
func (s *Snapshot) Reset(table *Memtable, readPoint int64) {
	s.table, s.readPoint, s.rangeTombstones = table, readPoint, table.rangeTombstones.Load().findVisible(readPoint)
}

// Release drops the snapshot's references to the memtable.
func (s *Snapshot) Release() { s.table, s.rangeTombstones = nil, nil }

// Get implements merge.Source.
func (s *Snapshot) Get(request *merge.Request, deltas []row.Delta) ([]row.Delta, error) {
	if visible := s.findVersion(s.findNode(request)); visible != nil && !s.rangeTombstones.isHidden(request.Key, visible.timestamp) {
		deltas = s.appendChain(deltas, request.Key, visible)
	}
	if s.rangeTombstones.isHidden(request.Key, math.MinInt64) {
		deltas = append(deltas, row.Delta{Row: row.Row{Key: request.Key}, Flags: row.Complete})
	}
	return deltas, nil
}

// LocateFilterLine implements merge.Source.
func (*Snapshot) LocateFilterLine(*merge.Request) *merge.FilterLine { return nil }

// MayContain implements merge.Source.
func (s *Snapshot) MayContain(request *merge.Request) (bool, error) {
	return s.findNode(request) != nil, nil
}

// GetScanProperties implements merge.Source.
func (s *Snapshot) GetScanProperties(request *merge.Request, properties *merge.ScanProperties) error {
	ranges, err := s.listDeletedRanges(request)
	if err != nil {
		return err
	}
	properties.RangeTombstones, properties.HasNoRows = ranges, s.table.rows.root.Load() == nil
	properties.Timestamps = merge.TimestampBounds{Min: math.MaxInt64 - s.table.minTimestampComplement.Load(), Max: s.table.maxTimestamp.Load()}
	return nil
}

func (s *Snapshot) listDeletedRanges(request *merge.Request) ([]row.Range, error) {
	state := s.rangeTombstones
	if state == nil {
		return nil, nil
	}
	list := s.table.lastRangeList.Load()
	if list == nil || list.state != state {
		if err := request.Memory.Charge(state.deletionCount * rangeBytes); err != nil {
			return nil, err
		}
		list = &rangeList{state, slices.Clip(state.root.appendRanges(make([]row.Range, 0, state.deletionCount)))}
		s.table.lastRangeList.Store(list)
	}
	return list.ranges, nil
}

// NewIterator implements merge.Source.
func (s *Snapshot) NewIterator(request *merge.Request) merge.Iterator {
	i := &s.iterator
	if i.snapshot, i.table, i.step, i.lookaheadCount = s, s.table, 1, 0; request.Reverse {
		i.step = -1
	}
	if request.Access != merge.AccessPoint {
		i.lookaheadCount = prefetchDistance
	}
	return i
}

func (s *Snapshot) findNode(request *merge.Request) *node {
	return s.table.index.findNode(&s.table.arena, request.Key, request.KeyHash)
}

// findVersion returns the version of owner at the read point, or nil.
func (s *Snapshot) findVersion(owner *node) *version {
	if owner == nil {
		return nil
	}
	current := s.table.getVersion(address(owner.newestVersion.Load()))
	for current != nil && current.timestamp > s.readPoint {
		current = s.table.getVersion(current.previous)
	}
	return current
}

func (s *Snapshot) appendChain(deltas []row.Delta, key []byte, first *version) []row.Delta {
	for current := first; current != nil; current = s.table.getVersion(current.base) {
		deltas = append(deltas, row.Delta{})
		s.table.decodeVersion(current, key, &deltas[len(deltas)-1])
	}
	return deltas
}

type iterator struct {
	snapshot *Snapshot
	cursor
	version *version
	delta   row.Delta
}

func (i *iterator) Seek(key []byte) (*row.Delta, error) {
	switch {
	case len(key) > 0:
		i.seekKey(bound{key: key})
	case i.step < 0:
		i.seekKey(bound{})
	default:
		i.seekKey(bound{[]byte{}, true})
	}
	return i.loadVisible(), nil
}

func (i *iterator) Next() (*row.Delta, error) {
	i.advanceNode()
	return i.loadVisible(), nil
}

// AppendRecords implements merge.RecordIterator.
func (i *iterator) AppendRecords(records []row.Record, run *merge.RecordRun) ([]row.Record, *row.Delta) {
	records = append(records, row.Record{Key: i.delta.Key, Data: i.delta.Data})
	layout, readPoint := i.version.layout, i.snapshot.readPoint
	for i.advanceNode(); len(records) < cap(records) && i.snapshot.rangeTombstones == nil; i.advanceNode() {
		current := i.getNode()
		if current == nil {
			break
		}
		newest := i.table.getVersion(address(current.newestVersion.Load()))
		record := row.Record{Key: current.getKey(), Data: newest.getMemory()[versionBytes:]}
		if newest.timestamp > readPoint || newest.base != 0 || newest.tombstonesLength > 0 || newest.layout != layout || !run.AcceptRecord(&record, newest.flags, newest.minTimestamp) {
			break
		}
		records = append(records, record)
	}
	return records, i.loadVisible()
}

func (i *iterator) Expand(deltas []row.Delta) ([]row.Delta, error) {
	return i.snapshot.appendChain(deltas, i.getNode().getKey(), i.version), nil
}

func (i *iterator) Close() {
	i.snapshot, i.table, i.leaf.page, i.parent.page, i.version, i.delta = nil, nil, nil, nil, nil, row.Delta{}
}

// loadVisible returns the delta of the first node, from the current one on,
// that exists at the read point. A row under a range tombstone is returned as
// a row tombstone, so that the merge counts it against its bound on work.
func (i *iterator) loadVisible() *row.Delta {
	for current := i.getNode(); current != nil; current = i.getNode() {
		if i.version = i.snapshot.findVersion(current); i.version == nil {
			i.advanceNode()
			continue
		}
		switch key := current.getKey(); {
		case i.snapshot.rangeTombstones.isHidden(key, i.version.timestamp):
			i.delta = row.Delta{Row: row.Row{Key: key}, Flags: row.Complete}
		case i.version.base != 0:
			i.delta = row.Delta{Row: row.Row{Key: key}, Flags: row.Indirect}
		default:
			i.snapshot.table.decodeVersion(i.version, key, &i.delta)
		}
		return &i.delta
	}
	return nil
}
