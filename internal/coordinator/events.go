package coordinator

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/health"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// eventsKey holds a pb.EventLog.
	eventsKey     = "events"
	maxEventCount = 200
	// eventStoreInterval keeps the writing of events off the path of a failover.
	eventStoreInterval = time.Second
)

// eventLog holds the recent events of this leader and of earlier ones.
type eventLog struct {
	mutex  sync.Mutex
	events []*pb.Event
}

func (l *eventLog) listEvents() []*pb.Event {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.events)
}

// recordEvent logs a decision and keeps it for the status.
func (t *term) recordEvent(kind, serverName, format string, arguments ...any) {
	event := &pb.Event{UnixMicroseconds: t.estimateTime(), Kind: kind, Server: serverName, Message: fmt.Sprintf(format, arguments...)}
	t.config.Logger.Info(event.Message, "event", kind, "server", serverName)
	t.eventLog.mutex.Lock()
	defer t.eventLog.mutex.Unlock()
	t.eventLog.events = t.trimEvents(append(t.eventLog.events, event))
}

// trimEvents also keeps, for each server that is down, the event that says since when.
func (t *term) trimEvents(events []*pb.Event) []*pb.Event {
	isKept := map[*pb.Event]bool{}
	for _, event := range health.SelectRecentEvents(events, maxEventCount, (*pb.Event).GetKind) {
		isKept[event] = true
	}
	for _, server := range t.tracker.directory.ListServers() {
		isKept[findDownEvent(events, server)] = true
	}
	return slices.DeleteFunc(events, func(event *pb.Event) bool { return !isKept[event] })
}

// findDownEvent returns the event that ended the last incarnation of server, or nil if it is live.
func findDownEvent(events []*pb.Event, server *pb.Server) *pb.Event {
	for index := len(events) - 1; index >= 0 && !server.Live; index-- {
		if event := events[index]; event.Server == server.Name && (event.Kind == "fence" || event.Kind == "stop") {
			return event
		}
	}
	return nil
}

// persistEvents loads the events of earlier leaders, and then stores new ones
// until the term ends.
func (t *term) persistEvents() {
	var revision int64
	var storedEvents []*pb.Event
	for clock.Sleep(t.ctx, eventStoreInterval) {
		log := &pb.EventLog{Events: t.eventLog.listEvents()}
		if slices.Equal(log.Events, storedEvents) {
			continue
		}
		result, err := metastore.CommitTxn(t.ctx, t.config.Metastore, &metastore.Txn{
			Conditions: []*metastore.Condition{metastore.RequireRevision(eventsKey, revision)},
			Puts:       []*metastore.Entry{metastore.NewPut(eventsKey, log)},
			Reads:      []string{eventsKey},
			Background: true,
		})
		if err != nil {
			continue
		}
		revision, storedEvents = result.Entries[0].Revision, log.Events
		if !result.Committed {
			storedEvents = nil
			t.prependEvents(result.Entries[0])
		}
	}
}

// prependEvents adds the events in entry that this term lacks.
func (t *term) prependEvents(entry *metastore.Entry) {
	log := &pb.EventLog{}
	if err := metastore.DecodeValue(entry, log); err != nil {
		t.config.Logger.Warn("the events of earlier leaders are unreadable", "error", err)
	}
	t.eventLog.mutex.Lock()
	defer t.eventLog.mutex.Unlock()
	missing := slices.DeleteFunc(log.Events, func(stored *pb.Event) bool {
		return slices.ContainsFunc(t.eventLog.events, func(event *pb.Event) bool {
			return event.UnixMicroseconds == stored.UnixMicroseconds && proto.Equal(event, stored)
		})
	})
	t.eventLog.events = t.trimEvents(append(missing, t.eventLog.events...))
}
