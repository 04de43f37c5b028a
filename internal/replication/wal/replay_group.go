package wal

import (
	"bytes"
	"context"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
)

// minGroupSize requests for the regions' own records of a chunk cost as much as its transfer.
const minGroupSize = 4 << 20 / requestCostBytes

// replayGroup reads each segment once for all regions that wait for a replay of its log. Only a few replay at
// a time, so the log would otherwise be read and indexed again for each few. A region's records stay
// here until its memtable, which is as large, replaces them. See journal/time-windows.md.
type replayGroup struct {
	mutex sync.Mutex
	// members is keyed by incarnation and region id.
	members map[uint64]map[uint64]*groupMember
}

type groupMember struct {
	// The member needs no record up to flushedSequence.
	flushedSequence uint64
	// The member has asked for no segment from nextPosition on.
	nextPosition uint64
	reads        map[logstore.Range]*groupRead
}

// groupRead is the read of one segment. The group's mutex guards records.
type groupRead struct {
	done chan struct{}
	// records is keyed by region id, and is nil after a failure.
	records map[uint64][]byte
}

// ExpectReplay announces that the logs of manifest will be replayed, until the call of finish.
func (r *Reader) ExpectReplay(manifest *pb.Manifest) (finish func()) {
	g, regionID := r.group, manifest.RegionId
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, source := range manifest.Logs {
		if g.members[source.Incarnation] == nil {
			g.members[source.Incarnation] = map[uint64]*groupMember{}
		}
		g.members[source.Incarnation][regionID] = &groupMember{flushedSequence: manifest.FlushedSequence, reads: map[logstore.Range]*groupRead{}}
	}
	return func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		for _, source := range manifest.Logs {
			if delete(g.members[source.Incarnation], regionID); len(g.members[source.Incarnation]) == 0 {
				delete(g.members, source.Incarnation)
			}
		}
	}
}

// GetBufferedBytes returns the size of the records that have been fetched for regions whose replay has yet to ask for them.
func (r *Reader) GetBufferedBytes() (byteCount int64) {
	r.group.mutex.Lock()
	defer r.group.mutex.Unlock()
	for _, members := range r.group.members {
		for regionID, member := range members {
			for _, read := range member.reads {
				byteCount += int64(len(read.records[regionID]))
			}
		}
	}
	return byteCount
}

// findOrBeginRead returns nil if the region of filter reads span by itself. With flushedSequences, which is keyed
// by region id, the caller must perform the read for those regions.
func (g *replayGroup) findOrBeginRead(incarnation uint64, filter *pb.RecordFilter, span logstore.Range) (read *groupRead, flushedSequences map[uint64]uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	members := g.members[incarnation]
	caller := members[filter.RegionId]
	if caller == nil || filter.AfterSequence < caller.flushedSequence {
		return nil, nil
	}
	caller.nextPosition = max(caller.nextPosition, span.End)
	if read = caller.reads[span]; read != nil {
		delete(caller.reads, span)
		return read, nil
	}
	if len(members) < minGroupSize {
		return nil, nil
	}
	flushedSequences = map[uint64]uint64{}
	for id, member := range members {
		if member.nextPosition <= span.Start && member.reads[span] == nil {
			flushedSequences[id] = member.flushedSequence
		}
	}
	if len(flushedSequences)+1 < minGroupSize {
		return nil, nil
	}
	read = &groupRead{done: make(chan struct{})}
	for id := range flushedSequences {
		members[id].reads[span] = read
	}
	flushedSequences[filter.RegionId] = caller.flushedSequence
	return read, flushedSequences
}

// fetchClosedSegment is fetchSegment, which it repeats after any failure of the group's read.
func (r *Reader) fetchClosedSegment(ctx context.Context, incarnation uint64, segment *pb.ClosedSegment, filter *pb.RecordFilter) segmentRecords {
	read, flushedSequences := r.group.findOrBeginRead(incarnation, filter, logstore.Range{Start: segment.StartPosition, End: segment.EndPosition})
	if read == nil {
		return r.fetchSegment(ctx, incarnation, segment, filter)
	}
	if flushedSequences != nil {
		divided := r.ShareReads(0).fetchSegment(ctx, incarnation, segment, nil).divideRecords(flushedSequences)
		r.group.mutex.Lock()
		read.records = divided
		r.group.mutex.Unlock()
		close(read.done)
	}
	select {
	case <-read.done:
	case <-ctx.Done():
		return segmentRecords{err: ctx.Err()}
	}
	r.group.mutex.Lock()
	records, isRead := read.records[filter.RegionId]
	delete(read.records, filter.RegionId)
	r.group.mutex.Unlock()
	if !isRead {
		return r.fetchSegment(ctx, incarnation, segment, filter)
	}
	return segmentRecords{chunks: [][]byte{logstore.FilterRecords(records, filter)}}
}

// divideRecords returns the unflushed records of each region of flushedSequences, or nil unless s is complete.
func (s segmentRecords) divideRecords(flushedSequences map[uint64]uint64) map[uint64][]byte {
	if s.err != nil {
		return nil
	}
	type regionBuffer struct {
		flushedSequence uint64
		records         []byte
	}
	buffers := make(map[uint64]*regionBuffer, len(flushedSequences))
	for regionID, sequence := range flushedSequences {
		buffers[regionID] = &regionBuffer{flushedSequence: sequence}
	}
	for _, chunk := range s.chunks {
		for len(chunk) > 0 {
			record, ok := logstore.DecodeRecord(chunk)
			if !ok {
				return nil
			}
			if buffer := buffers[record.RegionID]; buffer != nil && record.Sequence > buffer.flushedSequence {
				buffer.records = append(buffer.records, chunk[:record.GetSize()]...)
			}
			chunk = chunk[record.GetSize():]
		}
	}
	records := make(map[uint64][]byte, len(buffers))
	for regionID, buffer := range buffers {
		records[regionID] = bytes.Clone(buffer.records) // without spare capacity
	}
	return records
}
