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

// HasReserveRoom reports whether reserve could take a further reservation of byteCount now.
func (p *Pool) HasReserveRoom(reserve Reserve, byteCount int) bool {
	class := p.getReserve(reserve)
	class.mutex.Lock()
	defer class.mutex.Unlock()
	return class.hasRoom(0, byteCount)
}
