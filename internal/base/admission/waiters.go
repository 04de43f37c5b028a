package admission

// HasWaiters reports whether other reservations wait for the size class of r.
func (r *Reservation) HasWaiters() bool {
	if r.class == nil {
		return false
	}
	r.class.mutex.Lock()
	defer r.class.mutex.Unlock()
	return r.class.next != nil
}
