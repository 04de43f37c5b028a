package filestore

import (
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
)

// localReadTimeout is how long a reader waits for a part of the local copy before it asks the other replicas.
const localReadTimeout = 5 * time.Second

var errLocalReadTimeout = fmt.Errorf("the local read is unfinished after %v", localReadTimeout)

// readCopyWithTimeout is readCopy that can fail with errLocalReadTimeout.
func (d *disk) readCopyWithTimeout(id fileID, buffer []byte, offset int64) error {
	return d.readInParts(id, buffer, offset, (*disk).readPartWithTimeout)
}

// readPartWithTimeout reads in another goroutine and into another buffer, because no read of a
// file can be canceled. An abandoned read keeps its slots, which bound the number of such threads.
func (d *disk) readPartWithTimeout(id fileID, buffer []byte, offset int64) error {
	timeout := time.NewTimer(localReadTimeout)
	defer timeout.Stop()
	isBulk := len(buffer) > maxPointReadBytes
	if isBulk && !acquireSlotBefore(d.bulkReadSlots, timeout) {
		return errLocalReadTimeout
	}
	releaseBulkSlot := func() {
		if isBulk {
			<-d.bulkReadSlots
		}
	}
	if !acquireSlotBefore(d.readSlots, timeout) {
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
		defer close(done)
		defer releaseSlots()
		err = d.readHandle(id, part, offset)
	}()
	select {
	case <-done:
		copy(buffer, part)
		bytesutil.ReleaseBuffer(part)
		return err
	case <-timeout.C:
		d.abandonedReadCount.Add(1)
		go func() {
			<-done
			d.abandonedReadCount.Add(-1)
		}()
		return errLocalReadTimeout
	}
}

func acquireSlotBefore(slots chan<- struct{}, timeout *time.Timer) bool {
	select {
	case slots <- struct{}{}:
		return true
	case <-timeout.C:
		return false
	}
}
