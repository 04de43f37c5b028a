package wal

import (
	"cmp"
	"context"
	"slices"
	"unsafe"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
)

// partOverheadBytes includes the spare capacity of a member's parts.
const partOverheadBytes = 2 * int64(unsafe.Sizeof(recordPart{}))

// groupMember is a region that waits for its records, or holds them. It belongs to the region's
// goroutine once handedOver is closed.
type groupMember struct {
	groups          *ReplayGroups
	ctx             context.Context
	reader          *Reader
	regionID        uint64
	flushedSequence uint64
	sources         []*pb.LogSource
	handedOver      chan struct{}

	group         *replayGroup
	err           error
	parts         []recordPart
	bufferedBytes int64
}

// recordPart is a region's records of the chunk at position. records is nil once a replay has taken them.
type recordPart struct {
	incarnation, epoch, position uint64
	records                      []byte
}

func compareParts(left, right recordPart) int {
	return cmp.Or(cmp.Compare(left.incarnation, right.incarnation), cmp.Compare(left.epoch, right.epoch), cmp.Compare(left.position, right.position))
}

func (m *groupMember) addPart(part recordPart) {
	m.parts = append(m.parts, part)
	m.addBytes(int64(len(part.records)) + partOverheadBytes)
}

func (m *groupMember) dropParts() {
	m.parts, m.group = nil, nil
	m.addBytes(-m.bufferedBytes)
	m.groups.released.NotifyAll()
}

func (m *groupMember) addBytes(byteCount int64) {
	m.bufferedBytes += byteCount
	m.groups.bufferedBytes.Add(byteCount)
}

// takeRecords removes and returns the records of segment that filter selects, if m holds all of them. m may be nil.
func (m *groupMember) takeRecords(incarnation uint64, segment *pb.ClosedSegment, filter *pb.RecordFilter) (taken segmentRecords, isBuffered bool) {
	isSource := func(source *pb.LogSource) bool {
		return source.Incarnation == incarnation && source.Epoch == filter.Epoch
	}
	if m == nil || m.group == nil || !m.group.isRead[segmentKey{incarnation, getSpan(segment)}] ||
		filter.RegionId != m.regionID || filter.AfterSequence < m.flushedSequence || !slices.ContainsFunc(m.sources, isSource) {
		return taken, false
	}
	startIndex, _ := slices.BinarySearchFunc(m.parts, recordPart{incarnation, filter.Epoch, segment.StartPosition, nil}, compareParts)
	endIndex, _ := slices.BinarySearchFunc(m.parts, recordPart{incarnation, filter.Epoch, segment.EndPosition, nil}, compareParts)
	for index := startIndex; index < endIndex; index++ {
		part := &m.parts[index]
		if part.records == nil {
			return segmentRecords{}, false
		}
		m.addBytes(-int64(len(part.records)))
		taken.chunks, part.records = append(taken.chunks, logstore.FilterRecords(part.records, filter)), nil
	}
	return taken, true
}
