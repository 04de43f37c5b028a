package lease

import (
	"math"
	"time"
)

// Safety depends on these values, which must be equal on all nodes.
const (
	// A restarted grantor has forgotten its grants, and waits for the longest one.
	maxReplicaLease     = 500 * time.Millisecond
	maxCoordinatorLease = 900 * time.Millisecond
	// membershipTimeout is how long a coordinator grants without reading the metastore.
	membershipTimeout = 10 * time.Second
	// driftMarginPercent bounds the difference between two machines' clock rates.
	driftMarginPercent = 5
)

// No safety rule depends on these values (journal/replica-leases.md).
const (
	// tickInterval is the period of an Agent, and the shortest one of its datagrams.
	tickInterval = 10 * time.Millisecond
	// heartbeatsPerTimeout makes a noisy or saturated machine send fewer datagrams.
	heartbeatsPerTimeout = 5
	// checkInterval is the period at which coordinators check their timeouts.
	checkInterval = 50 * time.Millisecond
	// slowHeartbeatInterval applies to a lessee that requests no lease from the coordinators.
	slowHeartbeatInterval = 500 * time.Millisecond
	minCoordinatorLease   = 100 * time.Millisecond
	// retryDelay follows a failed call.
	retryDelay = 100 * time.Millisecond

	// A server's silence timeout is minSilenceTimeout plus delayFactor times its recent peak
	// delay, up to maxSilenceTimeout.
	minSilenceTimeout = 50 * time.Millisecond
	maxSilenceTimeout = 1500 * time.Millisecond
	delayFactor       = 4
	// maxCalmTimeout covers the delays of a busy server on a calm network.
	maxCalmTimeout = 100 * time.Millisecond
	// decayTickCount gives a peak delay a half-life of 2 s.
	decayTickCount = 289
	// assumedPeakDelay applies to a new process.
	assumedPeakDelay = 100 * time.Millisecond
	// holdDownTimeout is the least timeout of a server for holdDownPeriod after a needless fence: one
	// for a silence below maxStallDuration. A takeover costs about as much as a stall, and stalls come in series.
	holdDownTimeout  = 450 * time.Millisecond
	holdDownPeriod   = 2 * time.Minute
	maxStallDuration = time.Second
	// takeoverTimeout is the least timeout of a successor for takeoverPeriod. Its load is then at a peak,
	// and its new regions have no standbys, so that its failover would cost far more than that wait.
	takeoverTimeout = 250 * time.Millisecond
	takeoverPeriod  = time.Second
)

// never is an uptime before all others, and far enough from overflow to be subtracted.
const never = time.Duration(math.MinInt64 / 2)

// getExpiry returns the lessee's end of a lease that it requested at sendTime.
func getExpiry(sendTime, lease time.Duration) time.Duration {
	return sendTime + lease - lease*driftMarginPercent/100
}

// getHeartbeatInterval returns the period of the datagrams to a replica that has timeout.
func getHeartbeatInterval(timeout time.Duration) time.Duration {
	return max(min(timeout, maxReplicaLease)/heartbeatsPerTimeout, tickInterval).Truncate(tickInterval)
}

// silenceTimeout adapts to the delays of one server: its own stalls, and the latency and
// loss of its links. It measures the fastest replica, so that failed ones do not count.
type silenceTimeout struct {
	duration time.Duration
	// grantTime is the send time of the latest heartbeat that any replica has answered.
	grantTime time.Duration
	// grantedTimeout is the announced timeout when that answer arrived.
	grantedTimeout time.Duration
	// stallEndTime is the end of the last silence between that timeout and maxStallDuration.
	stallEndTime time.Duration
	tickTime     time.Duration
	peakDelay    time.Duration
	// holdDownTime is what remains of holdDownPeriod.
	holdDownTime time.Duration
	// takeoverTime is what remains of takeoverPeriod.
	takeoverTime time.Duration
}

func newSilenceTimeout(now time.Duration) silenceTimeout {
	t := silenceTimeout{grantTime: now, grantedTimeout: maxSilenceTimeout, stallEndTime: never, tickTime: now, peakDelay: assumedPeakDelay}
	t.addTick(now)
	return t
}

// getAnnouncedTimeout returns the timeout that the replicas apply. A hold-down or a takeover changes
// neither the lease nor this server's own accusations, so it delays the failover of no other server.
func (t *silenceTimeout) getAnnouncedTimeout() time.Duration {
	if t.holdDownTime > 0 {
		return max(t.duration, holdDownTimeout)
	}
	if t.takeoverTime > 0 {
		return max(t.duration, takeoverTimeout)
	}
	return t.duration
}

func (t *silenceTimeout) recordGrant(sendTime time.Duration) {
	silence := sendTime - t.grantTime
	if silence <= 0 {
		return
	}
	if silence >= t.grantedTimeout && silence < maxStallDuration {
		t.stallEndTime = sendTime
	}
	t.grantTime, t.grantedTimeout = sendTime, t.getAnnouncedTimeout()
}

// recordNewIncarnation starts the hold-down if a stall has just ended the previous incarnation.
func (t *silenceTimeout) recordNewIncarnation(now time.Duration) {
	if t.recordGrant(now); now-t.stallEndTime < maxStallDuration {
		t.holdDownTime = holdDownPeriod
	}
}

func (t *silenceTimeout) addTick(now time.Duration) {
	// A grant is late from a tick after the next heartbeat. A stall can also fall between two.
	delay := max(now-t.grantTime-getHeartbeatInterval(t.duration), now-t.tickTime) - tickInterval
	delay, t.tickTime = min(delay, (maxSilenceTimeout-minSilenceTimeout)/delayFactor), now
	t.peakDelay = max(t.peakDelay-t.peakDelay/decayTickCount, delay)
	t.duration = minSilenceTimeout + delayFactor*t.peakDelay
	t.holdDownTime, t.takeoverTime = max(t.holdDownTime-tickInterval, 0), max(t.takeoverTime-tickInterval, 0)
}

// getLease exceeds the timeout under noise, because a segment needs its slowest replica. Up to
// maxCalmTimeout it ends with the timeout, and so delays no seal.
func (t *silenceTimeout) getLease() time.Duration {
	return min(t.duration+min(max(t.duration-maxCalmTimeout, 0), minSilenceTimeout), maxReplicaLease)
}
