package region

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// A feed stops when its record takes all feeds of an engine above feedPercent of
	// the memory or above maxFeedBytes. So all updates together fit one call.
	maxFeedBytes = 32 << 20
	// feedBatchBytes is the growth of the feeds after which WatchFeeds signals.
	feedBatchBytes = 512 << 10
	// maxRetainedFeedBytes is the largest buffer that a feed keeps, uncharged, for its next records, unless
	// it had filled 1/retainedFeedDivisor of it.
	maxRetainedFeedBytes, retainedFeedDivisor = 8 << 10, 4
)

// Feed is the owner's side of a standby. It retains a region's new records until the
// standby acknowledges them. No write waits for it: a feed that falls behind stops.
// The records before its start reach the standby through a flush.
//
// The region's mutex guards a feed. One update may be unacknowledged at a time.
type Feed struct {
	region        *Region
	route         *pb.Route
	id            uint64
	startSequence uint64
	updateCount   uint64
	// records is encoded as in pb.StandbyUpdate, and has one entry of marks per record.
	records []byte
	marks   []feedMark
	// acknowledgedManifest is nil until the standby exists.
	acknowledgedManifest *pb.Manifest
	acknowledgedNumber   uint64
}

type feedMark struct {
	position  uint64
	sizeBytes int
}

// WatchFeeds returns a channel that signals when the feeds hold enough for an update.
func (e *Engine) WatchFeeds() <-chan struct{} { return e.feedSignals }

// StartFeed replaces the feed of a started region, whose route is given.
func (r *Region) StartFeed(route *pb.Route) *Feed {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stopFeed()
	r.feed = &Feed{region: r, route: route, id: rand.Uint64() | 1, startSequence: r.sequence}
	return r.feed
}

// Stop frees the feed's records, and retains no more.
func (f *Feed) Stop() {
	f.region.mutex.Lock()
	defer f.region.mutex.Unlock()
	if f.region.feed == f {
		f.region.stopFeed()
	}
}

func (r *Region) stopFeed() {
	if r.feed != nil {
		r.engine.memory.feeds.Add(-int64(len(r.feed.records)))
		r.feed.records, r.feed.marks, r.feed = nil, nil, nil
	}
}

// addRecord runs under the same hold of the mutex as the append to the log.
func (f *Feed) addRecord(position, sequence uint64, payload []byte) {
	e, previousBytes := f.region.engine, len(f.records)
	if e.memory.feeds.Load()+int64(len(payload)) > min(e.memory.getShareBytes(feedPercent), maxFeedBytes) {
		f.region.stopFeed()
		return
	}
	f.records = row.AppendBytes(binary.AppendUvarint(f.records, sequence), payload)
	sizeBytes := len(f.records) - previousBytes
	f.marks = append(f.marks, feedMark{position, sizeBytes})
	if e.memory.feeds.Add(int64(sizeBytes))%feedBatchBytes < int64(sizeBytes) {
		syncutil.SendSignal(e.feedSignals)
	}
}

// measureRecords returns the count and the size of the records below position.
func (f *Feed) measureRecords(position uint64) (recordCount, sizeBytes int) {
	recordCount = sort.Search(len(f.marks), func(index int) bool { return f.marks[index].position >= position })
	for _, mark := range f.marks[:recordCount] {
		sizeBytes += mark.sizeBytes
	}
	return recordCount, sizeBytes
}

func (f *Feed) discardRecords(position uint64) {
	recordCount, sizeBytes := f.measureRecords(position)
	isOversized := cap(f.records) > max(maxRetainedFeedBytes, retainedFeedDivisor*len(f.records))
	f.records, f.marks = slices.Delete(f.records, 0, sizeBytes), slices.Delete(f.marks, 0, recordCount)
	f.region.engine.memory.feeds.Add(-int64(sizeBytes))
	if isOversized {
		f.records, f.marks = slices.Clone(f.records), slices.Clone(f.marks)
	}
}

// FeedState is the progress of a feed. The states follow each other in this order.
type FeedState uint8

// The states of a feed.
const (
	// FeedNeedsFlush lasts until the files hold all the records that the feed lacks.
	FeedNeedsFlush FeedState = iota
	// FeedReady lasts until the first acknowledgment.
	FeedReady
	FeedFollowed
	FeedStopped
)

// GetState returns the current state.
func (f *Feed) GetState() FeedState {
	f.region.mutex.Lock()
	defer f.region.mutex.Unlock()
	return f.getStateLocked()
}

func (f *Feed) getStateLocked() FeedState {
	switch r := f.region; {
	case r.feed != f || r.state.checkOwned() != nil:
		return FeedStopped
	case r.manifest.FlushedSequence < f.startSequence || len(r.manifest.Logs) > 1:
		return FeedNeedsFlush
	case f.acknowledgedManifest == nil:
		return FeedReady
	default:
		return FeedFollowed
	}
}

// BuildUpdate returns all that the standby has not acknowledged, or nil unless the feed
// is ready or followed. Every record of the log below durablePosition has three copies.
//
// The manifest, the frozen buffer and the records are read at one instant. So a standby
// never gets a record before the schema, the clock and the flush boundary that precede it.
func (f *Feed) BuildUpdate(durablePosition uint64) *pb.StandbyUpdate {
	r := f.region
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := f.getStateLocked()
	if state != FeedReady && state != FeedFollowed {
		return nil
	}
	f.updateCount++
	_, sizeBytes := f.measureRecords(durablePosition)
	update := &pb.StandbyUpdate{
		RegionId: r.id, FeedId: f.id, Number: f.updateCount, Records: f.records[:sizeBytes], LogPosition: durablePosition,
		HotKeys: r.keySample.takeNewKeys(), AcknowledgedNumber: f.acknowledgedNumber,
	}
	if state == FeedReady {
		update.Route = f.route
	}
	if r.manifest != f.acknowledgedManifest {
		update.Manifest = r.manifest
	}
	if frozen := r.sources.Load().frozen; frozen != nil {
		update.FrozenSequence = frozen.lastSequence
	}
	return update
}

// AcknowledgeUpdate records that the standby has applied the last update, and overwrites its Records.
func (f *Feed) AcknowledgeUpdate(update *pb.StandbyUpdate) {
	f.region.mutex.Lock()
	defer f.region.mutex.Unlock()
	f.discardRecords(update.LogPosition)
	f.acknowledgedNumber = update.Number
	if update.Manifest != nil {
		f.acknowledgedManifest = update.Manifest
	}
}
