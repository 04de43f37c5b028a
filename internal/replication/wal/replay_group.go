package wal

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
)

const (
	// segmentFetchBytes covers a chunk as received, as decoded and as divided.
	segmentFetchBytes = 12 << 20
	// A group waits for further regions for 1 ms per gatherBytesPerMillisecond of its first log,
	// which is a small part of the time of another read.
	gatherBytesPerMillisecond = 4 << 20
)

// ReplayGroups reads a log once for a group of the regions that wait for its replay, and keeps each region's
// records until its memtable replaces them. A group is as many regions as fit the capacity, which all groups
// share; the others wait for the next read. It is safe for concurrent use. See journal/replay-admission.md.
type ReplayGroups struct {
	capacityBytes          int64
	concurrentSegmentCount int
	bufferedBytes          atomic.Int64
	released               syncutil.Broadcast

	// mutex guards the members until they are handed over.
	mutex sync.Mutex
	// queues has the members that are in no group, by the incarnation of their first log, and a key for each call
	// of runGroups. So an unreadable log delays no region that began with another.
	queues map[uint64][]*groupMember
}

// NewReplayGroups returns groups that buffer at most capacityBytes of records, and the chunks that are being read.
func NewReplayGroups(capacityBytes int64) *ReplayGroups {
	return &ReplayGroups{
		capacityBytes: capacityBytes, concurrentSegmentCount: int(min(max(capacityBytes/segmentFetchBytes, 1), prefetchSegmentCount)),
		queues: map[uint64][]*groupMember{},
	}
}

// GetBufferedBytes returns the size of the records that no replay has taken yet.
func (g *ReplayGroups) GetBufferedBytes() int64 { return g.bufferedBytes.Load() }

// FetchedRecords is the result of FetchRecords. It is for one goroutine.
type FetchedRecords struct {
	// Reader replays the fetched records, and reads any others by itself.
	Reader *Reader
	// MaxRecordBytes bounds the size of the region's records in the closed segments.
	MaxRecordBytes int64
}

// Release frees the records that Reader has not replayed.
func (f FetchedRecords) Release() {
	if f.Reader.member != nil {
		f.Reader.member.dropParts()
	}
}

// FetchRecords waits until a group has read the region's records above flushedSequence from the logs of
// sources. It fails as Reader.Replay does. The groups of all calls must end with the same ctx.
func (g *ReplayGroups) FetchRecords(ctx context.Context, reader *Reader, regionID, flushedSequence uint64, sources []*pb.LogSource) (FetchedRecords, error) {
	if len(sources) == 0 {
		return FetchedRecords{Reader: reader}, nil
	}
	member := &groupMember{
		groups: g, ctx: ctx, reader: reader, regionID: regionID, flushedSequence: flushedSequence, sources: sources, handedOver: make(chan struct{}),
	}
	firstIncarnation := sources[0].Incarnation
	g.mutex.Lock()
	queue, isRunning := g.queues[firstIncarnation]
	g.queues[firstIncarnation] = append(queue, member)
	g.mutex.Unlock()
	if !isRunning {
		go g.runGroups(firstIncarnation)
	}
	<-member.handedOver
	if member.err != nil {
		member.dropParts()
		return FetchedRecords{}, member.err
	}
	slices.SortFunc(member.parts, compareParts)
	buffering := *reader
	buffering.member, buffering.concurrentSegmentCount = member, g.concurrentSegmentCount
	return FetchedRecords{&buffering, member.bufferedBytes + member.group.unreadBytes}, nil
}

// runGroups serves one queue until it is empty.
func (g *ReplayGroups) runGroups(firstIncarnation uint64) {
	for first := g.findFirstMember(firstIncarnation); first != nil; first = g.findFirstMember(firstIncarnation) {
		group := &replayGroup{groups: g, firstIncarnation: firstIncarnation, ctx: first.ctx, reader: first.reader, isRead: map[segmentKey]bool{}}
		// After the end of ctx, the reads fail.
		_ = g.released.WaitUntil(group.ctx, func() bool { return g.GetBufferedBytes() <= g.capacityBytes/2 })
		group.readLogs()
		for _, member := range group.members {
			member.group = group
			close(member.handedOver)
		}
	}
}

// findFirstMember deletes an empty queue, and then returns nil.
func (g *ReplayGroups) findFirstMember(firstIncarnation uint64) *groupMember {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if queue := g.queues[firstIncarnation]; len(queue) > 0 {
		return queue[0]
	}
	delete(g.queues, firstIncarnation)
	return nil
}

// replayGroup is one read of the logs of its members. The mutex of groups guards it during that read.
type replayGroup struct {
	groups           *ReplayGroups
	firstIncarnation uint64
	// ctx and reader are those of the first member. Under any state, a position of a log has the same record.
	ctx     context.Context
	reader  *Reader
	members []*groupMember
	// isRead has the segments whose records the members hold.
	isRead map[segmentKey]bool
	// isFull ends the reads once a sole member exceeds the capacity. Its replay fetches the unreadBytes of its logs.
	isFull      bool
	unreadBytes int64
}

