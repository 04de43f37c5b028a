package admission

// HasWaiters reports whether other reservations wait for the size class of r.
func (r *Reservation) HasWaiters() bool { return r.class != nil && r.class.hasWaiters() }

func (c *sizeClass) hasWaiters() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.next != nil || len(c.lowPriorityWaiters) > 0
}

// LowerPriority makes r get over MaxSmallBytes only while no reservation of normal priority waits for that size class.
func (r *Reservation) LowerPriority() { r.isPriorityLowered = true }

func (r *Reservation) hasLowPriority(byteCount int) bool {
	return r.isPriorityLowered && byteCount > MaxSmallBytes
}
