package wal

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
)

// Each log of a groupFixture has groupRecordCount records of each region, of which the first groupFlushedCount
// are flushed, and then one of another epoch.
const groupRegionCount, groupRecordCount, groupFlushedCount, fragmentedRegionID = 200, 6, 2, 5

type groupFixture struct {
	*testCluster
	reader       *Reader
	payloadBytes int
}

func (f *groupFixture) getPayload(source *pb.LogSource, regionID, sequence uint64) []byte {
	if regionID == fragmentedRegionID && sequence == groupRecordCount {
		return buildPayload(source.Incarnation+regionID, sequence, 3<<20)
	}
	return buildPayload(source.Incarnation+regionID, sequence, f.payloadBytes)
}

func (f *groupFixture) writeLog(node *testNode) *pb.LogSource {
	log := f.startLog(node)
	source := &pb.LogSource{Incarnation: log.incarnation, Epoch: testEpoch}
	for sequence := uint64(1); sequence <= groupRecordCount+1; sequence++ {
		for regionID := range uint64(groupRegionCount) {
			_, err := log.Append(regionID, testEpoch+sequence/(groupRecordCount+1), sequence, f.getPayload(source, regionID, sequence), func(error) {})
			require.NoError(f, err)
		}
		time.Sleep(time.Second)
	}
	require.NoError(f, log.closeWriter(f.Context()))
	return source
}

func (f *groupFixture) checkReplay(reader *Reader, source *pb.LogSource, regionID uint64) error {
	lastSequence := uint64(groupFlushedCount)
	err := reader.Replay(f.Context(), source, regionID, groupFlushedCount, func(sequence uint64, payload []byte) error {
		lastSequence++
		assert.Equal(f, lastSequence, sequence)
		assert.Equal(f, f.getPayload(source, regionID, sequence), payload)
		return nil
	}, rejectUndecidedRecord)
	assert.True(f, err != nil || lastSequence == groupRecordCount, "regionID=%d, lastSequence=%d", regionID, lastSequence)
	return err
}

// fetchRecords asks for one record more than an odd region replays.
func (f *groupFixture) fetchRecords(ctx context.Context, groups *ReplayGroups, regionID uint64, sources ...*pb.LogSource) (FetchedRecords, error) {
	return groups.FetchRecords(ctx, f.reader, regionID, groupFlushedCount-regionID%2, sources)
}

func runGroupFixture(t *testing.T, payloadBytes int, test func(*groupFixture)) {
	runCluster(t, 3, 1, func(c *testCluster) {
		test(&groupFixture{c, NewReader(c.coordinator, processors.NewLimiter()), payloadBytes})
	})
}

func TestWaitingReplaysShareOneReadOfTheLog(t *testing.T) {
	runGroupFixture(t, 100, func(f *groupFixture) {
		source, groups := f.writeLog(f.nodes[0]), NewReplayGroups(64<<20)
		fetchAll := func() (fetched [groupRegionCount]FetchedRecords, errs [groupRegionCount]error) {
			var fetches sync.WaitGroup
			for regionID := range uint64(groupRegionCount) {
				fetches.Go(func() { fetched[regionID], errs[regionID] = f.fetchRecords(f.Context(), groups, regionID, source) })
			}
			fetches.Wait()
			return fetched, errs
		}
		fetched, errs := fetchAll()
		for regionID, err := range errs {
			require.NoError(f, err)
			require.Len(f, fetched[regionID].Reader.member.group.members, groupRegionCount)
		}
		const unflushedPayloadBytes = 3<<20 + groupRegionCount*(groupRecordCount-groupFlushedCount)*100
		require.Greater(f, groups.GetBufferedBytes(), int64(unflushedPayloadBytes))
		require.Less(f, groups.GetBufferedBytes(), int64(unflushedPayloadBytes*11/10))
		require.NoError(f, f.checkReplay(fetched[0].Reader, source, 0))
		require.NoError(f, f.checkReplay(fetched[0].Reader, source, 0), "a second replay reads by itself")
		for _, node := range f.nodes {
			f.killNode(node)
		}
		for regionID := uint64(1); regionID < groupRegionCount; regionID++ {
			require.NoError(f, f.checkReplay(fetched[regionID].Reader, source, regionID))
		}
		for _, records := range fetched {
			records.Release()
		}
		require.Zero(f, groups.GetBufferedBytes())

		_, errs = fetchAll()
		for _, err := range errs {
			require.ErrorAs(f, err, new(*AwaitError), "a failed read is not an empty one")
		}
		synctest.Wait()
		require.Empty(f, groups.queues)
	})
}

