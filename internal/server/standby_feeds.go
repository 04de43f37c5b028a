package server

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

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
	// An urgent flush waits for urgentFlushDelay instead, and urgentFlushCount of them run at once.
	// See journal/overlapping-failures.md.
	urgentFlushDelay, urgentFlushCount = 100 * time.Millisecond, 2
	// restartFlushDelay defers the others while a replica is down or the region is to return to its
	// preferred owner. After a restart the file would be copied, and the standby replaced.
	restartFlushDelay = 5 * time.Second
	// replacementDelay is how long a usable standby stays after another server has become the successor.
	// That one has just returned, and is busy with its own regions, or may fail again.
	replacementDelay = 10 * time.Second
	// returnTimeout is how long a fenced successor keeps its feeds. One that had only stalled
	// still has the standbys, and replacing them would cost a flush each.
	returnTimeout = 2 * time.Second
	// feedRestartDelay bounds the flushes that a failing feed causes.
	feedRestartDelay = 5 * time.Second
)

// standbyFeeder keeps a standby of each region of an incarnation on the region's
// successor, with one call per successor and interval.
type standbyFeeder struct {
	owner                       *incarnation
	flushSignals, updateSignals chan struct{}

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
	// standbyServerID is the last server whose standby has followed the region, through any of its feeds.
	standbyServerID uint64
	// supersededTime is zero, or since when nextSuccessorID is the successor although the standby is usable.
	supersededTime  time.Time
	nextSuccessorID uint64
}

func (f standbyFeed) isFollowed() bool { return f.Feed != nil && f.GetState() == region.FeedFollowed }

func (f standbyFeed) isReplacementDue() bool {
	return !f.supersededTime.IsZero() && time.Since(f.supersededTime) >= replacementDelay
}

func (f standbyFeed) needsFlush() bool { return f.Feed != nil && f.GetState() == region.FeedNeedsFlush }

// isFlushUrgent reports whether the region has no standby while a further failure is likely.
func (f standbyFeed) isFlushUrgent(servers []*pb.Server) bool {
	return f.needsFlush() && !mayBeRestarting(servers)
}

func (f standbyFeed) isFlushDue(servers []*pb.Server) bool {
	return f.isReplacementDue() || f.isFlushUrgent(servers) ||
		f.needsFlush() && time.Since(f.startTime) >= feedFlushDelay && time.Since(f.deferralTime) >= restartFlushDelay
}

func newStandbyFeeder(owner *incarnation) *standbyFeeder {
	return &standbyFeeder{owner: owner, flushSignals: make(chan struct{}, 1), updateSignals: make(chan struct{}, 1), links: map[uint64]successorLink{}}
}

// isExcludedAsSuccessor accepts a nil server.
func (s *Server) isExcludedAsSuccessor(server *pb.Server) bool {
	return !server.GetLive() || server.State != pb.Server_STATE_ACTIVE || server.IsDemoted() || server.IsProvisional() || server.Id == s.serverID
}

// listSuccessorCandidates returns the servers that may receive owned: the healthy ones of its
// replica set, or else all healthy ones, if they could read its files from another holder.
func (s *Server) listSuccessorCandidates(owned *ownedRegion) []*pb.Server {
	snapshot := s.catalog.GetSnapshot() // The leader does not know the directory's relayed peers.
	holders, hasLiveHolder := make([]*pb.Server, 0, placement.ReplicaCount), false
	for _, serverID := range owned.GetManifest().ReplicaServerIds {
		if server := snapshot.GetServer(serverID); !s.isExcludedAsSuccessor(server) {
			holders = append(holders, server)
		} else if server.GetLive() && serverID != s.serverID {
			hasLiveHolder = true
		}
	}
	if len(holders) == 0 && hasLiveHolder {
		return slices.DeleteFunc(snapshot.ListServers(), s.isExcludedAsSuccessor)
	}
	return holders
}

func containsServer(servers []*pb.Server, serverID uint64) bool {
	return slices.ContainsFunc(servers, func(server *pb.Server) bool { return server.Id == serverID })
}

// selectSuccessor returns the id of one of candidates, if possible one with most of the files of owned, or zero.
func (s *Server) selectSuccessor(owned *ownedRegion, candidates []*pb.Server) uint64 {
	manifest := owned.GetManifest()
	lacksFiles := func(server *pb.Server) bool { return !placement.HoldsMostBytes(manifest, server.Id) }
	if holders := slices.DeleteFunc(slices.Clone(candidates), lacksFiles); len(holders) > 0 {
		candidates = holders
	}
	return placement.SelectSuccessor(owned.route.RegionId, s.catalog.GetSnapshot().GetServer(s.serverID), candidates)
}

// mayBeRestarting reports whether no server is slow and at most one is down. Otherwise a further failure is likely.
func mayBeRestarting(servers []*pb.Server) bool {
	downCount := 0
	for _, server := range servers {
		if server.IsDemoted() {
			return false
		} else if !server.Live {
			downCount++
		}
	}
	return downCount <= 1
}

