package wal

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/invariants"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
)

const (
	// maxWindowBytes and maxWindowBatches bound what is sent and unacknowledged.
	maxWindowBytes   = 16 << 20
	maxWindowBatches = 64
	// pollInterval is how often the sender looks for lag while records are pending.
	pollInterval = 10 * time.Millisecond
	// resendDelay separates a failed send from the next one to the same replica.
	resendDelay = 50 * time.Millisecond
	// maxInlineCallbackCount is the largest batch whose callbacks run on the goroutine of its last reply.
	maxInlineCallbackCount = 128
)

// send is one frame for one replica.
type send struct {
	attempt      *attempt
	replicaIndex int
	position     uint64
	frame        []byte
}

// runSender sends the batches, and leaves a segment that fails or lags.
func (w *Writer) runSender(ctx context.Context) {
	defer w.senderTimer.Close()
	context.AfterFunc(ctx, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.wakeSender()
	})
	var sends []send
	for {
		w.senderTimer.Wait()
		w.mutex.Lock()
		if ctx.Err() != nil {
			w.mutex.Unlock()
			return
		}
		sends = w.planSends(sends[:0], time.Now())
		announced, acknowledgedPosition := w.takeAnnouncement(), w.closed.endPosition
		// No reply follows a new attempt whose replicas have all synced the batch in earlier ones.
		if len(w.queue) > 0 && w.queue[0].isDurable() && w.queue[0].attempt.previous != nil && !w.isDelivering {
			go w.deliverResults()
		}
		w.mutex.Unlock()

		w.sendAnnouncement(announced)
		for _, due := range sends {
			w.sendBatch(due, acknowledgedPosition)
		}
		clear(sends)
	}
}

// planSends appends the sends that are due, and schedules the sender's next run.
func (w *Writer) planSends(sends []send, now time.Time) []send {
	w.senderDueAt = time.Time{}
	w.checkProgress(now)
	w.selectSegment()
	sends, delay := w.collectSends(sends, now)
	if len(sends) > 0 {
		w.announcer.lastSendAt = now
	}
	switch {
	case delay > 0:
		w.scheduleSender(now, delay)
	case len(w.queue) > 0 && w.open.active != nil || w.needsAnnouncement():
		w.scheduleSender(now, pollInterval)
	}
	return sends
}

// scheduleSender has the sender run within delay. The caller holds the mutex.
func (w *Writer) scheduleSender(now time.Time, delay time.Duration) {
	if dueAt := now.Add(max(delay, 0)); w.senderDueAt.IsZero() || dueAt.Before(w.senderDueAt) {
		w.senderDueAt = dueAt
		w.senderTimer.Reset(delay)
	}
}

func (w *Writer) wakeSender() { w.scheduleSender(time.Now(), 0) }

// checkProgress suspects the replicas that delay the oldest batch.
func (w *Writer) checkProgress(now time.Time) {
	w.isStalled = len(w.queue) > 0 && now.Sub(w.queue[0].createdAt) > refusalTimeout
	if len(w.queue) == 0 || w.queue[0].attempt == nil || w.queue[0].isDurable() {
		return
	}
	oldest := w.queue[0].attempt
	if w.lag.detectLag(oldest, min(w.nextPosition-w.closed.endPosition, maxWindowBytes+w.queue[0].getSize()), now) {
		for index, state := range oldest.states {
			if state != replicaSynced {
				w.suspectReplica(oldest.segment, index, errLagging)
			}
		}
	}
}

func (w *Writer) suspectReplica(segment *openSegment, index int, cause error) {
	if w.open.addSuspect(segment.replicas[index], time.Now()) {
		w.config.Logger.Debug("log replica is suspected", "server", segment.replicas[index].ServerId, "error", cause)
		w.wakeSender()
		syncutil.SendSignal(w.wakeRegistrar)
	}
}

// selectSegment activates a spare if the active segment is impaired or full.
func (w *Writer) selectSegment() {
	previous, segmentBytes := w.open.active, w.config.SegmentBytes
	if previous != nil && previous.sentBytes >= segmentBytes && w.lacksCoordinatorContact() {
		segmentBytes = math.MaxUint64 // No spare could be replaced, so all are kept for failures.
	}
	isLive := func(segment *openSegment) bool { return w.areProcessesLive(segment.replicas) }
	if !w.open.activateSpare(segmentBytes) && (w.open.hasUsableActive() || !w.lacksCoordinatorContact() || !w.open.activateLeastSuspected(isLive)) {
		return
	}
	syncutil.SendSignal(w.wakeRegistrar)
	if previous != nil && w.open.hasSuspect(previous) {
		w.counters.SwitchCount++
		w.config.Logger.Info("log switched to a spare segment",
			"from", listReplicaIDs(previous.replicas), "to", listReplicaIDs(w.open.active.replicas))
	}
}

func (w *Writer) lacksCoordinatorContact() bool {
	return w.config.Lease != nil && !w.config.Lease.HasCoordinatorContact()
}

