package memtable

import (
	"math"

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

// MayContain implements merge.Source.
func (s *Snapshot) MayContain(request *merge.Request) (bool, error) {
	return s.findNode(request) != nil, nil
}

// GetResidentFilter implements merge.Source.
func (s *Snapshot) GetResidentFilter() merge.Filter { return nil }

// GetScanProperties implements merge.Source.
func (s *Snapshot) GetScanProperties(_ *merge.Request, properties *merge.ScanProperties) error {
	properties.RangeTombstones, properties.HasNoRows = s.rangeTombstones.getRanges(), s.table.rows.head.Load() == 0
	properties.Timestamps = merge.TimestampBounds{Min: math.MaxInt64 - s.table.minTimestampComplement.Load(), Max: s.table.maxTimestamp.Load()}
	return nil
}

// NewIterator implements merge.Source.
func (s *Snapshot) NewIterator(request *merge.Request) merge.Iterator {
	s.iterator.snapshot, s.iterator.isReverse, s.iterator.isLong = s, request.Reverse, request.Access != merge.AccessPoint
	return &s.iterator
}

func (s *Snapshot) findNode(request *merge.Request) *node {
	return s.table.index.findNode(&s.table.rows, request.Key, request.KeyHash)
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
	snapshot          *Snapshot
	isReverse, isLong bool
	node              *node
	version           *version
	delta             row.Delta
}

func (i *iterator) Seek(key []byte) (*row.Delta, error) {
	rows := &i.snapshot.table.rows
	switch {
	case i.isReverse && len(key) == 0:
		i.node, _ = rows.findNeighbors(nil, nil)
	case i.isReverse:
		i.node, _ = rows.findNeighbors(key, nil)
	case len(key) == 0:
		_, i.node = rows.findNeighbors([]byte{}, nil)
	default:
		_, i.node = rows.findNeighbors(key, nil)
	}
	return i.loadVisible(), nil
}

func (i *iterator) Next() (*row.Delta, error) {
	i.advanceNode()
	return i.loadVisible(), nil
}

func (i *iterator) Expand(deltas []row.Delta) ([]row.Delta, error) {
	return i.snapshot.appendChain(deltas, i.node.getKey(), i.version), nil
}

func (i *iterator) Close() { *i = iterator{} }

func (i *iterator) advanceNode() {
	if i.node.height > segmentLevel && i.isLong {
		i.snapshot.table.prefetchSegment(i.node, i.isReverse)
	}
	if rows := &i.snapshot.table.rows; i.isReverse {
		i.node = rows.getPrevious(i.node)
	} else {
		i.node = rows.getNext(i.node, 0)
	}
}

// loadVisible returns the delta of the first node, from the current one on,
// that exists at the read point. A row under a range tombstone is returned as
// a row tombstone, so that the merge counts it against its bound on work.
func (i *iterator) loadVisible() *row.Delta {
	for ; i.node != nil; i.advanceNode() {
		i.version = i.snapshot.findVersion(i.node)
		if i.version == nil {
			continue
		}
		switch key := i.node.getKey(); {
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
