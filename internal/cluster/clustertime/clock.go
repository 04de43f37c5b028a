package clustertime

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// A wall clock within wallTolerance of cluster time is used instead of it,
	// because NTP is more precise than the delay of a grant.
	wallTolerance = 10 * time.Millisecond
	// readingLifetime is how long the reading of a silent coordinator counts.
	readingLifetime = 2 * time.Second
	// maxRoundingError is that of offsets in whole microseconds. Every request and reply takes longer.
	maxRoundingError = 4 * time.Microsecond
	// Cluster time drifts from the uptime by at most the elapsed time over driftDivisor, which is NTP's limit.
	driftDivisor = 2000
)

// Clock is a server's copy of cluster time. It is safe for concurrent use.
type Clock struct {
	wall clock.Clock
	// current is nil before the first reading.
	current atomic.Pointer[boundedEstimate]

	mutex    sync.Mutex
	readings map[uint32]slotReading
}

// estimate is cluster time as an offset from the local uptime, in microseconds.
type estimate struct {
	offset         int64
	isExpiryFrozen bool
	// checkpointTime is that of the last checkpoint while expiry is frozen, and else zero.
	checkpointTime int64
}

// boundedEstimate adds the tightest known bounds of the offset.
type boundedEstimate struct {
	estimate
	bounds offsetBounds
	// uptime is that of the last reading.
	uptime time.Duration
}

// addFreeze freezes expiry if reading does.
func (e *estimate) addFreeze(reading *pb.ClockReading) {
	e.isExpiryFrozen, e.checkpointTime = e.isExpiryFrozen || reading.IsExpiryFrozen, max(e.checkpointTime, reading.CheckpointMicroseconds)
}

func (e *estimate) getReading() *pb.ClockReading {
	return &pb.ClockReading{ClusterMicroseconds: addUptime(e.offset), IsExpiryFrozen: e.isExpiryFrozen, CheckpointMicroseconds: e.checkpointTime}
}

type slotReading struct {
	bounds     offsetBounds
	reading    *pb.ClockReading
	sendUptime time.Duration
}

// NewClock returns a clock that has no time until RecordReading supplies one.
func NewClock(wall clock.Clock) *Clock {
	return &Clock{wall: wall, readings: map[uint32]slotReading{}}
}

// RecordReading takes a coordinator's reply to a request that was sent at sendUptime.
func (c *Clock) RecordReading(slot uint32, reading *pb.ClockReading, sendUptime time.Duration) {
	if reading.GetClusterMicroseconds() == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readings[slot] = slotReading{measureOffset(reading.ClusterMicroseconds, sendUptime), reading, sendUptime}
	var measurements []offsetBounds
	var maxRoundTrip int64
	bounds, wallOffset := c.readings[slot].bounds, c.wall.GetMicroseconds()-clock.GetUptime().Microseconds()
	next := &boundedEstimate{estimate: estimate{offset: bounds.selectOffset(wallOffset)}, uptime: clock.GetUptime()}
	previous := c.current.Load()
	if previous != nil {
		next.offset = previous.offset
	}
	for _, recorded := range c.readings {
		if sendUptime-recorded.sendUptime < readingLifetime {
			measurements = append(measurements, recorded.bounds)
			maxRoundTrip = max(maxRoundTrip, recorded.bounds.upper-recorded.bounds.lower)
			next.addFreeze(recorded.reading)
		}
	}
	next.bounds = combineBounds(measurements, getMajority(len(measurements)))
	if previous != nil {
		drift := ((next.uptime - previous.uptime) / driftDivisor).Microseconds()
		next.bounds = next.bounds.narrowTo(offsetBounds{previous.bounds.lower - drift, previous.bounds.upper + drift})
	}
	next.offset = next.bounds.clampOffset(next.offset)
	// Coordinators that disagree are in a step. Its size is no error, for which writes would wait.
	if next.bounds.upper-next.bounds.lower > maxRoundTrip+agreementTolerance.Microseconds() {
		next.bounds = next.bounds.narrowTo(offsetBounds{next.offset - maxRoundTrip, next.offset + maxRoundTrip})
	}
	c.current.Store(next)
}

// GetErrorBounds returns by how much ReadTime may be behind and ahead of cluster time.
func (c *Clock) GetErrorBounds() (maxLag, maxLead time.Duration) {
	current := c.current.Load()
	if current == nil {
		return 0, 0
	}
	// ReadTime can change between the estimate and the wall clock at any call.
	offsets := offsetBounds{current.offset, current.offset}
	if wallError := c.GetWallClockError(); isWithin(wallError, 0, wallTolerance+time.Millisecond) {
		offsets = offsetBounds{current.offset + min(wallError, 0), current.offset + max(wallError, 0)}
	}
	lag, lead := max(current.bounds.upper-offsets.lower, 0), max(offsets.upper-current.bounds.lower, 0)
	if lag+lead <= maxRoundingError.Microseconds() {
		return 0, 0
	}
	return time.Duration(lag) * time.Microsecond, time.Duration(lead) * time.Microsecond
}

// ReadTime returns cluster time in Unix microseconds, and whether cells must not
// expire by it. Before the first reading, the time is zero and expiry is frozen.
func (c *Clock) ReadTime() (microseconds int64, isExpiryFrozen bool) {
	current := c.current.Load()
	if current == nil {
		return 0, true
	}
	wallTime, clusterTime := c.wall.GetMicroseconds(), addUptime(current.offset)
	if isWithin(wallTime, clusterTime, wallTolerance) {
		return wallTime, current.isExpiryFrozen
	}
	return clusterTime, current.isExpiryFrozen
}

// GetCheckpointTime returns pb.ClockReading.CheckpointMicroseconds.
func (c *Clock) GetCheckpointTime() int64 {
	if current := c.current.Load(); current != nil {
		return current.checkpointTime
	}
	return 0
}

// GetWallTime returns the server's wall clock in Unix microseconds.
func (c *Clock) GetWallTime() int64 { return c.wall.GetMicroseconds() }

// HasTime reports whether a reading has arrived.
func (c *Clock) HasTime() bool { return c.current.Load() != nil }

// GetWallClockError returns the wall clock less cluster time in microseconds, or
// zero before the first reading.
func (c *Clock) GetWallClockError() int64 {
	if current := c.current.Load(); current != nil {
		return c.wall.GetMicroseconds() - addUptime(current.offset)
	}
	return 0
}
