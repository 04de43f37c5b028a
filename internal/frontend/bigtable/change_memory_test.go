package bigtable

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/timestamppb"
)

func TestStalledChangeStreamsLeaveMemoryForScansAndSkipNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const streamCount, rowCount = 40, 4000
		request, keys := f.enableChangeStream(), f.putRows(rowCount, 50)
		request.EndTime = timestamppb.New(time.Now().Add(time.Second))
		stalled := f.dialAdapter(adapterHost+":3", grpc.WithStaticStreamWindowSize(sendQuotaBytes+1))
		stream, err := stalled.data.ReadChangeStream(t.Context(), request)
		require.NoError(t, err)
		for range streamCount {
			require.NoError(t, getError(stalled.data.ReadChangeStream(t.Context(), request)))
		}
		time.Sleep(time.Minute)
		require.Less(t, f.adapter.budget.Work.GetCounters().ReservedBytes, uint64(streamCount*2*sendQuotaBytes))
		require.Len(t, f.readValues(t, "rows_limit: 100"), 100)
		responses, err := receiveAll(stream, nil)
		require.NoError(t, err)
		require.Len(t, mergeChanges(t, responses), len(keys))
	})
}

func TestRoundOfEightRegionsWaitsInTheClassOfItsDecodedSize(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, key := range []string{"k1", "k2", "k4", "k5", "k7"} {
			require.NoError(t, f.native.SplitRegion(t.Context(), []byte(key)))
		}
		request := f.enableChangeStream()
		defer exhaustLargeClass(&f.adapter.budget.Work).Release()
		requireStatus(t, codes.Unavailable, "memory budget", getError(f.readResponses(request)))
	})
}

func TestSlowConsumerAdvancesItsWatermarkBesideIdleRegions(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const valueBytes, changeCount = 16 << 10, 100
		request := f.enableChangeStream()
		for index := range changeCount {
			f.putValue(fmt.Sprint("k1-", index), strings.Repeat("v", valueBytes))
		}
		slow := f.dialAdapter(adapterHost+":3", grpc.WithStaticStreamWindowSize(sendQuotaBytes+1))
		stream, err := slow.data.ReadChangeStream(t.Context(), request)
		require.NoError(t, err)
		var last *dataChange
		for index := 0; index < changeCount/2; time.Sleep(batchTimeout) {
			response, err := stream.Recv()
			require.NoError(t, err)
			if message := response.GetDataChange(); message != nil {
				require.Equal(t, fmt.Sprint("k1-", index), string(message.RowKey))
				last, index = message, index+1
			}
		}
		require.WithinDuration(t, last.CommitTimestamp.AsTime(), last.EstimatedLowWatermark.AsTime(), time.Microsecond)
	})
}

func TestPartitionOfManyRegionsSplitsForASlowConsumer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const valueBytes, changeCount, regionCount = 16 << 10, 120, 2 * maxPositionCount
		request := f.enableChangeStream()
		var expected []string
		for index := range changeCount {
			expected = append(expected, f.putValue(fmt.Sprintf("k1-%03d", index), strings.Repeat("v", valueBytes)))
		}
		for index := range regionCount {
			key := fmt.Sprintf("m%02d", index)
			expected = append(expected, f.putValue(key, "1"))
			require.NoError(t, f.native.SplitRegion(t.Context(), []byte(key)))
		}
		require.Len(t, f.readChanges(request), len(expected)) // The gateway now has the regions in its cache.
		slow := f.dialAdapter(adapterHost+":3", grpc.WithStaticStreamWindowSize(sendQuotaBytes+1))
		stream, err := slow.data.ReadChangeStream(t.Context(), request)
		require.NoError(t, err)
		var responses []*bigtablepb.ReadChangeStreamResponse
		var closing *bigtablepb.ReadChangeStreamResponse_CloseStream
		for ; closing == nil; time.Sleep(batchTimeout) {
			require.Less(t, len(responses), changeCount/2, "the partition has not split")
			response, err := stream.Recv()
			require.NoError(t, err)
			responses, closing = append(responses, response), response.GetCloseStream()
		}
		require.Greater(t, len(closing.NewPartitions), regionCount/maxPositionCount)
		changes := mergeChanges(t, responses)
		for index, token := range closing.ContinuationTokens {
			changes = append(changes, f.readChanges(newResumeRequest(closing.NewPartitions[index], token.Token))...)
		}
		require.Equal(t, expected, sortByRow(listTexts(changes)))
	})
}

// See journal/bug-H146-slow-consumer-with-stale-regions.md.
func TestPartitionOfUncachedRegionsSplitsAtOnceForASlowConsumer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const valueBytes, regionCount = 128 << 10, 4 * maxPositionCount
		request := f.enableChangeStream()
		for index := range regionCount {
			f.putValue(fmt.Sprintf("m%02d-1", index), strings.Repeat("v", valueBytes))
			f.putValue(fmt.Sprintf("m%02d-2", index), strings.Repeat("v", valueBytes))
		}
		for index := range regionCount { // The parts stay on their server, so no redirect tells the gateway of them.
			require.NoError(t, f.native.SplitRegion(t.Context(), fmt.Appendf(nil, "m%02d", index)))
		}
		slow := f.dialAdapter(adapterHost+":3", grpc.WithStaticStreamWindowSize(sendQuotaBytes+1))
		stream, err := slow.data.ReadChangeStream(t.Context(), request)
		require.NoError(t, err)
		var closing *bigtablepb.ReadChangeStreamResponse_CloseStream
		for ; closing == nil; time.Sleep(batchTimeout) {
			response, err := stream.Recv()
			require.NoError(t, err)
			closing = response.GetCloseStream()
		}
		require.Greater(t, len(closing.NewPartitions), regionCount/maxPositionCount, "the last partition has most of the regions")
	})
}
