package wal

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
)

const (
	// The limit on announcements that do not wait for announcementDelay.
	immediateAnnouncementsPerSecond = 20
	immediateAnnouncementBurst      = 100
	// announcementDelay is the time without a send after which the log counts as idle.
	announcementDelay = 5 * time.Millisecond
)

// announcer decides when the replicas receive the acknowledged position in a frame of
// its own. Every batch carries that position, so this concerns only the last batches
// before a pause. A recovery with fewer than three machines withholds the records
// above the highest position that it learns.
type announcer struct {
	announcedPosition uint64
	lastSendAt        time.Time
	limiter           *rate.Limiter
}

func newAnnouncer() announcer {
	return announcer{limiter: rate.NewLimiter(immediateAnnouncementsPerSecond, immediateAnnouncementBurst)}
}

// announcement is an acknowledged position for the replicas of segment, which may be nil.
type announcement struct {
	segment  *openSegment
	position uint64
}

func (w *Writer) needsAnnouncement() bool {
	return len(w.queue) == 0 && w.err == nil && w.open.active != nil && w.announcer.announcedPosition < w.closed.endPosition
}

// takeAnnouncement returns the announcement that is due, if any. The caller holds the mutex.
func (w *Writer) takeAnnouncement() announcement {
	if !w.needsAnnouncement() || time.Since(w.announcer.lastSendAt) < announcementDelay && !w.announcer.limiter.Allow() {
		return announcement{}
	}
	w.announcer.announcedPosition = w.closed.endPosition
	return announcement{w.open.active, w.closed.endPosition}
}

// sendAnnouncement ignores failures, which only make a recovery withhold more records.
func (w *Writer) sendAnnouncement(due announcement) {
	if due.segment == nil {
		return
	}
	frame := make([]byte, logstore.AppendHeaderBytes)
	for index := range due.segment.replicas {
		w.sendFrame(due.segment, index, logstore.AppendRequest{AcknowledgedPosition: due.position}, frame, func([]byte, error) {})
	}
}
