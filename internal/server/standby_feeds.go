package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

const (
	// feedInterval bounds the age of the records that a takeover reads from the log.
	feedInterval = 250 * time.Millisecond
	// feedKeepalive is the interval of updates while the log and the manifests stand still.
	feedKeepalive = region.StandbyLifetime / 4
	feedTimeout   = 2 * time.Second
	// maxOpenedFileCount bounds the files of the new standbys in one call, which must open within feedTimeout.
	maxOpenedFileCount = 8192
	// feedFlushDelay keeps the flush for a new feed away from the requests that have
	// waited for a takeover.
	feedFlushDelay = 400 * time.Millisecond
	// restartFlushDelay defers it while a replica is down or the region is to return to its
	// preferred owner. After a restart the file would be copied, and the standby replaced.
	restartFlushDelay = 5 * time.Second
	// returnTimeout is how long a fenced successor keeps its feeds. One that had only stalled
	// still has the standbys, and replacing them would cost a flush each.
	returnTimeout = 2 * time.Second
	// feedRestartDelay bounds the flushes that a failing feed causes.
	feedRestartDelay = 5 * time.Second
)

// standbyFeeder keeps a standby of each region of an incarnation on the region's
// successor, with one call per successor and interval.
type standbyFeeder struct {
	owner        *incarnation
	flushSignals chan struct{}

	// mutex guards links and the standbyFeed of each region.
	mutex sync.Mutex
	links map[uint64]successorLink
}

// successorLink is the state of the calls to one server.
type successorLink struct {
	isCalling bool
	// These describe the last call, if it succeeded.
	callTime    time.Time
	logPosition uint64
}

// standbyFeed is a region's feed. Its zero value means that the region has no successor.
type standbyFeed struct {
	*region.Feed
	successorID uint64
	startTime   time.Time
	// liveTime is when the successor was last found live.
	liveTime time.Time
	// deferralTime is zero, or when a replica went down or the region was displaced.
	deferralTime time.Time
}

func (f standbyFeed) isFlushDue() bool {
	return f.Feed != nil && f.GetState() == region.FeedNeedsFlush &&
		time.Since(f.startTime) >= feedFlushDelay && time.Since(f.deferralTime) >= restartFlushDelay
}

func newStandbyFeeder(owner *incarnation) *standbyFeeder {
	return &standbyFeeder{owner: owner, flushSignals: make(chan struct{}, 1), links: map[uint64]successorLink{}}
}

// selectSuccessor returns the id of the server that is to take owned over, or zero.
func (s *Server) selectSuccessor(owned *ownedRegion) uint64 {
	snapshot := s.catalog.GetSnapshot() // The leader does not know the directory's relayed peers.
	candidates := make([]*pb.Server, 0, placement.ReplicaCount)
	for _, serverID := range owned.GetManifest().ReplicaServerIds {
		if server := snapshot.GetServer(serverID); server.GetLive() && server.State == pb.Server_STATE_ACTIVE && !server.IsDemoted() && serverID != s.serverID {
			candidates = append(candidates, server)
		}
	}
	return placement.SelectSuccessor(owned.route.RegionId, snapshot.GetServer(s.serverID), candidates)
}

// reconcileFeed starts a new feed if the successor has changed or the feed has stopped.
// A feed that starts before the region's first write needs no flush.
func (f *standbyFeeder) reconcileFeed(owned *ownedRegion) standbyFeed {
	s := f.owner.server
	snapshot, successorID := s.catalog.GetSnapshot(), s.selectSuccessor(owned)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isDown := func(serverID uint64) bool { return !snapshot.GetServer(serverID).GetLive() }
	if !isDown(owned.feed.successorID) {
		owned.feed.liveTime = time.Now()
	}
	switch feed := owned.feed; {
	case isDown(feed.successorID) && time.Since(feed.liveTime) < returnTimeout: // The feed is kept.
	case successorID == 0:
		if feed.Feed != nil {
			feed.Stop()
		}
		owned.feed = standbyFeed{}
	case owned.isInTransition.Load():
		// A new feed would replace the standby that the target of a move has warmed.
	case successorID != feed.successorID || feed.GetState() == region.FeedStopped && time.Since(feed.startTime) > feedRestartDelay:
		owned.feed = standbyFeed{Feed: owned.StartFeed(owned.route), successorID: successorID, startTime: time.Now()}
	}
	if serverIDs := owned.GetManifest().ReplicaServerIds; !slices.ContainsFunc(serverIDs, isDown) && placement.GetPreferredOwner(serverIDs) == s.serverID {
		owned.feed.deferralTime = time.Time{}
	} else if owned.feed.deferralTime.IsZero() {
		owned.feed.deferralTime = time.Now()
	}
	return owned.feed
}

