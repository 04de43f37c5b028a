package wal

import (
	"context"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/placement"
	"github.com/kobalt-grid/regiondb/internal/replica"
	"github.com/kobalt-grid/regiondb/internal/rpc"
)

const (
	// fullBatchBytes is the size at which a batch accepts no more records.
	fullBatchBytes = 512 << 10
	// maxWindowBytes and maxWindowBatches bound what is sent and unacknowledged.
	maxWindowBytes   = 16 << 20
	maxWindowBatches = 64
	// pollInterval is how often the sender looks for lag while records are pending.
	pollInterval = 10 * time.Millisecond
	// resendDelay separates a failed attempt from the next one on the same segment.
	resendDelay = 50 * time.Millisecond
)

// batch is consecutive records that travel in one frame.
type batch struct {
	position  uint64
	frame     []byte // append header, then the records
	callbacks []func(error)
	createdAt time.Time
	// isFrozen is set by the first send; only the sender writes to frame after it.
	isFrozen bool
	// attempt is nil when the batch needs a send. Earlier attempts no longer count.
	attempt *attempt
}

func (b *batch) getRecords() []byte { return b.frame[replica.AppendHeaderBytes:] }
func (b *batch) isAccepting() bool  { return !b.isFrozen && len(b.frame) < fullBatchBytes }
func (b *batch) isDurable() bool    { return b.attempt != nil && b.attempt.isSynced == allReplicas }

// replicaFlags has one flag for each replica of a segment.
type replicaFlags [placement.ReplicaCount]bool

var allReplicas = replicaFlags{true, true, true}

// attempt is one send of a batch to the replicas of a segment.
type attempt struct {
	position uint64
	frame    []byte
	segment  *openSegment
	mode     replica.AppendMode
	isSynced replicaFlags

	sentAt, firstSyncedAt, failedAt time.Time
}

// runSender sends the batches, and leaves a segment that fails or lags.
func (w *Writer) runSender(ctx context.Context) {
	paceTimer, pollTimer := time.NewTimer(0), time.NewTimer(0)
	isPollArmed := true
	var attempts []*attempt
	for {
		select {
		case <-w.wakeSender:
		case <-paceTimer.C:
		case <-pollTimer.C:
			isPollArmed = false
		case <-ctx.Done():
			return
		}

		w.mutex.Lock()
		now := time.Now()
		if !isPollArmed {
			w.checkProgress(now)
		}
		w.selectSegment()
		var delay time.Duration
		attempts, delay = w.startAttempts(attempts[:0], now)
		needsPoll := len(w.queue) > 0 && w.open.active != nil
		w.mutex.Unlock()

		for _, started := range attempts {
			w.sendAttempt(started)
		}
		clear(attempts)
		if delay > 0 {
			paceTimer.Reset(delay)
		}
		if needsPoll && !isPollArmed {
			pollTimer.Reset(pollInterval)
			isPollArmed = true
		}
	}
}

// checkProgress suspects the replicas that delay the oldest batch.
func (w *Writer) checkProgress(now time.Time) {
	w.isStalled = len(w.queue) > 0 && now.Sub(w.queue[0].createdAt) > refusalTimeout
	if len(w.queue) == 0 || w.queue[0].attempt == nil || w.queue[0].isDurable() {
		return
	}
	oldest := w.queue[0].attempt
	if w.lag.detectLag(oldest, min(w.nextPosition-w.closed.endPosition, maxWindowBytes+uint64(len(oldest.frame))), now) {
		for index, isSynced := range oldest.isSynced {
			if !isSynced {
				w.suspectReplica(oldest.segment, index, errLagging)
			}
		}
	}
}

func (w *Writer) suspectReplica(segment *openSegment, index int, cause error) {
	if w.open.addSuspect(segment.replicas[index], time.Now()) {
		w.config.Logger.Debug("log replica is suspected", "server", segment.replicas[index].ServerId, "error", cause)
		sendSignal(w.wakeSender)
		sendSignal(w.wakeRegistrar)
	}
}

// selectSegment activates a standby if the active segment is impaired or full.
func (w *Writer) selectSegment() {
	previous := w.open.active
	if !w.open.activateStandby() {
		return
	}
	sendSignal(w.wakeRegistrar)
	if previous != nil && w.open.hasSuspect(previous) {
		w.counters.SwitchCount++
		w.config.Logger.Info("log switched to a standby segment",
			"from", listReplicaIDs(previous.replicas), "to", listReplicaIDs(w.open.active.replicas))
	}
}

