package coordinator

// ExpireRequests does on the leader what two idle hours would.
func (c *Coordinator) ExpireRequests() {
	admin := c.leader.Load().admin
	admin.expireRequests(admin.tracker.getRevision(), 0)
}

// HasLeader reports whether a leader runs on this coordinator.
func (c *Coordinator) HasLeader() bool { return c.leader.Load() != nil }
