package bigtable

import (
	"strings"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
)

// startSmallGateway stores valueBytes in k1, and connects from the host "stopped" to a gateway with 24 MiB on the host "small".
func (f *fixture) startSmallGateway(valueBytes int) (gateway *Server, address string, caller stubs) {
	gateway, address = f.startAdapterWithConfig("small", Config{StateDirectory: f.t.TempDir(), Budget: admission.NewBudget(24 << 20)})
	caller, _ = f.dialFrom("stopped", address, grpc.WithStaticConnWindowSize(64<<10))
	require.NoError(f.t, f.mutateRow(f.t.Context(), "k1", "mutations "+formatSetCell(strings.Repeat("x", valueBytes))))
	return gateway, address, caller
}

func TestUnreadRepliesFillMostOfTheirShareAndRefuseNoIncrement(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const valueBytes, getCount = 10_000, 600
		gateway, _, stopped := f.startSmallGateway(valueBytes)
		f.Fabric.Block("small", "stopped")
		getResults, incrementResults := make(chan error, getCount), make(chan error, 1)
		for range getCount {
			stream, err := stopped.data.ReadRows(t.Context(), &bigtablepb.ReadRowsRequest{TableName: tableName, RowsLimit: 1})
			require.NoError(t, err)
			go func() { getResults <- getError(receiveAll(stream, nil)) }()
			time.Sleep(5 * time.Millisecond)
		}
		go func() {
			incrementResults <- getError(stopped.data.ReadModifyWriteRow(t.Context(), parseMessage[bigtablepb.ReadModifyWriteRowRequest](
				`table_name: %q row_key: "k2" rules { family_name: "a" increment_amount: 1 }`, tableName)))
		}()
		time.Sleep(time.Second)
		f.Fabric.Heal()
		countsByCode := map[codes.Code]int64{}
		for range getCount {
			countsByCode[status.Code(<-getResults)]++
		}
		require.NoError(t, <-incrementResults)
		require.NotZero(t, countsByCode[codes.Unavailable], "the connection has exceeded its share")
		shareBytes := getUnsentLimit(gateway.budget) / 2
		require.Greater(t, countsByCode[codes.OK]*valueBytes, shareBytes/2)
	})
}

func TestAdmittedReadsOfAStoppedCallerDelayNoOtherRead(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const valueBytes, getCount = 30_000, 400
		gateway, address, stopped := f.startSmallGateway(valueBytes)
		require.Len(t, stopped.readValues(t, ""), 1)
		f.Fabric.Block("small", "stopped")
		f.Fabric.SetLinkDelay("small", f.findOwner("k1"), 10*time.Millisecond, 10*time.Millisecond) // All calls arrive before the first reply.
		var streams []bigtablepb.Bigtable_ReadRowsClient
		for range getCount {
			stream, err := stopped.data.ReadRows(t.Context(), parseMessage[bigtablepb.ReadRowsRequest](`table_name: %q rows { row_keys: "k1" }`, tableName))
			require.NoError(t, err)
			streams = append(streams, stream)
		}
		time.Sleep(2 * time.Second)
		require.Zero(t, gateway.sumReservedBytes())
		require.Len(t, f.dialAdapter(address).readValues(t, ""), 1)
		f.Fabric.Heal()
		var heldBytes int64
		for _, stream := range streams {
			if responses, err := receiveAll(stream, nil); err == nil {
				heldBytes += int64(len(decodeCells(responses)[0].value))
			} else {
				requireStatus(t, codes.Unavailable, "has not read", err)
				require.Empty(t, responses)
			}
		}
		require.Less(t, heldBytes, getUnsentLimit(gateway.budget))
	})
}
