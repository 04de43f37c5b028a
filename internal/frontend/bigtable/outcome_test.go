package bigtable

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func TestSuccessorOfAnUnknownEntryIsNotRetryable(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.readValues(t, "")
		f.Fabric.Block(adapterHost, f.findOwner("k1"))
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		entryCodes, err := f.mutateRows(ctx, formatEntry("k1", putText)+strings.Repeat(formatEntry("k2", putText), clientrpc.MaxBatchSize)+formatEntry("k1", deleteText))
		require.NoError(t, err)
		require.EqualValues(t, codes.Unknown, entryCodes[0])
		require.EqualValues(t, codes.FailedPrecondition, entryCodes[len(entryCodes)-1])
	})
}

func TestDeadlineAfterAnAppliedAdminCallGivesUnknown(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const replyDelay = 100 * time.Millisecond
		for name := range f.Servers {
			f.Fabric.SetLinkDelay(name, adapterHost, replyDelay, replyDelay)
		}
		require.NoError(t, f.native.CreateSnapshot(t.Context(), "monday"))
		observer := f.OpenClient()
		for timeout := replyDelay; timeout < 10*replyDelay; timeout += replyDelay / 2 {
			name := fmt.Sprint("copy-", timeout.Milliseconds())
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			_, err := f.admin.RestoreTable(ctx, parseMessage[adminpb.RestoreTableRequest](`parent: %q table_id: %q backup: %q`, instanceName, name, backupName))
			cancel()
			if status.Code(err) == codes.Unavailable {
				require.ErrorIs(t, getError(observer.Table(name).Describe(t.Context())), client.ErrTableNotFound, "err=%v", err)
			}
		}
	})
}

// setWideRowCell writes 1 MiB of one letter to a column of k1, at a fixed timestamp.
func (f *fixture) setWideRowCell(columnIndex int, letter string) error {
	mutation := client.NewMutation([]byte("k1")).SetAt("b", fmt.Sprint(columnIndex), 1000, []byte(strings.Repeat(letter, 1<<20)))
	return getError(f.native.Mutate(f.t.Context(), mutation))
}

func TestValuePredicateWorksOnAWideRow(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		pausedClock := &pausingClock{pauseDuration: time.Minute}
		caller := f.dialGatewayWithClock("paused", pausedClock)
		for index := range 60 {
			require.NoError(t, f.setWideRowCell(index, "a"))
		}
		request := parseMessage[bigtablepb.CheckAndMutateRowRequest](`table_name: %q row_key: "k1"
			predicate_filter { value_range_filter { start_value_closed: "x" } } true_mutations %s false_mutations %s`, tableName, formatSetCell("match"), formatSetCell("mismatch"))
		response, err := caller.data.CheckAndMutateRow(t.Context(), request)
		require.NoError(t, err)
		require.False(t, response.PredicateMatched)

		// A value changes between the evaluation of the predicate and the write.
		pausedClock.remainingCount.Store(1)
		time.AfterFunc(pausedClock.pauseDuration/2, func() { assert.NoError(t, f.setWideRowCell(9, "x")) })
		response, err = caller.data.CheckAndMutateRow(t.Context(), request)
		require.NoError(t, err)
		require.True(t, response.PredicateMatched)
		require.Equal(t, []string{"match", "mismatch"}, f.readValues(t, `filter { family_name_regex_filter: "a" }`))
	})
}

func TestRefusedEntryWithAnAppliedSuccessorIsNotRetryable(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setFreeBytes(0)
		require.Eventually(t, func() bool { return f.setNatively("k2", "1") != nil }, time.Minute, 100*time.Millisecond)
		entryCodes, err := f.mutateRows(t.Context(), formatEntry("k1", putText)+formatEntry("k1", deleteText)+formatEntry("k1", putText))
		require.NoError(t, err)
		require.Equal(t, []int32{int32(codes.FailedPrecondition), 0, int32(codes.ResourceExhausted)}, entryCodes)
	})
}

func TestAppliedSuccessorOfAnUnknownResentEntryIsNotRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		entries := formatEntry("k1", deleteText)
		for index := range clientrpc.MaxBatchSize {
			entries += formatEntry(fmt.Sprint("k1-", index), deleteText)
		}
		entries += formatEntry("k1", putText)
		caller, connection := f.dialFrom("caller", adapterHost+":3")
		f.Fabric.Block(adapterHost, "caller")
		go func() { _, _ = caller.mutateRows(t.Context(), entries) }()
		time.Sleep(3 * time.Minute) // The request ids expire.
		connection.Close()
		require.Len(t, f.readValues(t, ""), 1)
		entryCodes, err := f.mutateRows(t.Context(), entries)
		require.NoError(t, err)
		require.EqualValues(t, codes.Unknown, entryCodes[len(entryCodes)-1])
	})
}

func TestErrorsOfTheLargestBatchFitOneMessage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request := &bigtablepb.MutateRowsRequest{TableName: tableName}
		for index := range row.MaxOperationCount {
			request.Entries = append(request.Entries, &bigtablepb.MutateRowsRequest_Entry{RowKey: fmt.Appendf(nil, "%064d", index)})
		}
		responses, err := receiveAll(f.data.MutateRows(t.Context(), request))
		require.NoError(t, err, "the stub accepts messages of up to 4 MiB")
		require.Equal(t, 1, len(responses)) //nolint:testifylint // Len would print the responses.
		require.Contains(t, responses[0].Entries[0].Status.Message, "has no mutations")
		require.EqualValues(t, codes.InvalidArgument, responses[0].Entries[row.MaxOperationCount-1].Status.Code)
	})
}
