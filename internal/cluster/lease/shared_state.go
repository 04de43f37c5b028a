package lease

import "sync/atomic"

// SharedState is the memory that a serving process shares with its supervisor.
// It holds no pointers, and its zero value is ready for use.
type SharedState struct {
	// revokedIncarnation only increases, and so do the incarnations of a process.
	// No renewal writes it, so a revocation is permanent.
	revokedIncarnation atomic.Uint64

	incarnation, processID atomic.Uint64
	// Each side increments its count periodically, and watches the other's.
	lesseeTickCount, supervisorTickCount atomic.Uint64
}

func (s *SharedState) setLessee(incarnation, processID uint64) {
	s.processID.Store(processID)
	s.incarnation.Store(incarnation)
}

func (s *SharedState) isRevoked(incarnation uint64) bool {
	return incarnation <= s.revokedIncarnation.Load()
}

// revokeLease returns an incarnation whose lease check fails from now on: the
// current one, unless the process has just replaced it.
func (s *SharedState) revokeLease() (incarnation uint64) {
	for {
		revoked, current := s.revokedIncarnation.Load(), s.incarnation.Load()
		if s.revokedIncarnation.CompareAndSwap(revoked, max(revoked, current)) {
			return current
		}
	}
}

// stallCounter counts an observer's consecutive checks that found tickCount
// unchanged. A pause of the observer adds one check, however long it lasts.
type stallCounter struct {
	tickCount  *atomic.Uint64
	lastValue  uint64
	checkCount int
}

func (c *stallCounter) countStalledChecks() int {
	c.checkCount++
	if value := c.tickCount.Load(); value != c.lastValue {
		c.lastValue, c.checkCount = value, 0
	}
	return c.checkCount
}
