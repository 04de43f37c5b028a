package server

import (
	"errors"
	"time"
)

// AbortDuringLogTrim ends the incarnation while a trim of its log, whose tick has
// fired, is preempted until the regions are closed.
func (s *Server) AbortDuringLogTrim() {
	n := s.current.Load()
	n.tasks.Go(func() {
		time.Sleep(10 * time.Millisecond)
		n.trimLog()
	})
	n.abort(errors.New("aborted by the test"))
}