// collectSends appends the sends that are due. A positive delay is the time
// until the last batch is due.
func (w *Writer) collectSends(sends []send, now time.Time) (_ []send, delay time.Duration) {
	active := w.open.active
	if active == nil || w.err != nil {
		return sends, 0
	}
	w.isWindowFull = false
	for index, pending := range w.queue {
		if index >= maxWindowBatches || pending.position-w.closed.endPosition >= maxWindowBytes {
			w.isWindowFull = true
			break
		}
		last := pending.attempt
		if pending.isAccepting() {
			delay = w.pacer.getDelay(now)
			if delay > 0 {
				break
			}
			w.pacer.startBatch(now)
		}
		if last == nil || last.segment != active && !pending.isDurable() && w.open.hasSuspect(last.segment) {
			pending.startAttempt(active, now)
			w.counters.BatchCount++
		} else if now.Sub(last.failedAt) < resendDelay {
			continue
		}
		// The owner is the first replica, and goes last: the peers are further away.
		for replicaIndex, state := range slices.Backward(pending.attempt.states[:]) {
			if state == replicaUnsent {
				pending.attempt.states[replicaIndex] = replicaSent
				sends = append(sends, send{pending.attempt, replicaIndex, pending.position, pending.frame})
			}
		}
	}
	return sends, delay
}

// sendBatch runs without the mutex. The frame cannot be recycled meanwhile,
// because that needs the reply to this send, which follows its copy.
func (w *Writer) sendBatch(due send, acknowledgedPosition uint64) {
	sent, index := due.attempt, due.replicaIndex
	request := logstore.AppendRequest{Position: due.position, AcknowledgedPosition: acknowledgedPosition}
	w.sendFrame(sent.segment, index, request, due.frame, func(_ []byte, err error) { w.handleReply(sent, index, err) })
}

// sendFrame sends the records of frame, with the positions of request, to the replica at index.
func (w *Writer) sendFrame(segment *openSegment, index int, request logstore.AppendRequest, frame []byte, onReply func([]byte, error)) {
	request.ProcessID, request.Incarnation = segment.replicas[index].ProcessId, w.config.Incarnation
	request.Records = frame[logstore.AppendHeaderBytes:]
	if client := segment.clients[index]; client != nil {
		request.PutHeader(frame)
		logstore.SendAppend(client, frame, onReply)
	} else if err := w.config.Store.Append(request, func(err error) { onReply(nil, err) }); err != nil {
		onReply(nil, err)
	}
}

func (w *Writer) handleReply(replied *attempt, index int, err error) {
	if rpc.GetCode(err) == rpc.CodeFenced {
		w.failWriter("sealed")
		return
	}
	w.mutex.Lock()
	replied.recordReply(index, err == nil, time.Now())
	if err != nil {
		w.suspectReplica(replied.segment, index, err)
		server := w.config.Directory.GetServer(replied.segment.replicas[index].ServerId)
		if logstore.IsDiskFailure(err) && (server.GetDiskState() == pb.DiskState_DISK_STATE_FULL || server.GetHasFullJournal()) {
			w.fullDiskFailureAt = time.Now()
		}
	}
	isDue := len(w.queue) > 0 && w.queue[0].isDurable()
	isBulk := isDue && (len(w.queue[0].callbacks) > maxInlineCallbackCount || w.nextPosition-w.closed.endPosition >= fullBatchBytes)
	w.mutex.Unlock()
	switch {
	case isBulk: // many callbacks would delay this goroutine's other replies
		go w.deliverResults()
	case isDue:
		w.deliverResults()
	}
}

// deliverResults runs the callbacks of the leading durable batches, or of all
// batches if the writer has failed. One goroutine at a time does so.
func (w *Writer) deliverResults() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isDelivering {
		return
	}
	w.isDelivering = true
	for len(w.queue) > 0 && (w.err != nil || w.queue[0].isDurable()) {
		oldest, err := w.queue[0], w.err
		w.queue = slices.Delete(w.queue, 0, 1)
		if err == nil {
			w.closeBatch(oldest)
		}
		announced := w.takeAnnouncement()
		w.mutex.Unlock()
		w.sendAnnouncement(announced)
		for _, onDurable := range oldest.callbacks {
			onDurable(err)
		}
		w.mutex.Lock()
		if err == nil && cap(oldest.frame) <= 4*fullBatchBytes {
			clear(oldest.callbacks)
			*oldest = batch{frame: oldest.frame[:logstore.AppendHeaderBytes], callbacks: oldest.callbacks[:0]}
			w.batchPool.Put(oldest)
		}
	}
	w.isDelivering = false
	if w.isClosing {
		syncutil.SendSignal(w.drained)
	}
}

// closeBatch moves a durable batch into the closed segments.
func (w *Writer) closeBatch(durable *batch) {
	if invariants.Enabled {
		w.assertAcknowledgeable(durable)
	}
	w.closed.addRecords(durable.getSize(), durable.attempt.segment.replicas, w.config.SegmentBytes)
	w.isStalled = false
	w.advanceDeferredRecords(durable.fragmentCount)
	if w.isWindowFull {
		w.wakeSender()
	}
	if w.closed.endPosition-w.stored.ClosedPosition >= w.config.SegmentBytes {
		syncutil.SendSignal(w.wakeRegistrar)
	}
}
