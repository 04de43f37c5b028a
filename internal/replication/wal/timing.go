package wal

import (
	"errors"
	"time"
)

const (
	// batchInterval separates the batches of a writer with concurrent appends. A
	// batch costs two round trips and three syncs whatever its size; see
	// journal/log-group-commit.md.
	batchInterval = 2 * time.Millisecond
	// pacedBatchCount is how many batches are paced after concurrent appends.
	pacedBatchCount = 4
)

// pacer delays batches while appends are concurrent. A lone caller, who waits
// for each record before the next, is never delayed.
type pacer struct {
	remainingBatchCount int
	nextBatchAt         time.Time
}

func (p *pacer) recordConcurrency() { p.remainingBatchCount = pacedBatchCount }

// getDelay returns the time until the next batch is due.
func (p *pacer) getDelay(now time.Time) time.Duration {
	if p.remainingBatchCount == 0 {
		return 0
	}
	return p.nextBatchAt.Sub(now)
}

func (p *pacer) startBatch(now time.Time) {
	p.nextBatchAt, p.remainingBatchCount = now.Add(batchInterval), max(p.remainingBatchCount-1, 0)
}

const (
	// minLagTimeout is how far a replica may trail the fastest one.
	minLagTimeout = 50 * time.Millisecond
	// maxLagDoublings and lagDecayInterval shape the backoff: the timeout
	// doubles with each detection, and halves with each interval without one.
	maxLagDoublings  = 5
	lagDecayInterval = 5 * time.Second
	// silenceTimeout applies instead when no replica has replied.
	silenceTimeout = time.Second
	// minBytesPerSecond gives the allowance for the bytes in flight.
	minBytesPerSecond = 50 << 20
)

var errLagging = errors.New("replica lags")

// lagDetector decides when to give up on the slower replicas of an attempt.
// A switch helps only if other servers are faster, so lag is measured from the
// fastest replica, and repeated detections back off.
type lagDetector struct {
	doublingCount  int
	lastDetectedAt time.Time
}

func (d *lagDetector) detectLag(oldest *attempt, inFlightBytes uint64, now time.Time) bool {
	doublingCount := max(d.doublingCount-int(now.Sub(d.lastDetectedAt)/lagDecayInterval), 0)
	timeout := minLagTimeout<<doublingCount + time.Duration(inFlightBytes)*time.Second/minBytesPerSecond
	deadline := oldest.startedAt.Add(silenceTimeout + timeout)
	if !oldest.firstSyncedAt.IsZero() {
		deadline = oldest.firstSyncedAt.Add(max(timeout, 2*oldest.firstSyncedAt.Sub(oldest.startedAt)))
	}
	if now.Before(deadline) || now.Sub(d.lastDetectedAt) < timeout {
		return false
	}
	d.doublingCount, d.lastDetectedAt = min(doublingCount+1, maxLagDoublings), now
	return true
}
