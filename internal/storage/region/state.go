package region

// state says what a region accepts besides reads. The region's mutex guards it.
//
//	opened ─► writable ⇄ paused ─► quiesced ─► writable
//
// Every state leads to stateEnded, which is final.
type state uint8

const (
	// stateOpened precedes Start. The region has no log, and changes nothing outside
	// this process.
	stateOpened state = iota
	stateWritable
	// statePaused refuses writes and compactions. It belongs to the goroutine with pauseLock.
	statePaused
	// stateQuiesced also refuses commits, and keeps pauseLock until Resume.
	stateQuiesced
	// stateEnded follows Close or the loss of ownership.
	stateEnded
)

// changeState reports whether the region was in state from. The caller holds the mutex.
func (r *Region) changeState(from, to state) bool {
	if r.state != from {
		return false
	}
	r.state = to
	return true
}

// checkOwned returns ErrClosed unless the region has started and not ended.
func (s state) checkOwned() error {
	if s == stateOpened || s == stateEnded {
		return ErrClosed
	}
	return nil
}

// checkCommittable returns nil if the region may commit a manifest.
func (s state) checkCommittable() error {
	if s == stateQuiesced {
		return ErrUnavailable
	}
	return s.checkOwned()
}

// checkWritable requires the mutex.
func (r *Region) checkWritable() error {
	if r.state == statePaused {
		return ErrUnavailable
	}
	return r.state.checkCommittable()
}
