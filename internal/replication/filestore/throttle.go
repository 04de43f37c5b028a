package filestore

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	minCopyBytesPerSecond     = 64 << 20
	initialCopyBytesPerSecond = 256 << 20
	defaultCopyBytesPerSecond = 1 << 30
	// After each throttleWindow the rate is multiplied by one of these factors.
	throttleWindow                 = 200 * time.Millisecond
	increaseFactor, decreaseFactor = 1.25, 0.7
	// Reads are delayed if over 1/delayedShare of a window's block reads, or of its round trips,
	// take maxAddedDelay more than twice their baseline time.
	delayedShare      = 10
	maxAddedDelay     = 2 * time.Millisecond
	roundTripInterval = 5 * time.Millisecond
	// A larger read is not that of a get.
	maxBlockReadBytes = 32 << 10
	baselineWindow    = 2 * time.Second
)

// copyThrottle limits the bytes that a server sends and receives for repair and relocation.
// The limit rises until the server's reads are delayed. See journal/repair-rate.md.
type copyThrottle struct {
	limiter *rate.Limiter
	maxRate rate.Limit
	// copyStarts is signaled by each chunk, and copiedBytes sums those of the current window.
	copyStarts  chan struct{}
	copiedBytes atomic.Int64
	// peerID is the server with which this one last exchanged a chunk that it requested.
	peerID     atomic.Uint64
	blockReads latencyMeter
}

func newCopyThrottle(maxBytesPerSecond int) *copyThrottle {
	t := &copyThrottle{maxRate: rate.Limit(maxBytesPerSecond), copyStarts: make(chan struct{}, 1)}
	t.limiter = rate.NewLimiter(min(initialCopyBytesPerSecond, t.maxRate), chunkBytes)
	return t
}

func (t *copyThrottle) waitForChunk(ctx context.Context, byteCount int) error {
	if err := t.limiter.WaitN(ctx, byteCount); err != nil {
		return rpc.Errorf(rpc.CodeOverloaded, "throttle copy: %w", err)
	}
	t.copiedBytes.Add(int64(byteCount))
	syncutil.SendSignal(t.copyStarts)
	return nil
}

func (t *copyThrottle) setRate(bytesPerSecond rate.Limit) {
	t.limiter.SetLimit(min(max(bytesPerSecond, minCopyBytesPerSecond), t.maxRate))
}

// adjustRate keeps the limit near achievedRate, so that a decrease has an effect at once.
func (t *copyThrottle) adjustRate(achievedRate rate.Limit, areReadsDelayed bool) {
	if current := t.limiter.Limit(); areReadsDelayed {
		t.setRate(min(current, achievedRate) * decreaseFactor)
	} else if achievedRate > current/2 {
		t.setRate(current * increaseFactor)
	}
}

// latencyMeter counts the operations of one window that were much slower than baseline ones.
type latencyMeter struct {
	baselineDuration, totalDuration, sampleCount, delayedCount atomic.Int64
}

func (m *latencyMeter) addSample(duration time.Duration) {
	m.totalDuration.Add(int64(duration))
	m.sampleCount.Add(1)
	if duration > 2*time.Duration(m.baselineDuration.Load())+maxAddedDelay {
		m.delayedCount.Add(1)
	}
}

// finishWindow reports whether the window was delayed. A baseline window sets baselineDuration.
func (m *latencyMeter) finishWindow(isBaseline bool) bool {
	totalDuration, sampleCount, delayedCount := m.totalDuration.Swap(0), m.sampleCount.Swap(0), m.delayedCount.Swap(0)
	if isBaseline && sampleCount > 0 {
		m.baselineDuration.Store(totalDuration / sampleCount)
	}
	return delayedCount > max(sampleCount/delayedShare, 1)
}

// admitChunk applies this server's limit to a chunk that it copies. The target applies its own.
func (s *Store) admitChunk(ctx context.Context, sourceID, targetID uint64, byteCount int) error {
	if targetID == s.config.ServerID {
		s.throttle.peerID.Store(sourceID)
		return nil
	}
	s.throttle.peerID.Store(targetID)
	return s.throttle.waitForChunk(ctx, byteCount)
}

func (s *Store) runThrottle() {
	t := s.throttle
	for {
		select {
		case <-t.copyStarts:
			s.followCopies()
		case <-time.After(baselineWindow):
			t.blockReads.finishWindow(true)
			t.setRate(initialCopyBytesPerSecond)
		case <-s.ctx.Done():
			return
		}
	}
}

// followCopies adjusts the rate until a window has had no copy. Block reads show the disk's
// queue. Round trips on a connection without chunks show what else delays a client: the
// network's queues, and the processors of both servers.
func (s *Store) followCopies() {
	t, shortestRoundTrips := s.throttle, map[uint64]time.Duration{}
	defer t.peerID.Store(0)
	for {
		var roundTrips latencyMeter
		start := time.Now()
		for time.Since(start) < throttleWindow && clock.Sleep(s.ctx, roundTripInterval) {
			if peerID := t.peerID.Load(); peerID != 0 && s.config.HasReads != nil && s.config.HasReads() {
				duration := s.measureRoundTrip(peerID)
				if shortest, isKnown := shortestRoundTrips[peerID]; !isKnown || duration < shortest {
					shortestRoundTrips[peerID] = duration
				}
				roundTrips.baselineDuration.Store(int64(shortestRoundTrips[peerID]))
				roundTrips.addSample(duration)
			}
		}
		copiedBytes := t.copiedBytes.Swap(0)
		if copiedBytes == 0 || s.ctx.Err() != nil {
			return
		}
		isDiskDelayed, isPeerDelayed := t.blockReads.finishWindow(false), roundTrips.finishWindow(false)
		t.adjustRate(rate.Limit(float64(copiedBytes)/time.Since(start).Seconds()), isDiskDelayed || isPeerDelayed)
	}
}

// measureRoundTrip returns throttleWindow if the peer does not answer.
func (s *Store) measureRoundTrip(peerID uint64) time.Duration {
	ctx, cancel := context.WithTimeout(s.ctx, throttleWindow)
	defer cancel()
	start, client := time.Now(), s.roundTripPool.GetClient(s.config.Membership.GetServer(peerID).GetPeerAddress())
	if _, err := checkCopies.remote.Call(ctx, client, &pb.CheckCopiesRequest{ServerId: peerID}); err != nil {
		return throttleWindow
	}
	return time.Since(start)
}
