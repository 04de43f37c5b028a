package lease

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

const (
	// confirmationTimeout bounds the wait of a call of ConfirmLease.
	confirmationTimeout = time.Second
	// A replica is late after minLateDelay plus delayFactor mean round trips, at most after minSilenceTimeout.
	minLateDelay = 2 * time.Millisecond
	// roundTripSampleCount is the inverse weight of a new sample in the mean round trip.
	roundTripSampleCount = 16
)

var errUnconfirmed error = rpc.Errorf(rpc.CodeUnavailable, "the server's lease has lapsed: no quorum has confirmed it")

// confirmer orders the calls of ConfirmLease by stamps: their uptimes, raised to make them unique. A message
// covers the stamps that were issued before it was sent. So clocks only order events, and may stop.
//
// It asks one segment at a time, in one round for all calls that wait. It asks the coordinators while every
// segment has a failed or late replica. The grants of heartbeats count too, so a lease that is renewed is confirmed.
type confirmer struct {
	lessee *Lessee

	// mutex follows Agent.mutex. Reads never take that one, so they cannot delay a tick.
	mutex                     sync.Mutex
	lastStamp, confirmedStamp time.Duration
	// waiters ascend by stamp.
	waiters []confirmationWaiter
	// segments is Lessee.segments, and segmentIndex selects the one to ask.
	segments     [][]*replicaLink
	segmentIndex int
	// needsCoordinators is set while no segment responds. slotStamps has what each coordinator has covered.
	needsCoordinators bool
	slotStamps        map[uint32]time.Duration
	meanRoundTrip     time.Duration
	// timer finds late replicas and expired waiters.
	timer        *time.Timer
	isTimerArmed bool
}

type confirmationWaiter struct {
	stamp    time.Duration
	onResult func(error)
}

// ConfirmLease calls onResult with nil once a quorum has answered a message that was sent after this call. No other
// owner existed at the call then, even if this machine's clock was frozen. Otherwise the error has rpc.CodeUnavailable.
// onResult runs once, possibly inside this call, and must not block.
func (l *Lessee) ConfirmLease(onResult func(error)) {
	c := &l.confirmer
	c.mutex.Lock()
	now := clock.GetUptime()
	c.lastStamp = max(c.lastStamp+1, now)
	c.waiters = append(c.waiters, confirmationWaiter{c.lastStamp, onResult})
	if len(c.waiters) > 1 {
		c.mutex.Unlock() // The answer to the round in flight starts the next.
		return
	}
	c.advanceAndUnlock(now)
}

// WaitUntilConfirmed is ConfirmLease that blocks.
func (l *Lessee) WaitUntilConfirmed(ctx context.Context) error {
	result := make(chan error, 1)
	l.ConfirmLease(func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return fmt.Errorf("lease of incarnation %d is unconfirmed: %w", l.incarnation, ctx.Err())
	}
}

// advanceAndUnlock sends the requests that are due, and then answers the waiters that are confirmed or have expired.
func (c *confirmer) advanceAndUnlock(now time.Duration) {
	var confirmed, failed []confirmationWaiter
	if c.lessee.HasEnded() { // This follows the answers, because a seal of the lessee's own replica ends the lease.
		failed = c.takeWaiters(math.MaxInt64)
	} else {
		confirmed, failed = c.takeWaiters(c.confirmedStamp), c.takeWaiters(now-confirmationTimeout)
	}
	var dueLinks []*replicaLink
	isPending := len(c.waiters) > 0
	if isPending {
		dueLinks = c.startRound(now)
		c.armTimer()
	}
	needsCoordinators := isPending && c.needsCoordinators
	c.mutex.Unlock()

	for _, link := range dueLinks {
		link.sendConfirmationRequest()
	}
	if needsCoordinators {
		go c.lessee.sendCoordinatorHeartbeats()
	}
	answerWaiters(confirmed, nil)
	answerWaiters(failed, errUnconfirmed)
}

