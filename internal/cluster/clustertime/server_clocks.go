package clustertime

import (
	"sync"
	"time"
)

// minSupportCount keeps the server on a coordinator's machine from deciding for that machine's clock.
const minSupportCount = 2

// serverClocks holds the wall clocks that servers report while the keeper has no time.
type serverClocks struct {
	mutex sync.Mutex
	// offsets are from the local uptime, by process id.
	offsets         map[uint64]int64
	firstReportTime time.Time
}

// RecordServerClock takes the wall clock of a server's heartbeat, or zero if it has none. It does not block.
func (k *Keeper) RecordServerClock(processID uint64, wallMicroseconds int64) {
	if k.current.Load() != nil {
		return
	}
	s := &k.serverClocks
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.offsets == nil {
		s.offsets, s.firstReportTime = map[uint64]int64{}, time.Now()
	}
	if wallMicroseconds != 0 {
		s.offsets[processID] = wallMicroseconds - addUptime(0)
	}
}

// isSupported reports whether a majority of the reported clocks agrees with offset. It is
// false until tieBreakTimeout after the first report.
func (s *serverClocks) isSupported(offset int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	supportCount := 0
	for _, reported := range s.offsets {
		if isWithin(reported, offset, agreementTolerance) {
			supportCount++
		}
	}
	return supportCount >= max(getMajority(len(s.offsets)), minSupportCount) && time.Since(s.firstReportTime) >= tieBreakTimeout
}