func (f *standbyFeeder) runUpdates() {
	n := f.owner
	for clock.WaitForSignal(n.ctx, n.server.engine.WatchFeeds(), feedInterval) {
		feedsBySuccessor := map[uint64][]*region.Feed{}
		for _, owned := range n.index.Load().sorted {
			if feed := f.reconcileFeed(owned); feed.Feed != nil {
				feedsBySuccessor[feed.successorID] = append(feedsBySuccessor[feed.successorID], feed.Feed)
				if feed.isFlushDue() {
					syncutil.SendSignal(f.flushSignals)
				}
			}
		}
		for _, successorID := range slices.Sorted(maps.Keys(feedsBySuccessor)) {
			n.tasks.Go(func() { f.updateSuccessor(n.ctx, successorID, feedsBySuccessor[successorID]) })
		}
	}
}

// updateSuccessor does nothing while the previous call to the successor is in progress.
func (f *standbyFeeder) updateSuccessor(ctx context.Context, successorID uint64, feeds []*region.Feed) {
	f.mutex.Lock()
	previous := f.links[successorID]
	f.links[successorID] = successorLink{isCalling: true}
	f.mutex.Unlock()
	if previous.isCalling {
		return
	}
	next := f.sendUpdates(ctx, successorID, feeds, previous)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.links[successorID] = next
}

// sendUpdates returns the next state of the link.
func (f *standbyFeeder) sendUpdates(ctx context.Context, successorID uint64, feeds []*region.Feed, previous successorLink) successorLink {
	s := f.owner.server
	next := successorLink{callTime: time.Now(), logPosition: f.owner.log.GetDurablePosition()}
	isDue := next.logPosition != previous.logPosition || time.Since(previous.callTime) >= feedKeepalive
	request := &pb.UpdateStandbysRequest{}
	var updatedFeeds []*region.Feed
	var limit openingLimit
	for _, feed := range feeds {
		if update := feed.BuildUpdate(next.logPosition); update != nil && limit.admitUpdate(update) {
			request.Updates, updatedFeeds = append(request.Updates, update), append(updatedFeeds, feed)
			isDue = isDue || update.Manifest != nil || len(update.HotKeys) > 0
		}
	}
	successor := s.directory.GetServer(successorID)
	if !isDue || len(updatedFeeds) == 0 || successor == nil {
		return previous
	}
	ctx, cancel := context.WithTimeout(ctx, feedTimeout)
	defer cancel()
	response, err := noderpc.UpdateStandbys.Call(ctx, s.feedPool.GetClient(successor.PeerAddress), request)
	if err != nil {
		return successorLink{}
	}
	for index, update := range request.Updates {
		if slices.Contains(response.RejectedRegionIds, update.RegionId) {
			updatedFeeds[index].Stop()
		} else {
			updatedFeeds[index].AcknowledgeUpdate(update)
		}
	}
	return next
}

// openingLimit applies maxOpenedFileCount to one call.
type openingLimit struct{ fileCount int }

// admitUpdate reports whether the call can take update. A refused one is built again for the next call.
func (l *openingLimit) admitUpdate(update *pb.StandbyUpdate) bool {
	if update.Route == nil {
		return true
	}
	isAdmitted := l.fileCount < maxOpenedFileCount
	l.fileCount += len(update.Manifest.GetFiles())
	return isAdmitted
}

// runFlushes flushes the regions whose feed needs it, one at a time.
func (f *standbyFeeder) runFlushes() {
	for n := f.owner; ; {
		select {
		case <-n.ctx.Done():
			return
		case <-f.flushSignals:
		}
		// A pass can take seconds, so each region is assessed just before its flush.
		for _, owned := range n.index.Load().sorted {
			if feed := f.reconcileFeed(owned); feed.isFlushDue() && n.log.GetHealth().IsWritable {
				if owned.Flush(n.ctx) != nil && !clock.Sleep(n.ctx, feedInterval) || n.server.background.AcquireStep(n.ctx) != nil {
					return
				}
			}
		}
	}
}

// countFollowedRegions returns the number of open regions that have a standby.
func (f *standbyFeeder) countFollowedRegions() (followedCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, owned := range f.owner.index.Load().sorted {
		if owned.feed.Feed != nil && owned.feed.GetState() == region.FeedFollowed {
			followedCount++
		}
	}
	return followedCount
}
