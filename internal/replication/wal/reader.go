package wal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
)

const (
	// prefetchSegmentCount is the most segments that a replay, or a group of them, fetches at once.
	prefetchSegmentCount = 8
	// A read also asks the next server after minHedgeDelay and the time for its range at
	// hedgeBytesPerMillisecond, and at the latest after hedgeDelay.
	minHedgeDelay, hedgeDelay = 20 * time.Millisecond, 300 * time.Millisecond
	hedgeBytesPerMillisecond  = 16 << 10
	readTimeout               = 10 * time.Second
	// A request for one region's records costs about as much as the transfer of requestCostBytes.
	requestCostBytes = 32 << 10
	// No range above maxSharedBytes is fetched once for all regions.
	maxSharedBytes   = 2 << 20
	sharedCacheBytes = 4 * maxSharedBytes
)

// Reader replays recovered logs. It is safe for concurrent use.
type Reader struct {
	environment Environment
	limiter     *processors.Limiter
	// stateReads lets the regions of one takeover share a read of the log's state.
	stateReads *singleflight.Group
	// chunks holds the ranges that are fetched once for all of regionCount regions.
	chunks      *logstore.ChunkCache
	regionCount int
	// member is nil, or holds the records that the group of one region has fetched for it.
	member *groupMember
	// concurrentSegmentCount is how many segments a replay fetches at once.
	concurrentSegmentCount int
	// knownStates holds, by incarnation, an assumed state, or what SkipPrefix has left of a log.
	knownStates map[uint64]storedState
	// completeStates is nil, or holds by incarnation each complete storedState that the replays of ShareReads have read.
	// The records of such a log never change, and a replay under its outdated servers can only fail.
	completeStates *sync.Map
}

// NewReader returns a reader whose replays hold a slot of limiter while they apply records.
func NewReader(environment Environment, limiter *processors.Limiter) *Reader {
	return &Reader{
		environment: environment, limiter: limiter, stateReads: &singleflight.Group{}, chunks: logstore.NewChunkCache(sharedCacheBytes),
		concurrentSegmentCount: prefetchSegmentCount,
	}
}

// ConnectToServers dials, in the background, those of serverIDs that are live and have no connection.
// A dial would add three round trips to a replay's first read.
func (r *Reader) ConnectToServers(serverIDs []uint64) {
	for _, serverID := range serverIDs {
		if server := r.environment.Directory.GetServer(serverID); server.GetLive() {
			r.environment.Pool.GetClient(server.PeerAddress).StartDial()
		}
	}
}

// ShareReads returns a reader for regionCount concurrent replays. It fetches a short range, and the state
// of a complete log, once for all of them. The next attempt after a failed replay needs a new reader.
func (r *Reader) ShareReads(regionCount int) *Reader {
	sharing := *r
	sharing.regionCount, sharing.completeStates = regionCount, &sync.Map{}
	return &sharing
}

// SkipPrefix returns a reader whose replays of the log of incarnation start at position.
// It fails unless the recovered log holds every record below position, outside an
// undecided tail. Acknowledged records are missing only after an accepted loss.
func (r *Reader) SkipPrefix(ctx context.Context, incarnation, position uint64) (*Reader, error) {
	state, err := r.getRecoveredState(ctx, incarnation)
	if err != nil {
		return nil, err
	}
	if endPosition := state.getContiguousEnd(); position > endPosition {
		return nil, fmt.Errorf("skip to position %d of log %d: its decided records end at %d", position, incarnation, endPosition)
	}
	state.StartPosition = max(state.StartPosition, position)
	state.ClosedSegments = slices.DeleteFunc(state.ClosedSegments, func(segment *pb.ClosedSegment) bool { return segment.EndPosition <= position })
	for _, segment := range state.ClosedSegments {
		segment.StartPosition = max(segment.StartPosition, position)
	}
	return r.AssumeState(incarnation, state.LogState), nil
}

// AssumeState returns a reader that takes state for the stored state of the log of incarnation.
func (r *Reader) AssumeState(incarnation uint64, state *pb.LogState) *Reader {
	assuming := *r
	assuming.knownStates = map[uint64]storedState{incarnation: {LogState: state}}
	return &assuming
}

