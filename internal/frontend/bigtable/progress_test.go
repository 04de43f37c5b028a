package bigtable

import (
	"context"
	"fmt"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/filter"
)

var asNodeClient = grpc.WithUserAgent("grpc-node-js/1.14.0")

func (s stubs) listPositions(t *testing.T, fields string) (positions []string) {
	responses, err := receiveAll(s.data.ReadRows(t.Context(), parseMessage[bigtablepb.ReadRowsRequest]("table_name: %q %s", tableName, fields)))
	require.NoError(t, err)
	for _, response := range responses {
		if len(response.LastScannedRowKey) > 0 {
			positions = append(positions, string(response.LastScannedRowKey))
		}
	}
	return positions
}

func TestPositionsOfResumedReadAreInsideItsRange(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for start, expected := range map[string][]string{"k1": {"k2", "k5"}, "k2": {"k5"}, "k2-9": {"k5"}, "k5": nil} {
			require.Equal(t, expected, f.listPositions(t, fmt.Sprintf("rows { row_ranges { start_key_open: %q } }", start)), start)
		}
	})
}

func TestPositionsForNodeClientAreText(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.native.SplitRegion(t.Context(), []byte("р")))
		_, address := f.startAdapter("other-adapter", nil)
		require.Equal(t, []string{"k2", "k5"}, f.dialAdapter(address, asNodeClient).listPositions(t, ""))
		require.Equal(t, []string{"k2", "k5", "\xd1\x7f"}, f.dialAdapter(address).listPositions(t, ""))
	})
}

// countingStream counts the messages of a read.
type countingStream struct {
	grpc.ServerStream
	messageCount int
}

func (s *countingStream) SendMsg(any) error {
	s.messageCount++
	return nil
}

func TestSlowReadSendsRowsAndPositionBeforeItsDeadline(t *testing.T) {
	runWithFixture(t, func(t *testing.T, _ *fixture) {
		const timeout, rowCount = 400 * time.Millisecond, 10
		for _, selectedCells := range [][]filter.Cell{nil, {{}}} {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			stream := &countingStream{}
			r := rowReader{progress: newReadProgress(ctx, []client.Range{{}}), writer: chunkWriter{sendQueue: newSendQueue(stream)}}
			r.reservation = admission.NewBudget(defaultBudgetBytes).Work.NewReservation()
			for index := range rowCount {
				time.Sleep(timeout / 2 / rowCount)
				require.NoError(t, r.sendCells(client.Row{Key: fmt.Append(nil, index)}, selectedCells, 0))
			}
			cancel()
			require.Equal(t, 3, stream.messageCount)
		}
	})
}