// reconcileFeed starts a new feed if the region has no usable standby and no feed to its successor.
// A feed that starts before the region's first write needs no flush.
func (f *standbyFeeder) reconcileFeed(owned *ownedRegion) standbyFeed {
	s := f.owner.server
	snapshot, candidates := s.catalog.GetSnapshot(), s.listSuccessorCandidates(owned)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	feed, supersededTime := &owned.feed, owned.feed.supersededTime
	isDown := func(serverID uint64) bool { return !snapshot.GetServer(serverID).GetLive() }
	if !isDown(feed.successorID) {
		feed.liveTime = time.Now()
	}
	isUsable := feed.isFollowed() && containsServer(candidates, feed.successorID)
	if isUsable {
		feed.standbyServerID = feed.successorID
	}
	feed.supersededTime = time.Time{}
	switch successorID := s.selectSuccessor(owned, candidates); {
	case isDown(feed.successorID) && time.Since(feed.liveTime) < returnTimeout: // The feed is kept.
	case successorID == 0:
		if feed.Feed != nil {
			feed.Stop()
		}
		*feed = standbyFeed{}
	case owned.isInTransition.Load() && owned.moveCopy.Load() == nil:
		// A new feed would replace the standby that the target of a move has warmed.
	case isUsable:
		if successorID != feed.successorID {
			feed.supersededTime, feed.nextSuccessorID = cmp.Or(supersededTime, time.Now()), successorID
		}
	case successorID != feed.successorID || feed.GetState() == region.FeedStopped && time.Since(feed.startTime) > feedRestartDelay:
		owned.startFeed(successorID)
	}
	if serverIDs := owned.GetManifest().ReplicaServerIds; !slices.ContainsFunc(serverIDs, isDown) && placement.GetPreferredOwner(serverIDs) == s.serverID {
		feed.deferralTime = time.Time{}
	} else {
		feed.deferralTime = cmp.Or(feed.deferralTime, time.Now())
	}
	return *feed
}

// startFeed requires the feeder's mutex.
func (o *ownedRegion) startFeed(successorID uint64) {
	o.feed.Feed, o.feed.successorID, o.feed.startTime, o.feed.supersededTime = o.StartFeed(o.route), successorID, time.Now(), time.Time{}
}

// replaceSupersededFeed directly precedes the flush for the new feed. The old standby remains usable for
// region.StandbyLifetime, in which the new one is completed and a report tells the leader.
func (f *standbyFeeder) replaceSupersededFeed(owned *ownedRegion) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if owned.feed.isReplacementDue() {
		owned.startFeed(owned.feed.nextSuccessorID)
	}
}

func (f *standbyFeeder) getStandbyServerID(owned *ownedRegion) uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return owned.feed.standbyServerID
}

func (f *standbyFeeder) runUpdates() {
	n := f.owner
	for serversChanged := n.server.directory.WatchServers(); ; {
		select {
		case <-n.ctx.Done():
			return
		case <-n.server.engine.WatchFeeds():
		case <-serversChanged:
		case <-f.updateSignals:
		case <-time.After(feedInterval):
		}
		serversChanged = n.server.directory.WatchServers()
		feedsBySuccessor := map[uint64][]*region.Feed{}
		for _, owned := range n.index.Load().sorted {
			if feed := f.reconcileFeed(owned); feed.Feed != nil {
				feedsBySuccessor[feed.successorID] = append(feedsBySuccessor[feed.successorID], feed.Feed)
				if feed.isFlushDue(n.server.directory.ListServers()) {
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
	request := &pb.UpdateStandbysRequest{LogServerIds: f.owner.log.ListOpenServers()}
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

// runFlushes flushes the regions whose feed needs it.
func (f *standbyFeeder) runFlushes() {
	for n := f.owner; ; {
		select {
		case <-n.ctx.Done():
			return
		case <-f.flushSignals:
		}
		if clock.Sleep(n.ctx, urgentFlushDelay) && f.flushDueRegions() > 0 {
			syncutil.SendSignal(f.updateSignals)
		}
	}
}

// flushDueRegions returns the number of flushes that it has attempted. One that is not urgent is paced, and runs alone.
func (f *standbyFeeder) flushDueRegions() (flushCount int) {
	n := f.owner
	var flushes errgroup.Group
	flushes.SetLimit(urgentFlushCount)
	defer func() { _ = flushes.Wait() }()
	flushRegion := func(flush func(context.Context) error) {
		if flush(n.ctx) != nil {
			clock.Sleep(n.ctx, feedInterval) // The next pass repeats it.
		}
	}
	// A pass can take seconds, so each region is assessed just before its flush.
	for _, owned := range n.index.Load().sorted {
		feed, servers := f.reconcileFeed(owned), n.server.directory.ListServers()
		if !feed.isFlushDue(servers) || !n.log.GetHealth().IsWritable {
			continue
		}
		if flushCount++; feed.isFlushUrgent(servers) {
			flushes.Go(func() error { flushRegion(owned.FlushUnpaced); return nil })
		} else {
			f.replaceSupersededFeed(owned)
			flushRegion(owned.Flush)
		}
		if n.server.background.AcquireStep(n.ctx) != nil {
			break
		}
	}
	return flushCount
}

// countFollowedRegions returns the number of open regions that have a standby.
func (f *standbyFeeder) countFollowedRegions() (followedCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, owned := range f.owner.index.Load().sorted {
		if owned.feed.isFollowed() {
			followedCount++
		}
	}
	return followedCount
}