// HasSameRecords reports whether a replay of the log of incarnation gives what it gave under
// assumed, which a FinalCommitter has received.
func (r *Reader) HasSameRecords(ctx context.Context, incarnation uint64, assumed *pb.LogState) bool {
	state, err := r.getRecoveredState(ctx, incarnation)
	return err == nil && state.isComplete() && state.ClosedPosition == assumed.GetClosedPosition()
}

// getRecoveredState returns a state that the caller may modify.
func (r *Reader) getRecoveredState(ctx context.Context, incarnation uint64) (state storedState, err error) {
	state, isKnown := r.knownStates[incarnation]
	if !isKnown {
		state, err = r.readState(ctx, incarnation)
	}
	if err == nil && !state.isRecovered() {
		err = fmt.Errorf("replay log %d: it is not recovered yet, or is deleted", incarnation)
	}
	state.LogState = proto.CloneOf(state.LogState)
	return state, err
}

// readState returns a state that other calls may share.
func (r *Reader) readState(ctx context.Context, incarnation uint64) (storedState, error) {
	if r.completeStates != nil {
		if state, isFound := r.completeStates.Load(incarnation); isFound {
			return state.(storedState), nil
		}
	}
	result, err, isShared := r.stateReads.Do(formatStateKey(incarnation), func() (any, error) { return r.environment.getState(ctx, incarnation) })
	// A shared read may have begun before this call, so only a final state is current.
	state := result.(storedState)
	if isShared && !state.GetIsFinal() {
		state, err = r.environment.getState(ctx, incarnation)
	}
	if err == nil && state.isComplete() && r.completeStates != nil {
		r.completeStates.Store(incarnation, state)
	}
	return state, err
}

// getContiguousEnd returns the position of the first gap in the closed segments, or their end.
func (s storedState) getContiguousEnd() uint64 {
	position := s.StartPosition
	for _, segment := range s.ClosedSegments {
		if segment.StartPosition <= position {
			position = max(position, segment.EndPosition)
		}
	}
	return position
}

// segmentRecords is a region's records of one segment.
type segmentRecords struct {
	chunks [][]byte
	err    error
}

// Replay calls apply, in log order, for the records of regionID that have the
// source's epoch and a sequence above afterSequence. payload is valid during the
// call, which must not block. The records of an undecided tail go to withhold instead,
// because they may yet be discarded. Replay fails if the log is not recovered, and with
// an *AwaitError if no server supplies some range.
func (r *Reader) Replay(
	ctx context.Context, source *pb.LogSource, regionID, afterSequence uint64, apply, withhold func(sequence uint64, payload []byte) error,
) error {
	state, err := r.getRecoveredState(ctx, source.Incarnation)
	if err != nil {
		return err
	}
	var fetches sync.WaitGroup
	defer fetches.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	filter := &pb.RecordFilter{RegionId: regionID, Epoch: source.Epoch, AfterSequence: afterSequence}
	var fragments assembler
	var prefetched []chan segmentRecords
	for remaining := state.ClosedSegments; len(remaining)+len(prefetched) > 0; prefetched = prefetched[1:] {
		for ; len(remaining) > 0 && len(prefetched) < r.concurrentSegmentCount; remaining = remaining[1:] {
			segment, result := remaining[0], make(chan segmentRecords, 1)
			prefetched = append(prefetched, result)
			if buffered, isBuffered := r.member.takeRecords(source.Incarnation, segment, filter); isBuffered {
				result <- buffered
			} else {
				fetches.Go(func() { result <- r.fetchSegment(ctx, source.Incarnation, segment, filter) })
			}
		}
		fetched := <-prefetched[0]
		r.limiter.Acquire()
		err := fetched.applyRecords(&fragments, apply)
		r.limiter.Release()
		if err != nil {
			return err
		}
	}
	if state.IsFinal {
		return nil
	}
	state.UndecidedTail.ServerIds = listTailServers(state.LogState)
	return r.fetchSegment(ctx, source.Incarnation, state.UndecidedTail, filter).applyRecords(&fragments, withhold)
}

