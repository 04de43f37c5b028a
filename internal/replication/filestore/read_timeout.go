package filestore

import (
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
)

// localReadTimeout is how long a reader waits for a part of the local copy before it asks the other replicas.
const localReadTimeout = 5 * time.Second

var errLocalReadTimeout = fmt.Errorf("the local read is unfinished after %v", localReadTimeout)

// readCopyWithTimeout is readCopy that calls shouldAbandon after each localReadTimeout of a part.
// If that returns true, it fails with errLocalReadTimeout.
func (d *disk) readCopyWithTimeout(id fileID, buffer []byte, offset int64, shouldAbandon func() bool) error {
	return d.readInParts(id, buffer, offset, func(d *disk, id fileID, part []byte, offset int64) error {
		timeout := readTimer{time.NewTimer(localReadTimeout), shouldAbandon}
		defer timeout.Stop()
		return d.readPartWithTimeout(id, part, offset, timeout)
	})
}

// readPartWithTimeout reads in another goroutine and into another buffer, because no read of a
// file can be canceled. An abandoned read keeps its slots, which bound the number of such threads.
func (d *disk) readPartWithTimeout(id fileID, buffer []byte, offset int64, timeout readTimer) error {
	isBulk := len(buffer) > maxPointReadBytes
	if isBulk && !timeout.sendSignal(d.bulkReadSlots) {
		return errLocalReadTimeout
	}
	releaseBulkSlot := func() {
		if isBulk {
			<-d.bulkReadSlots
		}
	}
	if !timeout.sendSignal(d.readSlots) {
		releaseBulkSlot()
		return errLocalReadTimeout
	}
	releaseSlots := func() {
		<-d.readSlots
		releaseBulkSlot()
	}
	if isBulk && d.readResidentPart(id, buffer, offset) { // Point reads have usually tried that.
		releaseSlots()
		return nil
	}
	var err error
	part, done := bytesutil.AcquireBuffer(len(buffer))[:len(buffer)], make(chan struct{})
	go func() {
		err = d.readHandle(id, part, offset)
		releaseSlots()
		<-done
	}()
	if timeout.sendSignal(done) {
		copy(buffer, part)
		bytesutil.ReleaseBuffer(part)
		return err
	}
	d.abandonedReadCount.Add(1)
	go func() {
		done <- struct{}{}
		d.abandonedReadCount.Add(-1)
	}()
	return errLocalReadTimeout
}

// readTimer bounds the waits of one part.
type readTimer struct {
	*time.Timer
	shouldAbandon func() bool
}

// sendSignal reports whether it has sent to channel before the read was abandoned.
func (t readTimer) sendSignal(channel chan<- struct{}) bool {
	for {
		select {
		case channel <- struct{}{}:
			return true
		case <-t.C:
			if t.shouldAbandon() {
				return false
			}
			t.Reset(localReadTimeout)
		}
	}
}
