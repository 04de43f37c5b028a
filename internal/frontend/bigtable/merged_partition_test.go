package bigtable

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kobalt-grid/regiondb/client"
)

// readPartly returns the first changeCount changes of a partition, which must not close before them.
func (f *fixture) readPartly(request *changeRequest, changeCount int) (changes []streamedChange) {
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	stream, err := f.data.ReadChangeStream(ctx, request)
	require.NoError(f.t, err)
	var responses []*bigtablepb.ReadChangeStreamResponse
	for changeCount > 0 {
		response, err := stream.Recv()
		require.NoError(f.t, err)
		require.Nil(f.t, response.GetCloseStream(), "the partition was closed with new_partitions")
		if responses = append(responses, response); response.GetDataChange().GetDone() {
			changeCount--
		}
	}
	return mergeChanges(f.t, responses)
}

// Between two calls, the table's region splits at another key and merges again. Each call reads
// a few changes, so the backlog stays larger than a page. Seed 0 takes the keys in order.
func TestPartitionOfMergedRegionsDoesNotSplit(t *testing.T) {
	const callCount = 2 * maxPositionCount
	for seed := range uint64(3) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			random, request := rand.New(rand.NewPCG(seed, 110)), f.enableChangeStream()
			drawKey := func(index int) string {
				if seed > 0 {
					index = random.IntN(callCount)
				}
				return fmt.Sprintf("m%02d", index)
			}
			var expected, texts []string
			for index := range 8 * callCount {
				expected = append(expected, f.putValue(drawKey(index%callCount), fmt.Sprint(index, strings.Repeat("v", 8<<10))))
			}
			for index := range callCount {
				require.NoError(t, f.native.SplitRegion(t.Context(), []byte(drawKey(index+1))))
				if seed == 2 && index%2 == 0 { // This call finds the merged region.
					require.NoError(t, f.native.MergeRegion(t.Context(), []byte("m")))
				}
				changes := f.readPartly(request, 2)
				request, texts = newResumeRequest(nil, changes[len(changes)-1].token), append(texts, listTexts(changes)...)
				if seed != 2 || index%2 != 0 {
					require.NoError(t, f.native.MergeRegion(t.Context(), []byte("m")))
				}
			}
			changes := f.readPartly(request, len(expected)-len(texts))
			require.True(t, strings.Join(sortByRow(expected), "\n") == strings.Join(sortByRow(append(texts, listTexts(changes)...)), "\n"), "seed=%d: a change was skipped or repeated", seed)
			require.Empty(t, f.readChanges(newResumeRequest(nil, changes[len(changes)-1].token)))
		})
	}
}

// Each key range of one region has its own position, from which its later changes must follow exactly once.
func TestTokensOfManyPartsOfOneRegionResumeExactly(t *testing.T) {
	for _, partCount := range []int{maxPositionCount + 1, maxTokenPositionCount, maxTokenPositionCount + 1} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			const versionCount = 5
			random, request := rand.New(rand.NewPCG(uint64(partCount), 110)), f.enableChangeStream()
			formatKey := func(part int) string { return fmt.Sprintf("m%02d", part) }
			for index := range versionCount * partCount {
				f.putValue(formatKey(index%partCount), fmt.Sprint(index, strings.Repeat("v", 8<<10)))
			}
			request.EndTime = timestamppb.New(time.Now().Add(time.Second)) // The later reads then wait for nothing.
			var expected, tokens []string
			for part := range partCount {
				request.Partition = encodePartition(client.Range{Start: []byte(formatKey(part)), End: []byte(formatKey(part + 1))})
				changes, sentCount := f.readChanges(request), 1+random.IntN(versionCount-1)
				expected, tokens = append(expected, listTexts(changes[sentCount:])...), append(tokens, changes[sentCount-1].token)
			}
			request.Partition = encodePartition(client.Range{Start: []byte(formatKey(0)), End: []byte(formatKey(partCount))})
			request.StartFrom = newResumeRequest(nil, tokens...).StartFrom
			responses, err := f.readResponses(request)
			require.NoError(t, err)
			require.Equal(t, partCount > maxTokenPositionCount, len(responses[len(responses)-1].GetCloseStream().NewPartitions) > 0)
			changes := f.readChanges(request)
			require.True(t, slices.Equal(expected, sortByRow(listTexts(changes))), "partCount=%d: a change was skipped or repeated", partCount)
			for index := 0; partCount <= maxTokenPositionCount && index < len(changes); index += 1 + len(changes)/8 {
				request.StartFrom = newResumeRequest(nil, changes[index].token).StartFrom
				rest := f.readChanges(request)
				require.True(t, slices.Equal(sortByRow(listTexts(changes[index+1:])), sortByRow(listTexts(rest))), "partCount=%d, index=%d", partCount, index)
			}
		})
	}
}

