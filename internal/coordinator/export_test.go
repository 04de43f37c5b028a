package coordinator

// ExpireRequests does on the leader what two idle hours would.
func (c *Coordinator) ExpireRequests() {
	admin := c.leader.Load().admin
	admin.expireRequests(admin.tracker.getRevision(), 0)
}
