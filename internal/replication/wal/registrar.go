package wal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
)

const (
	// commitsPerSecond and commitBurst bound one writer's load on the metastore.
	commitsPerSecond   = 10
	commitBurst        = 10
	probeTimeout       = 5 * time.Second
	probeRetryInterval = time.Second
	// maxRetainedSegmentCount bounds the state of a writer whose commits succeed without coordinator contact.
	maxRetainedSegmentCount = 16
)

// runRegistrar plans the spares and keeps the stored state current.
func (w *Writer) runRegistrar(ctx context.Context) {
	limiter := rate.NewLimiter(commitsPerSecond, commitBurst)
	var registered []*openSegment
	for hasJustCommitted := false; ; {
		directoryChanged := w.config.Directory.WatchServers()
		w.mutex.Lock()
		segments := w.planSegments()
		var replanning <-chan time.Time
		if grantor := w.findLastGrantingSegment(registered, segments); grantor != nil {
			segments, replanning = append(segments, grantor), time.After(pollInterval)
		} else if len(w.open.suspects) > 0 {
			replanning = time.After(removalSuspicionAge)
		}
		if retained := w.listRetainedSegments(registered, segments); len(retained) > 0 {
			segments, replanning = append(segments, retained...), time.After(resendDelay)
		}
		// An outage is noticed only after a timeout, so a commit that keeps these precedes the one that drops them.
		var suspected []*openSegment
		if !hasJustCommitted {
			suspected = w.listSuspectedSegments(registered, segments)
		}
		segments, hasJustCommitted = append(segments, suspected...), len(suspected) > 0
		w.open.usable = slices.DeleteFunc(slices.Clone(registered), func(segment *openSegment) bool { return !slices.Contains(segments, segment) })
		state, repairCount := w.closed.buildState(), w.closed.repairCount
		needsCommit := len(suspected) > 0 || !haveSameMembers(segments, registered) || repairCount != w.closed.storedRepairCount ||
			state.StartPosition != w.stored.StartPosition || state.ClosedPosition-w.stored.ClosedPosition >= w.config.SegmentBytes
		w.mutex.Unlock()

		if needsCommit {
			for _, segment := range segments {
				state.OpenSegments = append(state.OpenSegments, &pb.OpenSegment{Replicas: segment.replicas})
			}
			if err := w.commitState(ctx, state); err != nil {
				if ctx.Err() == nil {
					w.config.Logger.Warn("log writer ends", "error", err)
					w.failWriter("fenced")
				}
				return
			}
			registered = segments
			w.markRegistered(ctx, segments, repairCount)
			if limiter.Wait(ctx) != nil {
				return
			}
			if hasJustCommitted {
				continue
			}
		}
		select {
		case <-w.wakeRegistrar:
		case <-directoryChanged:
		case <-replanning:
		case <-ctx.Done():
			return
		}
	}
}

// findLastGrantingSegment returns a registered segment that must stay open, because it grants
// the lease and no planned one does yet. Without it, an outage of the metastore would end all reads.
func (w *Writer) findLastGrantingSegment(registered, planned []*openSegment) *openSegment {
	isGranting := func(segment *openSegment) bool {
		return w.config.Lease != nil && segment.isRegistered && w.areProcessesLive(segment.replicas) && w.config.Lease.IsGranting(segment.replicas)
	}
	if index := slices.IndexFunc(registered, isGranting); index >= 0 && !slices.ContainsFunc(planned, isGranting) {
		return registered[index]
	}
	return nil
}

// listRetainedSegments returns the registered segments that stay open without being planned. While
// the coordinators do not answer, a commit that drops one would leave it unusable until they return.
func (w *Writer) listRetainedSegments(registered, planned []*openSegment) []*openSegment {
	if !w.lacksCoordinatorContact() || len(registered) > maxRetainedSegmentCount {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(registered), func(segment *openSegment) bool {
		return slices.Contains(planned, segment) || !w.areProcessesLive(segment.replicas)
	})
}

// listSuspectedSegments returns the registered segments that planned lacks although their suspects are live.
func (w *Writer) listSuspectedSegments(registered, planned []*openSegment) []*openSegment {
	return slices.DeleteFunc(slices.Clone(registered), func(segment *openSegment) bool {
		return slices.Contains(planned, segment) || !w.open.hasSuspect(segment) || !w.areProcessesLive(segment.replicas)
	})
}

func haveSameMembers(a, b []*openSegment) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(segment *openSegment) bool { return !slices.Contains(b, segment) })
}