// The regions have three lists of logs, and one of them is larger than the capacity.
func TestReplayGroupsKeepToTheirCapacityAndServeEveryRegion(t *testing.T) {
	const capacityBytes, payloadBytes = 1 << 20, 4 << 10
	runGroupFixture(t, payloadBytes, func(f *groupFixture) {
		first, second, groups := f.writeLog(f.nodes[0]), f.writeLog(f.nodes[1]), NewReplayGroups(capacityBytes)
		var heldCount atomic.Int64
		var replays sync.WaitGroup
		for regionID := range uint64(groupRegionCount) {
			replays.Go(func() {
				sources := [][]*pb.LogSource{{first}, {second}, {first, second}}[regionID%3]
				fetched, err := f.fetchRecords(f.Context(), groups, regionID, sources...)
				if !assert.NoError(f, err) {
					return
				}
				defer fetched.Release()
				assert.GreaterOrEqual(f, fetched.MaxRecordBytes, int64(len(sources)*len(f.getPayload(first, regionID, groupRecordCount))))
				// A group's first member is kept even without capacity, and each queue has one.
				assert.LessOrEqual(f, heldCount.Add(1), int64(capacityBytes/((groupRecordCount-groupFlushedCount)*payloadBytes)+2))
				time.Sleep(time.Second)
				for _, source := range sources {
					assert.NoError(f, f.checkReplay(fetched.Reader, source, regionID))
				}
				heldCount.Add(-1)
			})
		}
		replays.Wait()
		require.Zero(f, groups.GetBufferedBytes())
	})
}

func TestUnreadableLogFailsOnlyTheRegionsThatNeedIt(t *testing.T) {
	runGroupFixture(t, 100, func(f *groupFixture) {
		source, groups := f.writeLog(f.nodes[0]), NewReplayGroups(64<<20)
		unrecovered := &pb.LogSource{Incarnation: f.startLog(f.nodes[1]).incarnation, Epoch: testEpoch}
		var fetches sync.WaitGroup
		for regionID, sources := range [][]*pb.LogSource{{source, unrecovered}, {source}, {unrecovered}} {
			fetches.Go(func() {
				fetched, err := f.fetchRecords(f.Context(), groups, uint64(regionID), sources...)
				if assert.Equal(f, regionID == 1, err == nil, "regionID=%d: %v", regionID, err) && err == nil {
					assert.NoError(f, f.checkReplay(fetched.Reader, source, 1))
					fetched.Release()
				}
			})
		}
		fetches.Wait()
		require.Zero(f, groups.GetBufferedBytes())
	})
}

func TestWaitForCapacityEndsWithItsContext(t *testing.T) {
	runGroupFixture(t, 100, func(f *groupFixture) {
		source, groups := f.writeLog(f.nodes[0]), NewReplayGroups(1<<20)
		large, err := f.fetchRecords(f.Context(), groups, fragmentedRegionID, source)
		require.NoError(f, err)
		defer large.Release()
		ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
		defer cancel()
		_, err = f.fetchRecords(ctx, groups, 0, source)
		require.ErrorIs(f, err, context.DeadlineExceeded)
	})
}

// A holder of release 0.6.0 ignores the filters of a group.
func TestUnfilteredReplyIsDividedLikeAFilteredOne(t *testing.T) {
	runGroupFixture(t, 100, func(f *groupFixture) {
		source := f.writeLog(f.nodes[0])
		state, err := f.reader.getRecoveredState(f.Context(), source.Incarnation)
		require.NoError(f, err)
		segment, filters := state.ClosedSegments[0], []*pb.RecordFilter{{RegionId: 7, Epoch: testEpoch, AfterSequence: 1}, {RegionId: 3, Epoch: testEpoch}, {RegionId: 3, Epoch: testEpoch, AfterSequence: 2}}
		readRecords := func(sent []*pb.RecordFilter) (replyBytes int, divided [][]byte) {
			request := &pb.ReadLogRequest{Incarnation: source.Incarnation, StartPosition: segment.StartPosition, EndPosition: segment.EndPosition, GroupFilters: sent}
			response, err := f.reader.readRecords(f.Context(), segment.ServerIds, request)
			require.NoError(f, err)
			request.GroupFilters = filters
			divided, err = logstore.DivideRecords(request, response.Records)
			require.NoError(f, err)
			return len(response.Records), divided
		}
		_, expected := readRecords(nil)
		replyBytes, divided := readRecords(filters)
		require.Equal(f, expected, divided)
		require.NotEmpty(f, divided[0])
		require.Equal(f, len(divided[0])+len(divided[1]), replyBytes)
	})
}
