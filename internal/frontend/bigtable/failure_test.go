package bigtable

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
)

func TestCallsWaitForFailover(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.mutateRow(t.Context(), "k1", "mutations "+formatSetCell("1")))
		f.KillServer(f.findOwner("k1"))
		require.Equal(t, []string{"1"}, f.readValues(t, `rows { row_keys: "k1" }`))
		f.Fabric.Isolate(f.findOwner("k1"))
		require.NoError(t, f.mutateRow(t.Context(), "k1", "mutations "+formatSetCell("2")))
		require.Equal(t, []string{"2", "1"}, f.readValues(t, ""))
	})
}

// blockReplies lets the adapter's writes of key apply without being answered.
func (f *fixture) blockReplies(key string) {
	f.readValues(f.t, "") // The adapter connects to every owner.
	f.Fabric.Block(f.findOwner(key), adapterHost)
}

func TestUnknownOutcomePrecedesDeadline(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.blockReplies("k1")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		requireStatus(t, codes.Unknown, "outcome unknown", f.mutateRow(ctx, "k1", "mutations "+formatSetCell("1")))

		ctx, cancel = context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		deletes := strings.Repeat(`entries { row_key: "k2" mutations { delete_from_row {} } }`, clientrpc.MaxBatchSize-1)
		entryCodes, err := f.mutateRows(ctx, deletes+fmt.Sprintf(`entries { row_key: "k2" mutations %s } entries { row_key: "k2" mutations %s }`,
			formatSetCell("2"), formatSetCell("unsent")))
		require.NoError(t, err)
		require.Equal(t, append(slices.Repeat([]int32{int32(codes.Unknown)}, clientrpc.MaxBatchSize), int32(codes.FailedPrecondition)), entryCodes,
			"the entry after the first full frame was never sent")

		f.Fabric.Heal()
		require.Equal(t, []string{"1", "2"}, f.readValues(t, ""))
	})
}

func TestCloseAnswersCallsInProgress(t *testing.T) {
	for _, testCase := range []struct {
		outage       time.Duration
		expectedCode codes.Code
	}{{drainTimeout / 2, codes.OK}, {2 * drainTimeout, codes.Unknown}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.blockReplies("k1")
			defer time.AfterFunc(testCase.outage, f.Fabric.Heal).Stop()
			time.AfterFunc(100*time.Millisecond, f.adapter.Close)
			err := f.mutateRow(t.Context(), "k1", "mutations "+formatSetCell("1"))
			require.Equal(t, testCase.expectedCode, convertError(err).Code(), "error: %v", err)
		})
	}
}

func TestEntriesOfOneRowKeepOrderUnderRetries(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const entryCount = 300
		// In a MICROS table each entry gets its own version.
		require.NoError(t, f.native.Drop(t.Context()))
		require.NoError(t, f.OpenClient().CreateTable(t.Context(), client.TableSpec{Name: tableID, Families: []client.Family{{Name: "a"}}}))
		var entries strings.Builder
		var expectedValues []string
		for index := range entryCount {
			fmt.Fprintf(&entries, `entries { row_key: "k1" mutations %s }`, formatSetCell(strconv.Itoa(index)))
			expectedValues = append(expectedValues, strconv.Itoa(entryCount-1-index))
		}
		var writer sync.WaitGroup
		var entryCodes []int32
		var err error
		owner := f.findOwner("k1")
		f.blockReplies("k1")
		writer.Go(func() { entryCodes, err = f.mutateRows(t.Context(), entries.String()) })
		time.Sleep(20 * time.Millisecond)
		for range 20 {
			time.Sleep(3 * time.Millisecond)
			f.Fabric.ResetConnections(owner, adapterHost)
		}
		f.KillServer(owner)
		writer.Wait()
		require.NoError(t, err)
		require.Equal(t, make([]int32, entryCount), entryCodes)
		require.Greater(t, f.adapter.getOwnClient().GetCounters().RetryCount, uint64(1))
		require.Equal(t, expectedValues, f.readValues(t, ""), "one version per entry, the last one newest")
	})
}

func TestIdempotencyTokenAppliesOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, address := f.startAdapter("other-adapter", nil)
		otherAdapter := f.dialAdapter(address)
		require.Empty(t, otherAdapter.readValues(t, ""))
		requireStatus(t, codes.InvalidArgument, "start_time is unset", f.mutateRow(t.Context(), "k1", putText+`idempotency { token: "12345678" }`))
		startTime := fmt.Sprintf("start_time { seconds: %d }", time.Now().Unix())
		write := fmt.Sprintf(`mutations %s idempotency { token: "12345678" %s }`, formatSetCell("first"), startTime)
		require.NoError(t, f.mutateRow(t.Context(), "k1", write))
		require.NoError(t, f.mutateRow(t.Context(), "k1", "mutations "+formatSetCell("second")))
		time.Sleep(20 * time.Second)
		f.KillServer(f.findOwner("k1"))

		require.NoError(t, otherAdapter.mutateRow(t.Context(), "k1", write))
		entryCodes, err := otherAdapter.mutateRows(t.Context(), fmt.Sprintf(`entries { row_key: "k1" %s } entries { row_key: "k2" %[1]s }`, write))
		require.NoError(t, err)
		require.Equal(t, []int32{0, 0}, entryCodes)
		require.Equal(t, []string{"second", "first", "first"}, f.readValues(t, ""), "the token's scope is one row")

		time.Sleep(5 * time.Minute)
		requireStatus(t, codes.Unknown, "outcome unknown", f.mutateRow(t.Context(), "k1", write))
	})
}

// The predicate has no native condition, so each attempt reads and then writes.
func TestCheckAndMutateIsAtomic(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const workerCount, roundCount = 8, 20
		winnerCounts := make([][roundCount]int, workerCount)
		errs := make([]error, workerCount)
		var workers sync.WaitGroup
		for worker := range workerCount {
			workers.Go(func() {
				for round := 0; round < roundCount && errs[worker] == nil; round++ {
					var response *bigtablepb.CheckAndMutateRowResponse
					response, errs[worker] = f.data.CheckAndMutateRow(t.Context(), parseMessage[bigtablepb.CheckAndMutateRowRequest](
						`table_name: %q row_key: "k1" predicate_filter { value_regex_filter: "%d:.*" } false_mutations %s`,
						tableName, round, formatSetCell(fmt.Sprint(round, ":", worker))))
					if !response.GetPredicateMatched() {
						winnerCounts[worker][round]++
					}
				}
			})
		}
		workers.Wait()
		require.Equal(t, make([]error, workerCount), errs)
		for round := range roundCount {
			winnerCount := 0
			for worker := range workerCount {
				winnerCount += winnerCounts[worker][round]
			}
			require.Equal(t, 1, winnerCount, "round %d", round)
		}
		require.Len(t, f.readValues(t, ""), roundCount)
	})
}

func TestScanContinuesAcrossMoveAndFailure(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const rowCount = 2000
		var mutations []*client.Mutation
		for index := range uint64(rowCount) {
			value := binary.BigEndian.AppendUint64(make([]byte, 8<<10), index)
			mutations = append(mutations, client.NewMutation(fmt.Appendf(nil, "k1-%04d", index)).Set("a", "q", value))
		}
		_, err := f.native.MutateBatch(t.Context(), mutations)
		require.NoError(t, err)

		stream, err := f.data.ReadRows(t.Context(), &bigtablepb.ReadRowsRequest{TableName: tableName})
		require.NoError(t, err)
		first, err := stream.Recv()
		require.NoError(t, err)
		require.NoError(t, f.native.SplitRegion(t.Context(), []byte("k1-1500")))
		require.NoError(t, f.native.MoveRegion(t.Context(), []byte("k1"), ""))
		f.KillServer(f.findOwner("k1-1500"))
		rest, err := receiveAll(stream, nil)
		require.NoError(t, err)

		cells := decodeCells(append([]*bigtablepb.ReadRowsResponse{first}, rest...))
		require.Len(t, cells, rowCount)
		for index, cell := range cells {
			require.Equal(t, fmt.Sprintf("k1-%04d", index), cell.key)
			require.EqualValues(t, index, binary.BigEndian.Uint64([]byte(cell.value[8<<10:])))
		}
		require.NotZero(t, f.adapter.getOwnClient().GetCounters().ReroutedScans.Failure)
	})
}