// startAttempts appends the attempts that are due. A positive delay is the
// time until the last batch is due.
func (w *Writer) startAttempts(attempts []*attempt, now time.Time) (_ []*attempt, delay time.Duration) {
	active := w.open.active
	if active == nil || w.err != nil {
		return attempts, 0
	}
	w.isWindowFull = false
	for index, candidate := range w.queue {
		if index >= maxWindowBatches || candidate.position-w.closed.endPosition >= maxWindowBytes {
			w.isWindowFull = true
			break
		}
		if !w.needsSend(candidate, now) {
			continue
		}
		mode := replica.AppendImmediate
		if candidate.isAccepting() {
			if delay = w.pacer.getDelay(now); delay > 0 {
				break
			}
			mode = w.pacer.startBatch(now)
		}
		candidate.isFrozen = true
		candidate.attempt = &attempt{position: candidate.position, frame: candidate.frame, segment: active, mode: mode, sentAt: now}
		attempts = append(attempts, candidate.attempt)
		active.sentBytes += uint64(len(candidate.getRecords()))
		w.counters.BatchCount++
	}
	return attempts, delay
}

func (w *Writer) needsSend(candidate *batch, now time.Time) bool {
	last := candidate.attempt
	switch {
	case last == nil:
		return true
	case candidate.isDurable():
		return false
	case last.segment != w.open.active && w.open.hasSuspect(last.segment):
		return true
	default:
		return !last.failedAt.IsZero() && now.Sub(last.failedAt) >= resendDelay
	}
}

// sendAttempt runs without the mutex. The batch cannot be recycled meanwhile,
// because that needs the last replica's reply, which follows the last copy.
func (w *Writer) sendAttempt(started *attempt) {
	frame := started.frame
	request := replica.AppendRequest{
		Mode: started.mode, Incarnation: w.config.Incarnation, Position: started.position, Records: frame[replica.AppendHeaderBytes:],
	}
	// The owner is the first replica, and goes last: the peers are further away.
	for index, client := range slices.Backward(started.segment.clients) {
		request.ProcessID = started.segment.replicas[index].ProcessId
		if client != nil {
			request.PutHeader(frame)
			replica.SendAppend(client, frame, func(_ []byte, err error) { w.handleReply(started, index, err) })
		} else if err := w.config.Store.Append(request, func(err error) { w.handleReply(started, index, err) }); err != nil {
			w.handleReply(started, index, err)
		}
	}
}

func (w *Writer) handleReply(replied *attempt, index int, err error) {
	if rpc.GetCode(err) == rpc.CodeFenced {
		w.failWriter("sealed")
		return
	}
	w.mutex.Lock()
	if err != nil {
		replied.failedAt = time.Now()
		w.suspectReplica(replied.segment, index, err)
	} else {
		if replied.isSynced == (replicaFlags{}) {
			replied.firstSyncedAt = time.Now()
		}
		replied.isSynced[index] = true
	}
	isDue := len(w.queue) > 0 && w.queue[0].isDurable()
	isBulk := w.nextPosition-w.closed.endPosition >= fullBatchBytes
	w.mutex.Unlock()
	switch {
	case isDue && isBulk: // many callbacks would delay this goroutine's other replies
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
		w.mutex.Unlock()
		for _, onDurable := range oldest.callbacks {
			onDurable(err)
		}
		w.mutex.Lock()
		if err == nil && cap(oldest.frame) <= 4*fullBatchBytes {
			clear(oldest.callbacks)
			*oldest = batch{frame: oldest.frame[:replica.AppendHeaderBytes], callbacks: oldest.callbacks[:0]}
			w.batchPool.Put(oldest)
		}
	}
	w.isDelivering = false
	if w.isClosing {
		sendSignal(w.drained)
	}
}

// closeBatch moves a durable batch into the closed segments.
func (w *Writer) closeBatch(durable *batch) {
	w.closed.addRecords(uint64(len(durable.getRecords())), durable.attempt.segment.replicas)
	w.isStalled = false
	if w.isWindowFull {
		sendSignal(w.wakeSender)
	}
	if w.closed.endPosition-w.stored.ClosedPosition >= maxUnstoredBytes {
		sendSignal(w.wakeRegistrar)
	}
}