// planSegments abandons the segments that name an ended process, replaces the
// spares, and returns every segment that can still acknowledge a record.
func (w *Writer) planSegments() (segments []*openSegment) {
	isEnded := func(segment *openSegment) bool { return segment != nil && !w.areProcessesLive(segment.replicas) }
	if isEnded(w.open.active) {
		w.open.active = nil
	}
	w.open.spares = slices.DeleteFunc(w.open.spares, isEnded)
	servers := w.config.Directory.ListServers()
	if slices.ContainsFunc(servers, func(server *pb.Server) bool { return server.Live && server.Incarnation == w.config.Incarnation }) {
		w.open.planSpares(servers, time.Now(), func(serverIDs []uint64) *openSegment { return w.newSegment(servers, serverIDs) })
	}
	w.wakeSender()

	segments = slices.Clone(w.open.spares)
	addSegment := func(segment *openSegment) {
		if segment != nil && !slices.Contains(segments, segment) {
			segments = append(segments, segment)
		}
	}
	addSegment(w.open.active)
	for _, pending := range w.queue {
		switch {
		case pending.attempt == nil:
		case isEnded(pending.attempt.segment):
			pending.attempt = nil
		default:
			addSegment(pending.attempt.segment)
		}
	}
	return segments
}

func (w *Writer) newSegment(servers []*pb.Server, serverIDs []uint64) *openSegment {
	segment := &openSegment{clients: make([]*rpc.Client, len(serverIDs))}
	for index, serverID := range serverIDs {
		server := servers[slices.IndexFunc(servers, func(server *pb.Server) bool { return server.Id == serverID })]
		segment.replicas = append(segment.replicas, &pb.SegmentReplica{ServerId: serverID, ProcessId: server.ProcessId, DiskId: server.DiskId})
		if serverID != w.config.ServerID {
			segment.clients[index] = w.config.Pool.GetClient(server.PeerAddress)
		}
	}
	return segment
}

// commitState stores state while the incarnation is live. Only this writer
// changes the record until then, so an unexpected revision is from one of its
// own attempts with an unknown outcome.
func (w *Writer) commitState(ctx context.Context, state *pb.LogState) error {
	// Either state may be the one that a recovery reads.
	w.setLeaseSegments(slices.DeleteFunc(slices.Clone(w.stored.OpenSegments), func(stored *pb.OpenSegment) bool {
		return !slices.ContainsFunc(state.OpenSegments, func(next *pb.OpenSegment) bool { return proto.Equal(stored, next) })
	}))
	for revision := w.stored.revision; ; {
		current, isCommitted, err := w.config.swapState(ctx, w.config.Incarnation, storedState{state, revision},
			metastore.RequireLive(w.config.Incarnation))
		switch {
		case err != nil:
			return err
		case isCommitted:
			w.mutex.Lock()
			w.stored = current
			w.mutex.Unlock()
			w.setLeaseSegments(current.OpenSegments)
			return nil
		case current.revision == revision:
			return fmt.Errorf("commit the state of log %d: %w", w.config.Incarnation, metastore.ErrFenced)
		}
		revision = current.revision
	}
}

func (w *Writer) setLeaseSegments(segments []*pb.OpenSegment) {
	if w.config.Lease != nil {
		w.config.Lease.SetSegments(segments)
	}
}

func (w *Writer) markRegistered(ctx context.Context, segments []*openSegment, repairCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.closed.storedRepairCount, w.open.usable = repairCount, slices.Clone(segments)
	for _, segment := range segments {
		if !segment.isRegistered {
			segment.isRegistered = true
			w.goroutines.Go(func() { w.probeWhileSpare(ctx, segment) })
		}
	}
	w.wakeSender()
}

// probeWhileSpare repeats a failed probe. Its suspicion usually replaces the spare, but is
// dropped if the log needs that server, and only a probed spare replaces a working segment.
func (w *Writer) probeWhileSpare(ctx context.Context, segment *openSegment) {
	needsProbe := func() bool {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		return !segment.isProbed && slices.Contains(w.open.spares, segment)
	}
	w.probeSegment(ctx, segment)
	for needsProbe() && clock.Sleep(ctx, probeRetryInterval) && needsProbe() {
		w.probeSegment(ctx, segment)
	}
}

// probeSegment connects to the replicas of a new segment, so that a switch pays
// for no dial and a broken spare is replaced before it is needed.
func (w *Writer) probeSegment(ctx context.Context, segment *openSegment) {
	probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	results := make([]error, len(segment.replicas))
	var probes sync.WaitGroup
	for index, member := range segment.replicas {
		request := logstore.AppendRequest{ProcessID: member.ProcessId, Incarnation: w.config.Incarnation}
		probes.Go(func() { results[index] = w.probeReplica(probeContext, segment.clients[index], request) })
	}
	probes.Wait()

	w.mutex.Lock()
	defer w.mutex.Unlock()
	segment.isProbed = errors.Join(results...) == nil
	w.wakeSender()
	for index, err := range results {
		if err != nil && ctx.Err() == nil {
			w.suspectReplica(segment, index, err)
		}
	}
}

func (w *Writer) probeReplica(ctx context.Context, client *rpc.Client, request logstore.AppendRequest) error {
	if client != nil {
		return logstore.CallAppend(ctx, client, request)
	}
	return w.config.Store.AppendAndWait(ctx, request)
}
