package rpc

import "time"

// freeSizeClasses moves slow replies to their reserve or to the disk, or refuses them. The bytes of batch before offset stay.
func (w *frameWriter) freeSizeClasses(batch *buffer, offset int, state *backlog) error {
	if w.moveSlowReplies(batch, time.Since(state.startTime)) || w.spillSpace == nil {
		return nil
	}
	return w.spillOrRefuseReplies(batch, offset, state)
}

// startFreeingSizeClasses repeats freeSizeClasses during a Write of batch that ends at endOffset, because a slow
// peer blocks one Write for seconds. The caller must not use batch or state until stopFreeing has returned.
func (w *frameWriter) startFreeingSizeClasses(batch *buffer, endOffset int, state *backlog) (stopFreeing func() error) {
	var err error
	stopped := make(chan struct{})
	timer := time.AfterFunc(contendedBacklogDuration, func() {
		for {
			if err = w.freeSizeClasses(batch, endOffset, state); err != nil {
				w.onError(err) // That ends the Write.
				<-stopped
				return
			}
			select {
			case <-stopped:
				return
			case <-time.After(contendedBacklogDuration):
			}
		}
	})
	return func() error {
		if !timer.Stop() {
			stopped <- struct{}{}
		}
		return err
	}
}
