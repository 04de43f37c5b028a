package wal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
)

const (
	// prefetchSegmentCount is how many segments a replay fetches at once.
	prefetchSegmentCount = 8
	// hedgeDelay is how long a read waits before it also asks the next server.
	hedgeDelay  = 300 * time.Millisecond
	readTimeout = 10 * time.Second
)

// Reader replays recovered logs. It is safe for concurrent use.
type Reader struct {
	environment Environment
	gate        *processors.Gate
}

// NewReader returns a reader whose replays hold a slot of gate while they apply records.
func NewReader(environment Environment, gate *processors.Gate) *Reader {
	return &Reader{environment, gate}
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
	state, err := r.environment.getState(ctx, source.Incarnation)
	if err != nil {
		return err
	}
	if !state.isRecovered() {
		return fmt.Errorf("replay log %d: it is not recovered yet, or is deleted", source.Incarnation)
	}
	var fetches sync.WaitGroup
	defer fetches.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	filter := &pb.RecordFilter{RegionId: regionID, Epoch: source.Epoch, AfterSequence: afterSequence}
	var prefetched []chan segmentRecords
	for remaining := state.ClosedSegments; len(remaining)+len(prefetched) > 0; prefetched = prefetched[1:] {
		for ; len(remaining) > 0 && len(prefetched) < prefetchSegmentCount; remaining = remaining[1:] {
			segment, result := remaining[0], make(chan segmentRecords, 1)
			prefetched = append(prefetched, result)
			fetches.Go(func() { result <- r.fetchSegment(ctx, source.Incarnation, segment, filter) })
		}
		fetched := <-prefetched[0]
		r.gate.Acquire()
		err := fetched.applyRecords(apply)
		r.gate.Release()
		if err != nil {
			return err
		}
	}
	if state.IsFinal {
		return nil
	}
	state.UndecidedTail.ServerIds = listTailServers(state.LogState)
	return r.fetchSegment(ctx, source.Incarnation, state.UndecidedTail, filter).applyRecords(withhold)
}

// IsFinal reports whether the log of incarnation has no undecided tail.
func (r *Reader) IsFinal(ctx context.Context, incarnation uint64) (bool, error) {
	state, err := r.environment.getState(ctx, incarnation)
	return state.GetIsFinal(), err
}

// HasLostRecords reports whether Recover has dropped records that precede others of
// the source's final log.
func (r *Reader) HasLostRecords(ctx context.Context, source *pb.LogSource) (bool, error) {
	state, err := r.environment.getState(ctx, source.Incarnation)
	if err != nil {
		return false, err
	}
	position := state.StartPosition
	for _, segment := range state.ClosedSegments {
		if segment.StartPosition > position {
			return true, nil
		}
		position = max(position, segment.EndPosition)
	}
	return false, nil
}

func (r *Reader) fetchSegment(ctx context.Context, incarnation uint64, segment *pb.ClosedSegment, filter *pb.RecordFilter) (fetched segmentRecords) {
	// All regions ask the same server, which loads the segment once; the choice varies by segment.
	first := int(segment.StartPosition % 101 % uint64(len(segment.ServerIds)))
	serverIDs := slices.Concat(segment.ServerIds[first:], segment.ServerIds[:first])
	for position := segment.StartPosition; position < segment.EndPosition; {
		request := &pb.ReadLogRequest{Incarnation: incarnation, StartPosition: position, EndPosition: segment.EndPosition, Filter: filter}
		response, sourceID, err := r.environment.readChunk(ctx, serverIDs, request)
		if err != nil {
			return segmentRecords{err: err}
		}
		index := slices.Index(serverIDs, sourceID)
		serverIDs[0], serverIDs[index] = sourceID, serverIDs[0]
		fetched.chunks, position = append(fetched.chunks, response.Records), response.NextPosition
	}
	return fetched
}

func (s segmentRecords) applyRecords(apply func(sequence uint64, payload []byte) error) error {
	for _, records := range s.chunks {
		for len(records) > 0 {
			record, ok := logstore.DecodeRecord(records)
			if !ok {
				return fmt.Errorf("replay: reply ends with a partial record of %d bytes", len(records))
			}
			if err := apply(record.Sequence, record.Payload); err != nil {
				return err
			}
			records = records[record.GetSize():]
		}
	}
	return s.err
}

// readChunk returns the first successful reply and its server. It asks the live
// servers first, and one more after each failure or hedgeDelay.
func (e Environment) readChunk(ctx context.Context, serverIDs []uint64, request *pb.ReadLogRequest) (*pb.ReadLogResponse, uint64, error) {
	type readResult struct {
		serverID uint64
		response *pb.ReadLogResponse
		err      error
	}
	readContext, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	results := make(chan readResult, len(serverIDs))
	unasked := e.sortLiveFirst(serverIDs)
	awaitError := &AwaitError{
		Incarnation: request.Incarnation, ServerIDs: slices.Sorted(slices.Values(serverIDs)), isCorrupt: true, position: request.StartPosition,
	}
	for failureCount := 0; failureCount < len(serverIDs); {
		var hedge <-chan time.Time
		if len(unasked) > 0 {
			go func(serverID uint64) {
				response, err := e.readFromServer(readContext, serverID, request)
				results <- readResult{serverID, response, err}
			}(unasked[0])
			unasked, hedge = unasked[1:], time.After(hedgeDelay)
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
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, 0, fmt.Errorf("read log %d: %w", request.Incarnation, err)
	}
	return nil, 0, awaitError
}

func (e Environment) sortLiveFirst(serverIDs []uint64) []uint64 {
	var live, others []uint64
	for _, serverID := range serverIDs {
		if e.Directory.GetServer(serverID).GetLive() {
			live = append(live, serverID)
		} else {
			others = append(others, serverID)
		}
	}
	return append(live, others...)
}

func (e Environment) readFromServer(ctx context.Context, serverID uint64, request *pb.ReadLogRequest) (*pb.ReadLogResponse, error) {
	client, err := e.getClient(serverID)
	if err != nil {
		return nil, err
	}
	return logstore.ReadLog(ctx, client, request)
}