type segmentKey struct {
	incarnation uint64
	span        logstore.Range
}

// readLogs takes the members from the queue, and reads each of their logs.
func (p *replayGroup) readLogs() {
	g := p.groups
	state, err := p.reader.getRecoveredState(p.ctx, p.firstIncarnation)
	if err == nil {
		clock.Sleep(p.ctx, time.Duration(state.ClosedPosition-min(state.StartPosition, state.ClosedPosition))*time.Millisecond/gatherBytesPerMillisecond)
	}
	g.mutex.Lock()
	p.members, g.queues[p.firstIncarnation] = g.queues[p.firstIncarnation], nil
	g.mutex.Unlock()
	incarnations := []uint64{p.firstIncarnation}
	for _, member := range p.members {
		for _, source := range member.sources {
			if !slices.Contains(incarnations, source.Incarnation) {
				incarnations = append(incarnations, source.Incarnation)
			}
		}
	}
	for _, incarnation := range incarnations {
		if err := p.readLog(incarnation); err != nil {
			for _, member := range p.members {
				if member.err == nil && slices.ContainsFunc(member.sources, func(source *pb.LogSource) bool { return source.Incarnation == incarnation }) {
					member.err = fmt.Errorf("replay log of incarnation=%d: %w", incarnation, err)
				}
			}
		}
	}
}

func (p *replayGroup) readLog(incarnation uint64) error {
	if filters, _ := p.listFilters(incarnation); len(filters) == 0 {
		return nil
	}
	state, err := p.reader.getRecoveredState(p.ctx, incarnation)
	if err != nil {
		return err
	}
	reads, ctx := errgroup.WithContext(p.ctx)
	reads.SetLimit(p.groups.concurrentSegmentCount)
	for _, segment := range state.ClosedSegments {
		reads.Go(func() error { return p.readSegment(ctx, incarnation, segment) })
	}
	return reads.Wait()
}

func (p *replayGroup) readSegment(ctx context.Context, incarnation uint64, segment *pb.ClosedSegment) error {
	serverIDs, mutex := p.reader.listSegmentSources(incarnation, segment), &p.groups.mutex
	for position := segment.StartPosition; position < segment.EndPosition; {
		mutex.Lock()
		filters, memberIndexes := p.listFilters(incarnation)
		isSkipped := p.isFull || len(filters) == 0
		if isSkipped && len(filters) > 0 {
			p.unreadBytes += int64(getSpan(segment).GetSize())
		}
		mutex.Unlock()
		if isSkipped || ctx.Err() != nil {
			return ctx.Err()
		}
		request := &pb.ReadLogRequest{Incarnation: incarnation, StartPosition: position, EndPosition: segment.EndPosition, GroupFilters: filters}
		response, err := p.reader.readRecords(ctx, serverIDs, request)
		if err != nil {
			return err
		}
		divided, err := logstore.DivideRecords(request, response.Records)
		if err != nil {
			return err
		}
		mutex.Lock()
		for index, records := range divided {
			if memberIndexes[index] < len(p.members) && len(records) > 0 {
				p.members[memberIndexes[index]].addPart(recordPart{incarnation, filters[index].Epoch, position, records})
			}
		}
		p.evictMembers()
		mutex.Unlock()
		position = response.NextPosition
	}
	mutex.Lock()
	defer mutex.Unlock()
	p.isRead[segmentKey{incarnation, getSpan(segment)}] = true
	return nil
}

// listFilters returns what the members need of a log, and the index of the member of each filter.
func (p *replayGroup) listFilters(incarnation uint64) (filters []*pb.RecordFilter, memberIndexes []int) {
	for index, member := range p.members {
		for _, source := range member.sources {
			if source.Incarnation == incarnation && member.err == nil {
				filters = append(filters, &pb.RecordFilter{RegionId: member.regionID, Epoch: source.Epoch, AfterSequence: member.flushedSequence})
				memberIndexes = append(memberIndexes, index)
			}
		}
	}
	return filters, memberIndexes
}

// evictMembers returns the last members to the front of their queue, until the records of all groups fit.
func (p *replayGroup) evictMembers() {
	g, keptCount := p.groups, len(p.members)
	for ; keptCount > 1 && g.GetBufferedBytes() > g.capacityBytes; keptCount-- {
		p.members[keptCount-1].dropParts()
	}
	if keptCount < len(p.members) {
		g.queues[p.firstIncarnation] = slices.Concat(p.members[keptCount:], g.queues[p.firstIncarnation])
		p.members = p.members[:keptCount]
	}
	p.isFull = p.isFull || g.GetBufferedBytes() > g.capacityBytes
}
