package bigtable

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func TestCallerThatReceivesOneMessageResendsNoPartOfItsBatch(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		entries := append(slices.Repeat([]string{formatEntry("k4", deleteText)}, largeBatchEntryCount), formatEntry("k1", putText))
		request := parseMessage[bigtablepb.MutateRowsRequest]("table_name: %q %s", tableName, strings.Join(entries, ""))
		responses, err := receiveAll(f.dialBalancedGateway("first").data.MutateRows(t.Context(), request))
		require.NoError(t, err)
		f.deleteWrittenRow("k1")
		if remaining := entries[len(responses[0].Entries):]; len(remaining) > 0 {
			require.NoError(t, getError(f.dialBalancedGateway("second").mutateRows(t.Context(), strings.Join(remaining, ""))))
		}
		require.Empty(t, f.readValues(t, ""))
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

func TestUnavailableEntryOfAProxiedResendIsNotRetryable(t *testing.T) {
	for _, hostName := range []string{"first", "second"} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			callers := map[string]stubs{"first": f.dialBalancedGateway("first"), "second": f.dialBalancedGateway("second")}
			f.separateOwners()
			ctx, entries := withProxyHeader(t.Context()), formatEntry("k1", formatSetNow("1"))+formatEntry("k7", putText)
			require.NoError(t, getError(callers["first"].mutateRows(ctx, entries)))
			// The owner of k7 refuses every request for 100 s.
			require.NoError(t, f.OpenClient().SetClientLimit(ctx, hostName, 10))
			time.Sleep(time.Second)
			require.NoError(t, getError(callers[hostName].mutateRows(withAttempt(ctx, 0), strings.Repeat(formatEntry("k8", deleteText), 1000))))
			ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
			defer cancel()
			entryCodes, err := callers[hostName].mutateRows(ctx, entries)
			require.NoError(t, err)
			require.EqualValues(t, codes.Unknown, entryCodes[1], "a call with only this entry would have another fingerprint")
		})
	}
}

// dialRefusedGateway starts a gateway to which the owner of key refuses every request for 100 s.
func (f *fixture) dialRefusedGateway(hostName, key string) stubs {
	caller := f.dialBalancedGateway(hostName)
	require.NoError(f.t, f.OpenClient().SetClientLimit(f.t.Context(), hostName, 10))
	time.Sleep(time.Second)
	require.NoError(f.t, getError(caller.mutateRows(withAttempt(f.t.Context(), 0), strings.Repeat(formatEntry(key, deleteText), 1000))))
	return caller
}

func TestUnavailableEntryBeforeALateProxiedAttemptIsNotRetryable(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.separateOwners()
		caller := f.dialRefusedGateway("first", "k8")
		ctx, cancel := context.WithTimeout(withProxyHeader(t.Context()), 2*time.Second)
		defer cancel()
		entryCodes, err := caller.mutateRows(ctx, formatEntry("k1", formatSetNow("1"))+formatEntry("k7", formatSetNow("1")))
		require.NoError(t, err)
		require.Equal(t, []int32{0, int32(codes.Unknown)}, entryCodes, "a call with only the second entry would not stop a late first attempt")
	})
}

func TestUnavailableBatchWithAServerTimestampFailsAsAWhole(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		caller := f.dialRefusedGateway("first", "k2")
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := caller.mutateRows(ctx, formatEntry("k1", putText)+formatEntry("k2", "mutations "+formatSetCell("1")))
		require.Equal(t, codes.Unavailable, status.Code(err), "after errors of its entries, the Go client resends only the first")
	})
}

func TestFailedGranularityLookupAppliesNoPartOfABatch(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		caller := f.dialBalancedGateway("first")
		f.Fabric.Partition([]string{"first"}, slices.Concat(slices.Collect(maps.Keys(f.Servers)), slices.Collect(maps.Keys(f.Coordinators))))
		time.AfterFunc(client.DefaultTimeout+time.Second, f.Fabric.Heal)
		_, err := caller.mutateRows(t.Context(), formatEntry("k1", putText)+formatEntry("k2", `mutations { set_cell { family_name: "a" timestamp_micros: 1 } }`))
		require.Empty(t, f.readValues(t, ""), "the claim of the first entry alone would not match a resend of both")
		require.Equal(t, codes.Unavailable, status.Code(err))
	})
}
