package pending

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pingconn"
)

const (
	// retention is how long a running gateway keeps every unconfirmed record. Google's
	// Python client repeats a write for that long.
	retention = 10 * time.Minute
	// minKeptRecordCount of them outlast it, because a program can set a longer timeout.
	minKeptRecordCount = 1 << 17

	tickInterval = 100 * time.Millisecond
	// pauseThreshold is the time without a tick after which the process may have been frozen.
	// New calls then wait for a tickInterval, in which gRPC reads the cancellations of old ones.
	pauseThreshold = 500 * time.Millisecond
	// A reply must be confirmed within confirmationTimeout, and before the call's deadline. The
	// caller's deadline is taken to be earlier by a tenth of the timeout, up to maxDeadlineError.
	confirmationTimeout, maxDeadlineError = 10 * time.Second, 250 * time.Millisecond
	// A request id that is issued over maxCallerSilence after the caller was last known to be waiting needs a ping.
	maxCallerSilence = 5 * time.Second
	// probeTimeout is how long a write waits for the connection of an equal one to answer a ping.
	probeTimeout = 2 * time.Second
	// expiryTickCount is the number of ticks between two searches for expired records.
	expiryTickCount = 100
)

// Tracker holds the records of one gateway.
type Tracker struct {
	stopTicks context.CancelFunc
	ticking   sync.WaitGroup
	isClosed  atomic.Bool

	mutex        sync.Mutex
	file         *recordFile
	predecessors predecessors
	arrivals     arrivalTable
	// Each record of file belongs to one of these three. calls have not been resolved.
	calls       map[Digest][]*Call
	unconfirmed map[Digest][]unconfirmedRecord
	unread      map[*pingconn.Conn]map[Digest]*mappedRecord
	// callCount counts the calls that have begun.
	callCount uint64
	// repliedCalls are those of calls that have finished.
	repliedCalls map[*Call]bool
	// tick counts the intervals in which the process ran. ticked is closed at the next one.
	tick     uint64
	tickTime time.Time
	ticked   chan struct{}
}

type unconfirmedRecord struct {
	*mappedRecord
	expiryTick uint64
}

// Open returns a tracker with the records that other processes have left in directory.
func Open(directory string) (*Tracker, error) {
	file, err := createRecordFile(directory)
	if err != nil {
		return nil, err
	}
	t := &Tracker{
		file: file, calls: map[Digest][]*Call{}, unconfirmed: map[Digest][]unconfirmedRecord{}, unread: map[*pingconn.Conn]map[Digest]*mappedRecord{},
		repliedCalls: map[*Call]bool{}, tickTime: time.Now(), ticked: make(chan struct{}),
	}
	t.arrivals.startTime = t.tickTime
	err = t.predecessors.openFiles(directory, file.path)
	if err := errors.Join(err, t.importEndedFiles()); err != nil {
		return nil, errors.Join(err, t.predecessors.closeFiles(), file.closeFile())
	}
	ctx, cancel := context.WithCancel(context.Background())
	t.stopTicks = cancel
	t.ticking.Go(func() {
		for previous := time.Now(); clock.Sleep(ctx, tickInterval); {
			now := time.Now()
			if now.Sub(previous) <= pauseThreshold {
				t.advanceTick(now)
			}
			previous = now
		}
	})
	return t, nil
}

// Close must follow the end of all calls and connections.
func (t *Tracker) Close() error {
	if t.isClosed.Swap(true) {
		return nil
	}
	t.stopTicks()
	t.ticking.Wait()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for c := range t.repliedCalls {
		t.resolveCall(c, false)
	}
	t.releaseClosedConnections()
	return errors.Join(t.predecessors.closeFiles(), t.file.closeFile())
}

// CountRecords returns the number of writes whose reply is not confirmed yet.
func (t *Tracker) CountRecords() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.file.countRecords()
}

func (t *Tracker) advanceTick(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.tick, t.tickTime = t.tick+1, now
	for c := range t.repliedCalls {
		if c.isAbandoned() {
			t.resolveCall(c, false)
		}
	}
	t.releaseClosedConnections()
	_ = t.importEndedFiles() // The next call that needs them reports the error.
	if t.tick%expiryTickCount == 0 {
		t.expireRecords()
		t.expireUnread()
	}
	close(t.ticked)
	t.ticked = make(chan struct{})
}

func (t *Tracker) addUnconfirmed(records []*mappedRecord) {
	for _, added := range records {
		digest := added.getDigest()
		t.unconfirmed[digest] = append(t.unconfirmed[digest], unconfirmedRecord{added, t.tick + uint64(retention/tickInterval)})
	}
}

func (t *Tracker) expireRecords() {
	excessCount := -minKeptRecordCount
	for _, records := range t.unconfirmed {
		excessCount += len(records)
	}
	for digest, records := range t.unconfirmed {
		if excessCount <= 0 {
			return
		}
		setList(t.unconfirmed, digest, slices.DeleteFunc(records, func(candidate unconfirmedRecord) bool {
			isExpired := candidate.expiryTick < t.tick && excessCount > 0
			if isExpired {
				excessCount--
				t.file.freeRecord(candidate.mappedRecord)
			}
			return isExpired
		}))
	}
}
