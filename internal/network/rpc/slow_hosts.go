package rpc

import (
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// slowHostSet has the hosts whose slow reply was refused in the last slowConnectionDuration. Such a client retries
// on a new connection, where each attempt again occupies the size class for slowBacklogDuration. It is safe for concurrent use.
type slowHostSet struct {
	mutex sync.Mutex // orders the replacements of refusalTimes
	// refusalTimes is nil, or a map that no longer changes.
	refusalTimes atomic.Pointer[map[string]time.Time]
}

func (s *slowHostSet) addPeer(conn net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	refusalTimes := map[string]time.Time{}
	if previous := s.refusalTimes.Load(); previous != nil {
		maps.Copy(refusalTimes, *previous)
	}
	maps.DeleteFunc(refusalTimes, func(_ string, refusalTime time.Time) bool { return time.Since(refusalTime) > slowConnectionDuration })
	refusalTimes[getRemoteHost(conn)] = time.Now()
	s.refusalTimes.Store(&refusalTimes)
}

func (s *slowHostSet) containsPeer(conn net.Conn) bool {
	refusalTimes := s.refusalTimes.Load()
	return refusalTimes != nil && time.Since((*refusalTimes)[getRemoteHost(conn)]) <= slowConnectionDuration
}
