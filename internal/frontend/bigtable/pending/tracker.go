package pending

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

const (
	// retention is how long a running gateway keeps an unconfirmed record. Google's
	// Java and Python clients repeat a write for that long.
	retention = 10 * time.Minute

	tickInterval = 100 * time.Millisecond
	// pauseThreshold is the time without a tick after which the process may have been frozen.
	// New calls then wait for a tickInterval, in which gRPC reads the cancellations of old ones.
	pauseThreshold = 500 * time.Millisecond
	// A reply must be confirmed before the call's deadline, within these bounds. A caller that
	// closes its connection within the lower one confirms too, as a short-lived process does.
	minConfirmationTimeout, maxConfirmationTimeout = time.Second, 10 * time.Second
	// expiryTickCount is the number of ticks between two searches for expired records.
	expiryTickCount = 100
)

// Tracker holds the records of one gateway.
type Tracker struct {
	stopTicks context.CancelFunc
	ticking   sync.WaitGroup
	isClosed  atomic.Bool

	mutex sync.Mutex
	file  *recordFile
	// Each record of file belongs to one of these three.
	runningCalls map[Digest][]*Call
	repliedCalls []*Call
	unconfirmed  map[Digest][]unconfirmedRecord
	// tick counts the intervals in which the process ran. ticked is closed at the next one.
	tick     uint64
	tickTime time.Time
	ticked   chan struct{}
}

type unconfirmedRecord struct {
	*record
	expiryTick uint64
}

// Open returns a tracker with the records that other processes have left in directory.
func Open(directory string) (*Tracker, error) {
	file, inherited, err := openRecordFile(directory)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	t := &Tracker{
		stopTicks: cancel, file: file, runningCalls: map[Digest][]*Call{}, unconfirmed: map[Digest][]unconfirmedRecord{},
		tickTime: time.Now(), ticked: make(chan struct{}),
	}
	t.addUnconfirmed(inherited)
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
	t.advanceTick(time.Now())
	return t.file.closeFile()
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
	t.repliedCalls = slices.DeleteFunc(t.repliedCalls, t.resolveReply)
	if t.tick%expiryTickCount == 0 {
		t.expireRecords()
	}
	close(t.ticked)
	t.ticked = make(chan struct{})
}

// resolveReply returns false while the reply of c can still be confirmed.
func (t *Tracker) resolveReply(c *Call) bool {
	// gRPC writes a reply after its handler returns, so only a ping a whole tick later follows it.
	minPingTick := c.replyTick + 2
	ack, closeTime := c.connection.GetLastAck(), c.connection.GetCloseTime()
	switch {
	case ack != nil && ack.Payload >= minPingTick && ack.ReceiveTime.Before(c.dueTime),
		closeTime != nil && closeTime.Sub(c.replyTime) < minConfirmationTimeout:
		for _, confirmed := range c.records {
			t.file.freeRecord(confirmed)
		}
	case closeTime != nil || t.tickTime.After(c.dueTime):
		t.addUnconfirmed(c.records)
	default:
		if t.tick >= minPingTick {
			c.connection.SendPing(t.tick)
		}
		return false
	}
	return true
}

func (t *Tracker) addUnconfirmed(records []*record) {
	for _, added := range records {
		digest := added.getDigest()
		t.unconfirmed[digest] = append(t.unconfirmed[digest], unconfirmedRecord{added, t.tick + uint64(retention/tickInterval)})
	}
}

func (t *Tracker) expireRecords() {
	for digest, records := range t.unconfirmed {
		setList(t.unconfirmed, digest, slices.DeleteFunc(records, func(candidate unconfirmedRecord) bool {
			isExpired := candidate.expiryTick < t.tick
			if isExpired {
				t.file.freeRecord(candidate.record)
			}
			return isExpired
		}))
	}
}
