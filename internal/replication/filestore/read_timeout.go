package filestore

import (
	"fmt"
	"sync/atomic"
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
		return d.readPartWithTimeout(id, part, offset, shouldAbandon)
	})
}

// readPartWithTimeout reads in another goroutine and into another buffer, because no read of a
// file can be canceled. An abandoned read keeps its slots, which bound the number of such threads.
func (d *disk) readPartWithTimeout(id fileID, buffer []byte, offset int64, shouldAbandon func() bool) error {
	slots := []chan struct{}{d.readSlots}
	if len(buffer) > maxPointReadBytes {
		if d.readResidentPart(id, buffer, offset) { // Point reads have usually tried that.
			return nil
		}
		slots = []chan struct{}{d.bulkReadSlots, d.readSlots}
	}
	var err error
	var startTime atomic.Pointer[time.Time]
	var part []byte
	done, abandoned := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		for _, slot := range slots {
			select {
			case slot <- struct{}{}:
				defer func() { <-slot }()
			case <-abandoned:
				return
			}
		}
		startTime.Store(new(time.Now()))
		part = bytesutil.AcquireBuffer(len(buffer))[:len(buffer)]
		err = d.readHandle(id, part, offset)
	}()
	timeout := time.NewTimer(localReadTimeout)
	defer timeout.Stop()
	for ; ; timeout.Reset(localReadTimeout) {
		finishedCount := d.finishedReadCount.Load()
		select {
		case <-done:
			copy(buffer, part)
			bytesutil.ReleaseBuffer(part)
			return err
		case <-timeout.C:
		}
		// A queue that advances is no hung disk. Its reads would only add to the load of the other replicas.
		start := startTime.Load()
		isLate := start != nil && time.Since(*start) > localReadTimeout/2 || d.finishedReadCount.Load() == finishedCount || d.abandonedReadCount.Load() > 0
		if isLate && shouldAbandon() {
			close(abandoned)
			d.abandonedReadCount.Add(1)
			go func() {
				<-done
				d.abandonedReadCount.Add(-1)
			}()
			return errLocalReadTimeout
		}
	}
}
