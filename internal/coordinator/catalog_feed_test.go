package coordinator

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/planningtest"
)

// setIncarnationState applies the state of the servers' incarnations as one revision.
func setIncarnationState(t *tracker, state *metastore.State, next pb.Incarnation_State, servers ...*pb.Server) {
	state.Revision++
	changes := &metastore.Changes{}
	for _, old := range servers {
		server := proto.CloneOf(old)
		server.Live = next == pb.Incarnation_STATE_LIVE
		state.Servers[server.Id] = server
		changes.Servers = append(changes.Servers, metastore.Change[*pb.Server]{ID: server.Id, Old: old, New: server})
		changes.Incarnations = append(changes.Incarnations, metastore.Change[*pb.Incarnation]{ID: server.Incarnation, New: &pb.Incarnation{State: next}})
	}
	t.applyChanges(state, changes)
}

func TestDepartureFromALargeClusterSendsEachServerOneUrgentDelta(t *testing.T) {
	const serverCount, stepDuration = 1000, 70 * time.Millisecond
	for name, isCleanStop := range map[string]bool{"crash": false, "clean stop": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				servers := planningtest.MakeServers(serverCount)
				regions := planningtest.MakeRegions(servers, serverCount)
				tracker, state := loadTracker(servers, regions)
				setIncarnationState(tracker, state, pb.Incarnation_STATE_LIVE, servers...)
				feed := &catalogFeed{tracker: tracker, counters: &Counters{}}
				var pollers sync.WaitGroup
				var replyCount, hedgeReplyCount atomic.Int64
				for _, server := range servers[1:] {
					for isHedge, count := range map[bool]*atomic.Int64{false: &replyCount, true: &hedgeReplyCount} {
						request, err := proto.Marshal(&pb.PollCatalogRequest{SinceVersion: state.Revision, ServerId: server.Id, IsHedge: isHedge})
						require.NoError(t, err)
						pollers.Go(func() {
							_, err := feed.handlePoll(t.Context(), request)
							assert.NoError(t, err)
							count.Add(1)
						})
					}
				}
				time.Sleep(noderpc.PollDuration / 2)

				fenceOwner := func() { setIncarnationState(tracker, state, pb.Incarnation_STATE_FENCED, servers[0]) }
				reassignRegion := func() {
					region := planningtest.SelectOwnedRegions(regions, 1)[0].Region
					region.Route = proto.CloneOf(region.Route)
					region.Route.ServerId, region.Route.Incarnation = 2, 2
					replaceRegions(tracker, state, region)
				}
				runFirstStep, runSecondStep, expectedEarlyCount := fenceOwner, reassignRegion, 0
				if isCleanStop {
					runFirstStep, runSecondStep, expectedEarlyCount = reassignRegion, fenceOwner, 1
				}
				start := time.Now()
				runFirstStep()
				time.Sleep(stepDuration)
				synctest.Wait() // The steps do not take the lock of the mirror.
				assert.EqualValues(t, expectedEarlyCount, replyCount.Load())
				runSecondStep()
				synctest.Wait()
				assert.EqualValues(t, serverCount-1, replyCount.Load())
				assert.EqualValues(t, 1, hedgeReplyCount.Load(), "only the successor's hedge is urgent")
				pollers.Wait()
				assert.LessOrEqual(t, time.Since(start), serverCount*noderpc.DeltaSpacing)
			})
		})
	}
}