// IsFinal reports whether the log of incarnation has no undecided tail.
func (r *Reader) IsFinal(ctx context.Context, incarnation uint64) (bool, error) {
	state, err := r.environment.getState(ctx, incarnation)
	return state.GetIsFinal(), err
}

// HasLostRecords reports whether an accepted loss may have removed records of the source's
// recovered log.
func (r *Reader) HasLostRecords(ctx context.Context, source *pb.LogSource) (bool, error) {
	state, err := r.getRecoveredState(ctx, source.Incarnation)
	if err != nil {
		return false, err
	}
	// Release 0.3.0 sets no flag, and leaves only the gap.
	endPosition := state.getContiguousEnd()
	followsGap := func(segment *pb.ClosedSegment) bool { return segment.StartPosition > endPosition }
	// Release 0.4.0 drops records without clearing HasUnconfirmedEnd.
	hasDroppedEnd := state.HasUnconfirmedEnd && endPosition < state.ClosedPosition
	return hasAcceptedLoss(state.LogState) || hasDroppedEnd || slices.ContainsFunc(state.ClosedSegments, followsGap), nil
}

// HasUnconfirmedEnd reports whether the source's log was recovered without a server that may have had later records.
func (r *Reader) HasUnconfirmedEnd(ctx context.Context, source *pb.LogSource) (bool, error) {
	state, err := r.getRecoveredState(ctx, source.Incarnation)
	return state.GetHasUnconfirmedEnd(), err
}

// listSegmentSources returns the servers of segment in the order in which a replay asks them.
func (r *Reader) listSegmentSources(incarnation uint64, segment *pb.ClosedSegment) []uint64 {
	// All regions ask the same server, which loads the segment once; the choice varies by segment.
	first := int(segment.StartPosition % 101 % uint64(len(segment.ServerIds)))
	serverIDs := slices.Concat(segment.ServerIds[first:], segment.ServerIds[:first])
	// The directory may still list the failed owner as live.
	if r.environment.Directory.GetServer(serverIDs[0]).GetIncarnation() == incarnation {
		serverIDs = append(serverIDs[1:], serverIDs[0])
	}
	return serverIDs
}

func (r *Reader) fetchSegment(ctx context.Context, incarnation uint64, segment *pb.ClosedSegment, filter *pb.RecordFilter) (fetched segmentRecords) {
	serverIDs := r.listSegmentSources(incarnation, segment)
	for position := segment.StartPosition; position < segment.EndPosition; {
		request := &pb.ReadLogRequest{Incarnation: incarnation, StartPosition: position, EndPosition: segment.EndPosition, Filter: filter}
		response, err := r.readRecords(ctx, serverIDs, request)
		if err != nil {
			return segmentRecords{err: err}
		}
		fetched.chunks, position = append(fetched.chunks, response.Records), response.NextPosition
	}
	return fetched
}

// readRecords moves the server that has answered to the front of serverIDs.
func (r *Reader) readRecords(ctx context.Context, serverIDs []uint64, request *pb.ReadLogRequest) (*pb.ReadLogResponse, error) {
	read := func(request *pb.ReadLogRequest) (*pb.ReadLogResponse, error) {
		response, sourceID, err := r.environment.readChunk(ctx, logstore.ReadLog, serverIDs, request)
		if err == nil {
			index := slices.Index(serverIDs, sourceID)
			serverIDs[0], serverIDs[index] = sourceID, serverIDs[0]
		}
		return response, err
	}
	if request.Filter == nil || request.EndPosition-request.StartPosition > uint64(min(r.regionCount*requestCostBytes, maxSharedBytes)) {
		return read(request)
	}
	return r.chunks.SelectRecords(ctx, request, func() ([]byte, error) {
		response, err := read(&pb.ReadLogRequest{Incarnation: request.Incarnation, StartPosition: request.StartPosition, EndPosition: request.EndPosition})
		return response.GetRecords(), err
	})
}