// The feed has a range for each former region until all have reached the change of families, so a rewind cannot lower their number.
func TestStreamPassesAChangeOfFamiliesBeforeManyMerges(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const regionCount = maxPositionCount + 4
		request := f.enableChangeStream()
		var expected []string
		putRows := func(value string) {
			for index := range regionCount {
				expected = append(expected, f.putValue(fmt.Sprintf("m%02d", index), value))
			}
		}
		for index := range regionCount {
			require.NoError(t, f.native.SplitRegion(t.Context(), fmt.Appendf(nil, "m%02d", index)))
		}
		putRows("1")
		require.NoError(t, f.modifyFamilies(t.Context(), `modifications { id: "added" create {} }`))
		putRows("2")
		for range regionCount {
			require.NoError(t, f.native.MergeRegion(t.Context(), []byte("m")))
		}
		putRows("3")
		// A stream that repeats its rewind sends heartbeats without end.
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		request.EndTime = timestamppb.Now()
		require.NoError(t, getError(receiveAll(f.data.ReadChangeStream(ctx, request))))
		require.Equal(t, sortByRow(expected), sortByRow(listTexts(f.readChanges(request))))
	})
}

// The consumer ends each call at its first heartbeat, and resumes at that token. A feed needs several rounds to pass a report.
func TestPollingConsumerPassesChangesOfFamilies(t *testing.T) {
	for _, isMerged := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			request := f.enableChangeStream()
			var expected, texts []string
			for index := range 3 {
				expected = append(expected, f.putValue("k1", fmt.Sprint(index)), f.putValue("k9", fmt.Sprint(index)))
				require.NoError(t, f.modifyFamilies(t.Context(), fmt.Sprintf(`modifications { id: "added%d" create {} }`, index)))
			}
			if isMerged {
				require.NoError(t, f.native.MergeRegion(t.Context(), []byte("k1")))
			}
			expected = append(expected, f.putValue("k1", "last"))
			f.Fabric.SetDelay(time.Millisecond, time.Millisecond)
			for callCount := 0; len(texts) < len(expected); callCount++ {
				require.Less(t, callCount, 20, "isMerged=%t: the tokens do not advance", isMerged)
				request.HeartbeatDuration = durationpb.New(time.Microsecond)
				ctx, cancel := context.WithCancel(t.Context())
				stream, err := f.data.ReadChangeStream(ctx, request)
				require.NoError(t, err)
				var responses []*bigtablepb.ReadChangeStreamResponse
				var response *bigtablepb.ReadChangeStreamResponse
				for response.GetHeartbeat() == nil {
					response, err = stream.Recv()
					require.NoError(t, err)
					responses = append(responses, response)
				}
				cancel()
				request, texts = newResumeRequest(nil, response.GetHeartbeat().ContinuationToken.Token), append(texts, listTexts(mergeChanges(t, responses))...)
			}
			require.Equal(t, sortByRow(expected), sortByRow(texts))
		})
	}
}
