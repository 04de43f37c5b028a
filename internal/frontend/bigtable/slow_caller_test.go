package bigtable

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

// slowValueBytes is a size of which the default budget's large size class admits one transfer.
const slowValueBytes = 12 << 20

var largeMessageOption = grpc.MaxCallRecvMsgSize(2 * slowValueBytes)

func (f *fixture) readFirstValueLength(t *testing.T) int {
	responses, err := receiveAll(f.data.ReadRows(t.Context(), &bigtablepb.ReadRowsRequest{TableName: tableName}, largeMessageOption))
	require.NoError(t, err)
	return len(decodeCells(responses)[0].value)
}

func TestUnreadLargeRowDelaysNoOtherRead(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putRows(1, slowValueBytes)
		caller := f.dialAdapter(adapterHost+":3", grpc.WithStaticStreamWindowSize(64<<10))
		// The statistics are a further message, so that call waits in SendMsg.
		for _, view := range []bigtablepb.ReadRowsRequest_RequestStatsView{bigtablepb.ReadRowsRequest_REQUEST_STATS_NONE, bigtablepb.ReadRowsRequest_REQUEST_STATS_FULL} {
			stream, err := caller.data.ReadRows(t.Context(), &bigtablepb.ReadRowsRequest{TableName: tableName, RequestStatsView: view}, largeMessageOption)
			require.NoError(t, err)
			time.Sleep(500 * time.Millisecond)
			require.Equal(t, slowValueBytes, f.readFirstValueLength(t))
			responses, err := receiveAll(stream, nil)
			require.NoError(t, err)
			require.Equal(t, slowValueBytes, len(decodeCells(responses)[0].value))
		}
		time.Sleep(time.Second)
		require.Zero(t, f.adapter.sumReservedBytes())
	})
}

// slowWriteConn sends 320 KiB a second.
type slowWriteConn struct{ net.Conn }

func (c slowWriteConn) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, 16<<10) {
		time.Sleep(time.Duration(len(part)) * time.Second / (320 << 10))
		if _, err := c.Conn.Write(part); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (f *fixture) dialSlowUploader(t *testing.T) bigtablepb.BigtableClient {
	return dialStubs(t, adapterHost+":3", grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := f.Fabric.GetHost("client").Dial(ctx, address)
		return slowWriteConn{conn}, err
	})).data
}

func TestSlowUploadDelaysNoOtherWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		caller := f.dialSlowUploader(t)
		putValue := func(data bigtablepb.BigtableClient, key string, valueBytes int) error {
			request := parseMessage[bigtablepb.MutateRowRequest](`table_name: %q row_key: %q mutations %s`, tableName, key, formatSetCell(""))
			request.Mutations[0].GetSetCell().Value = make([]byte, valueBytes)
			_, err := data.MutateRow(t.Context(), request)
			return err
		}
		outcome := make(chan error, 1)
		go func() { outcome <- putValue(caller, "k1", slowValueBytes) }()
		time.Sleep(500 * time.Millisecond)
		require.NoError(t, putValue(f.data, "k2", largeValueBytes))
		require.Empty(t, outcome)
		require.NoError(t, <-outcome)
		require.Equal(t, slowValueBytes, f.readFirstValueLength(t))
		time.Sleep(time.Second)
		require.Zero(t, f.adapter.sumReservedBytes())
	})
}

// A program that has paused some scans may need the result of another read before it continues them.
func TestLargeReadPassesThePausedScansOfItsConnection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putRows(1, slowValueBytes)
		request, caller := &bigtablepb.ReadRowsRequest{TableName: tableName}, f.dialSlowReader()
		for range 2 {
			require.NoError(t, getError(caller.data.ReadRows(t.Context(), request, largeMessageOption)))
			time.Sleep(time.Second)
		}
		require.NoError(t, getError(receiveAll(caller.data.ReadRows(t.Context(), request, largeMessageOption))))
	})
}

func (f *fixture) dialSlowReader() stubs {
	return f.dialAdapter(adapterHost+":3", grpc.WithStaticStreamWindowSize(64<<10))
}

func TestUnreadLargeRowsOfManyConnectionsDelayNoOtherRead(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putRows(1, slowValueBytes)
		request := &bigtablepb.ReadRowsRequest{TableName: tableName}
		for range 10 {
			require.NoError(t, getError(f.dialSlowReader().data.ReadRows(t.Context(), request, largeMessageOption)))
			time.Sleep(time.Second)
		}
		_, err := receiveAll(f.data.ReadRows(t.Context(), request, largeMessageOption))
		openbug.RequireCorrect(t, err == nil, "a read waits for slow callers: %v", err)
	})
}

func TestCompleteUploadWaitsForNoSlowUpload(t *testing.T) {
	for _, compressorName := range []string{"identity", "gzip"} {
		t.Run(compressorName, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				// The reserve has room for the first upload only, so the second stays in its size class.
				const valueBytes = 10 << 20
				occupied := f.adapter.budget.Requests.NewReservation()
				defer occupied.Release()
				require.True(t, occupied.TryMoveToReserve(admission.SlowUploadReserve, int(f.adapter.budget.CapacityBytes)/6-3*valueBytes/2))
				request := parseMessage[bigtablepb.MutateRowRequest](`table_name: %q row_key: "k" mutations %s`, tableName, formatSetCell(""))
				value := make([]byte, valueBytes)
				_, _ = rand.Read(value) // It never fails.
				request.Mutations[0].GetSetCell().Value = value
				outcomes := make(chan error, 2)
				for range cap(outcomes) {
					caller := f.dialSlowUploader(t)
					go func() {
						_, err := caller.MutateRow(t.Context(), request, grpc.UseCompressor(compressorName))
						outcomes <- err
					}()
					time.Sleep(15 * time.Second)
				}
				require.NoError(t, errors.Join(<-outcomes, <-outcomes))
				require.Equal(t, valueBytes, f.readFirstValueLength(t))
				occupied.Release()
				time.Sleep(time.Second)
				require.Zero(t, f.adapter.sumReservedBytes())
			})
		})
	}
}