func (s segmentRecords) applyRecords(fragments *assembler, apply func(sequence uint64, payload []byte) error) error {
	for _, records := range s.chunks {
		for len(records) > 0 {
			record, ok := logstore.DecodeRecord(records)
			if !ok || record.IsFragment && len(record.Payload) < fragmentHeaderBytes {
				return fmt.Errorf("replay: reply ends with a partial record of %d bytes", len(records))
			}
			if payload, isComplete := fragments.addRecord(record); isComplete {
				if err := apply(record.Sequence, payload); err != nil {
					return err
				}
			}
			records = records[record.GetSize():]
		}
	}
	return s.err
}

type readLogFunc func(context.Context, *rpc.Client, *pb.ReadLogRequest) (*pb.ReadLogResponse, error)

// readChunk returns the first successful reply and its server. It asks the healthy servers first, and
// one more after each failure, after the hedge's delay, and when the last one is fenced. The fence of a sole holder fails the read.
func (e Environment) readChunk(ctx context.Context, readLog readLogFunc, serverIDs []uint64, request *pb.ReadLogRequest) (*pb.ReadLogResponse, uint64, error) {
	type readResult struct {
		serverID uint64
		response *pb.ReadLogResponse
		err      error
	}
	readContext, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	results := make(chan readResult, len(serverIDs))
	remainingIDs := serverIDs
	delay := min(minHedgeDelay+time.Duration((request.EndPosition-request.StartPosition)/hedgeBytesPerMillisecond)*time.Millisecond, hedgeDelay)
	awaitError := &AwaitError{
		Incarnation: request.Incarnation, ServerIDs: slices.Sorted(slices.Values(serverIDs)), isCorrupt: true, position: request.StartPosition,
	}
	for failureCount := 0; failureCount < len(serverIDs); {
		var hedge <-chan time.Time
		var departed chan struct{}
		if len(remainingIDs) > 0 {
			remainingIDs = e.sortHealthyFirst(remainingIDs)
			// A takeover can be announced before the directory has the fences of a rack.
			if serverID := remainingIDs[0]; (len(remainingIDs) > 1 || len(serverIDs) == 1) && e.Directory.GetServer(serverID).GetLive() {
				departed = make(chan struct{})
				go func() {
					defer close(departed)
					e.waitForDeparture(readContext, serverID)
				}()
			}
			go func(serverID uint64) {
				response, err := e.readFromServer(readContext, readLog, serverID, request)
				results <- readResult{serverID, response, err}
			}(remainingIDs[0])
			remainingIDs, hedge = remainingIDs[1:], time.After(delay)
		}
		select {
		case result := <-results:
			if result.err == nil {
				return result.response, result.serverID, nil
			}
			awaitError.Cause = errors.Join(awaitError.Cause, result.err)
			awaitError.isCorrupt = awaitError.isCorrupt && rpc.GetCode(result.err) == rpc.CodeCorrupt
			failureCount++
		case <-hedge:
		case <-departed:
			if len(serverIDs) == 1 {
				awaitError.Cause, awaitError.isCorrupt = fmt.Errorf("server %d was fenced or timed out during the read", serverIDs[0]), false
				failureCount++
			}
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, 0, fmt.Errorf("read log %d: %w", request.Incarnation, err)
	}
	return nil, 0, awaitError
}

func (e Environment) sortHealthyFirst(serverIDs []uint64) []uint64 {
	var healthy, slow, others []uint64
	for _, serverID := range serverIDs {
		switch server := e.Directory.GetServer(serverID); {
		case !server.GetLive():
			others = append(others, serverID)
		case server.IsDemoted():
			slow = append(slow, serverID)
		default:
			healthy = append(healthy, serverID)
		}
	}
	return slices.Concat(healthy, slow, others)
}

func (e Environment) readFromServer(ctx context.Context, readLog readLogFunc, serverID uint64, request *pb.ReadLogRequest) (*pb.ReadLogResponse, error) {
	client, err := e.getClient(serverID)
	if err != nil {
		return nil, err
	}
	return readLog(ctx, client, request)
}
