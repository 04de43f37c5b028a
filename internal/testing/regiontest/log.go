package regiontest

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// ErrLogCrashed is what a crashed Log reports to its callers.
var ErrLogCrashed = errors.New("log crashed")

// maxCopiedBytes is the largest payload that a region.Log must copy.
const maxCopiedBytes = 1 << 20

// Log is one incarnation's in-memory log. It syncs in the background, except
// while a test suspends that to decide what a crash drops. The zero value is
// ready for use.
type Log struct {
	// callbackMutex orders the callbacks of concurrent Sync and Crash calls.
	callbackMutex sync.Mutex

	mutex         sync.Mutex
	records       []logRecord
	firstPosition uint64
	syncedCount   int
	appendError   error

	isSuspended, isSyncScheduled bool
}

type logRecord struct {
	regionID, epoch, sequence uint64
	payload                   []byte
	onDurable                 func(error)
}

// Append implements region.Log.
func (l *Log) Append(regionID, epoch, sequence uint64, payload []byte, onDurable func(error)) (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.appendError != nil {
		return 0, l.appendError
	}
	if len(payload) <= maxCopiedBytes {
		payload = bytes.Clone(payload)
	}
	l.records = append(l.records, logRecord{regionID, epoch, sequence, payload, onDurable})
	if !l.isSuspended && !l.isSyncScheduled {
		l.isSyncScheduled = true
		go l.Sync()
	}
	return l.firstPosition + uint64(len(l.records)) - 1, nil
}

// Suspend keeps the records appended from now on unsynced until Resume.
func (l *Log) Suspend() {
	l.Sync()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isSuspended = true
}

// Resume undoes Suspend and syncs.
func (l *Log) Resume() {
	l.mutex.Lock()
	l.isSuspended = false
	l.mutex.Unlock()
	l.Sync()
}

// SetAppendError makes Append refuse with err, or accept again if err is nil.
func (l *Log) SetAppendError(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.appendError = err
}

// GetNextPosition returns the position of the next record.
func (l *Log) GetNextPosition() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.firstPosition + uint64(len(l.records))
}

// Sync makes every appended record durable and runs its callback, unless the
// log is suspended.
func (l *Log) Sync() {
	l.callbackMutex.Lock()
	defer l.callbackMutex.Unlock()
	l.mutex.Lock()
	var unsynced []logRecord
	l.isSyncScheduled = false
	if !l.isSuspended {
		unsynced, l.syncedCount = l.records[l.syncedCount:], len(l.records)
	}
	l.mutex.Unlock()
	for _, record := range unsynced {
		record.onDurable(nil)
	}
}

// Crash ends the log. The first survivorCount unsynced records survive and the
// rest are dropped; the callbacks of all of them receive ErrLogCrashed.
func (l *Log) Crash(survivorCount int) {
	l.callbackMutex.Lock()
	defer l.callbackMutex.Unlock()
	l.mutex.Lock()
	unsynced := l.records[l.syncedCount:]
	l.syncedCount += min(survivorCount, len(unsynced))
	l.records, l.appendError = l.records[:l.syncedCount], ErrLogCrashed
	l.mutex.Unlock()
	for _, record := range unsynced {
		record.onDurable(ErrLogCrashed)
	}
}

// Truncate drops the synced records below position.
func (l *Log) Truncate(position uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := min(int(max(position, l.firstPosition)-l.firstPosition), l.syncedCount)
	l.records = append([]logRecord(nil), l.records[count:]...)
	l.firstPosition += uint64(count)
	l.syncedCount -= count
}

// Logs is a region.LogReader over the logs of incarnations, by incarnation id.
type Logs map[uint64]*Log

// Replay implements region.LogReader.
func (l Logs) Replay(_ context.Context, source *pb.LogSource, regionID, afterSequence uint64, apply, _ func(uint64, []byte) error) error {
	log := l[source.Incarnation]
	log.mutex.Lock()
	records := log.records[:log.syncedCount]
	log.mutex.Unlock()
	for _, record := range records {
		if record.regionID == regionID && record.epoch == source.Epoch && record.sequence > afterSequence {
			if err := apply(record.sequence, record.payload); err != nil {
				return err
			}
		}
	}
	return nil
}

// HasLostRecords implements region.LogReader.
func (Logs) HasLostRecords(context.Context, *pb.LogSource) (bool, error) { return false, nil }

// HasUnconfirmedEnd implements region.LogReader.
func (Logs) HasUnconfirmedEnd(context.Context, *pb.LogSource) (bool, error) { return false, nil }
