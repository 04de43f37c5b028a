package server

// CountWaitingPages returns the requests that wait for a limiter, apart by rpc.Terms.HasBegun.
func (s *Server) CountWaitingPages() (newCount, begunCount int64) {
	return s.queue.waitingCount.Load(), s.queue.waitingBegunCount.Load()
}