func (c *confirmer) advance() {
	c.mutex.Lock()
	c.advanceAndUnlock(clock.GetUptime())
}

func (c *confirmer) takeWaiters(maxStamp time.Duration) (taken []confirmationWaiter) {
	count := 0
	for count < len(c.waiters) && c.waiters[count].stamp <= maxStamp {
		count++
	}
	taken, c.waiters = c.waiters[:count], c.waiters[count:]
	return taken
}

func answerWaiters(waiters []confirmationWaiter, err error) {
	for _, waiter := range waiters {
		waiter.onResult(err)
	}
	clear(waiters)
}

func (c *confirmer) getLateDelay() time.Duration {
	return min(minLateDelay+delayFactor*c.meanRoundTrip, minSilenceTimeout)
}

func (c *confirmer) armTimer() {
	switch {
	case c.isTimerArmed:
	case c.timer != nil:
		c.timer.Reset(c.getLateDelay())
	default:
		c.timer = time.AfterFunc(c.getLateDelay(), func() {
			c.mutex.Lock()
			c.isTimerArmed = false
			c.advanceAndUnlock(clock.GetUptime())
		})
	}
	c.isTimerArmed = true
}

// startRound returns the replicas to ask now, and marks their requests as outstanding.
func (c *confirmer) startRound(now time.Duration) (dueLinks []*replicaLink) {
	var candidates []*replicaLink
	if c.needsCoordinators = !c.selectSegment(now); c.needsCoordinators {
		candidates = slices.Concat(c.segments...)
	} else if candidates = c.segments[c.segmentIndex]; slices.ContainsFunc(candidates, c.isAwaited) {
		return nil
	}
	for _, link := range candidates {
		state := &link.confirmation
		if !state.isOutstanding && state.coveredStamp < c.lastStamp && (!state.hasFailed || now-state.sendTime >= tickInterval) {
			state.isOutstanding, state.sendTime, state.requestStamp = true, now, c.lastStamp
			dueLinks = append(dueLinks, link)
		}
	}
	return dueLinks
}

// isAwaited reports whether the replica's outstanding request covers a waiter.
func (c *confirmer) isAwaited(link *replicaLink) bool {
	return link.confirmation.isOutstanding && link.confirmation.requestStamp >= c.waiters[0].stamp
}

// selectSegment changes segmentIndex only if that segment has a failed or late replica. It reports false if all have.
func (c *confirmer) selectSegment(now time.Duration) (isSelected bool) {
	for offset := range c.segments {
		index := (c.segmentIndex + offset) % len(c.segments)
		if !slices.ContainsFunc(c.segments[index], func(link *replicaLink) bool {
			state := &link.confirmation
			return state.hasFailed || state.isOutstanding && now-state.sendTime >= c.getLateDelay()
		}) {
			c.segmentIndex = index
			return true
		}
	}
	return false
}

func (c *confirmer) countSegmentAnswers() {
	for _, links := range c.segments {
		stamp := links[0].confirmation.coveredStamp
		for _, link := range links {
			stamp = min(stamp, link.confirmation.coveredStamp)
		}
		c.confirmedStamp = max(c.confirmedStamp, stamp)
	}
}

// recordReplicaGrants takes the current segments, and the heartbeats that they have answered. It requires Agent.mutex.
func (c *confirmer) recordReplicaGrants() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.segments = c.lessee.segments
	for _, link := range c.lessee.replicas {
		link.confirmation.coveredStamp = max(link.confirmation.coveredStamp, link.grantTime-1)
	}
	c.countSegmentAnswers()
	c.startAnswering()
}

// startAnswering keeps the callbacks of the waiters outside Agent.mutex.
func (c *confirmer) startAnswering() {
	if len(c.waiters) > 0 && c.waiters[0].stamp <= c.confirmedStamp {
		go c.advance()
	}
}
