package lease

import "time"

// The longest durations in a small cluster, which apply to a holder without
// datagrams. baseLease and membershipTimeout must be equal on all coordinators.
const (
	baseLease             = 900 * time.Millisecond
	baseHeartbeatInterval = 150 * time.Millisecond
	// baseSilenceTimeout is how long a grantor waits for a heartbeat before it
	// suspects the holder.
	baseSilenceTimeout = 1500 * time.Millisecond
	// membershipTimeout is how long a grantor grants without reading the metastore.
	membershipTimeout = 10 * time.Second

	// Heartbeats slow down from 240 servers on, and reach 600 ms, with a lease
	// of 1.8 s, at 960 (journal/thousand-servers.md).
	heartbeatRateLimit = 1600
	maxSlowdown        = 4
)

// Datagrams allow shorter durations. No safety rule depends on these values
// (journal/datagram-heartbeats.md).
const (
	// The interval of datagrams is one tick for each holdersPerTick servers. Above
	// maxDatagramHolderCount, none are sent.
	holdersPerTick         = 100
	maxDatagramHolderCount = 300
	// The shortest timeout is timeoutSlack plus minMissedDatagramCount intervals.
	timeoutSlack           = 250 * time.Millisecond
	minMissedDatagramCount = 3
	// minDatagramCount is the number of samples after which a holder's delay is known.
	minDatagramCount = 40
	// A timeout is at least delayFactor times the recent peak delay.
	delayFactor = 6
	// decayTickCount gives a peak delay a half-life of 15 s.
	decayTickCount = 433
)

// grantTiming holds the durations that depend on the number of holders.
type grantTiming struct {
	lease, heartbeatInterval, silenceTimeout time.Duration
	// datagramInterval is zero in a cluster that is too large for datagrams.
	datagramInterval, minSilenceTimeout time.Duration
}

// computeTiming lengthens the base durations for holderCount servers, so that a grantor
// receives at most heartbeatRateLimit heartbeats a second, up to maxSlowdown.
func computeTiming(holderCount int) grantTiming {
	interval := time.Duration(holderCount) * time.Second / heartbeatRateLimit
	interval = min(max(interval, baseHeartbeatInterval), maxSlowdown*baseHeartbeatInterval)
	extension := 2 * (interval - baseHeartbeatInterval)
	timing := grantTiming{lease: baseLease + extension, heartbeatInterval: interval, silenceTimeout: baseSilenceTimeout + extension}
	timing.minSilenceTimeout = timing.silenceTimeout
	if holderCount <= maxDatagramHolderCount {
		timing.datagramInterval = time.Duration(1+(holderCount-1)/holdersPerTick) * tickInterval
		timing.minSilenceTimeout = timeoutSlack + minMissedDatagramCount*timing.datagramInterval
	}
	return timing
}

// delayPeak is a maximum of delays that decays with each tick.
type delayPeak struct{ delay time.Duration }

func (p *delayPeak) recordDelay(delay time.Duration) {
	p.delay = min(max(p.delay, delay), baseSilenceTimeout/delayFactor)
}

func (p *delayPeak) addTick() { p.delay -= p.delay / decayTickCount }

// getSilenceTimeout also bounds holder's lease. It requires the mutex.
func (g *Grantor) getSilenceTimeout(holder *grantee) time.Duration {
	if holder.isStalled || holder.datagramCount < minDatagramCount {
		return g.timing.silenceTimeout
	}
	return max(g.timing.minSilenceTimeout, delayFactor*max(holder.peak.delay, g.peak.delay))
}
