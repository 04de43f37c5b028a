package server_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

type rangeReader func(ctx context.Context, ranges []client.Range) error

func (f *fixture) newNativeRangeReader() rangeReader {
	table := f.OpenClient().Table(tableName)
	return func(ctx context.Context, ranges []client.Range) error {
		for _, err := range table.MultiScan(ctx, ranges, client.ScanOptions{PageRows: 300}) {
			if err != nil {
				return err
			}
		}
		return nil
	}
}

func (f *fixture) newGatewayRangeReader() rangeReader {
	const address = "gateway:3"
	host := f.Fabric.GetHost("gateway")
	listener, err := host.Listen(address)
	require.NoError(f.t, err)
	config := bigtable.Config{StateDirectory: f.t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	config.Client.Network, config.Client.Seeds = host, f.GetClientConfig().Seeds
	gateway, err := bigtable.Start(listener, config)
	require.NoError(f.t, err)
	f.t.Cleanup(gateway.Close)
	connection, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(f.Fabric.GetHost("client").Dial))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { connection.Close() })
	return func(ctx context.Context, ranges []client.Range) error {
		rows := &bigtablepb.RowSet{}
		for _, keys := range ranges {
			rows.RowRanges = append(rows.RowRanges, &bigtablepb.RowRange{
				StartKey: &bigtablepb.RowRange_StartKeyClosed{StartKeyClosed: keys.Start}, EndKey: &bigtablepb.RowRange_EndKeyOpen{EndKeyOpen: keys.End},
			})
		}
		stream, err := bigtablepb.NewBigtableClient(connection).ReadRows(ctx, &bigtablepb.ReadRowsRequest{TableName: "projects/p/instances/i/tables/" + tableName, Rows: rows})
		for err == nil {
			_, err = stream.Recv()
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}
}

// The gateway reads the last range with a scan of its own, after a batch of 128.
func TestLaterPagesOfAReadOfRangesHaveBegun(t *testing.T) {
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "row%03d", index) }
	ranges := []client.Range{{Start: formatKey(0), End: formatKey(300)}}
	for index := range 127 {
		ranges = append(ranges, client.Range{Start: fmt.Appendf(formatKey(300), "-%03da", index), End: fmt.Appendf(formatKey(300), "-%03db", index)})
	}
	ranges = append(ranges, client.Range{Start: formatKey(301), End: formatKey(900)})
	for name, newReader := range map[string]func(*fixture) rangeReader{"native": (*fixture).newNativeRangeReader, "gateway": (*fixture).newGatewayRangeReader} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
				f.putRows(900, "v")
				readRanges, owner := newReader(f), f.Servers[f.findOwner("row000")]
				f.throttleLimiter(owner.GetScanLimiter())
				result, hasBegun := make(chan error, 1), false
				go func() { result <- readRanges(t.Context(), ranges) }()
				for ; len(result) == 0; time.Sleep(slotInterval / 20) {
					newCount, begunCount := owner.CountWaitingPages()
					hasBegun = hasBegun || begunCount > 0
					require.False(t, hasBegun && newCount > 0, "a later page waits as a new read, which an overload sheds")
				}
				require.NoError(t, <-result)
				require.True(t, hasBegun)
			})
		})
	}
}

func TestOverloadedServerShedsABatchOfRangesAsAWhole(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.putRows(600, "v")
		f.throttleLimiter(f.Servers[f.findOwner("row000")].GetScanLimiter())
		ranges := []client.Range{{End: []byte("row300")}, {Start: []byte("row300"), End: []byte("row600")}}
		successCount := f.offerOverload(func(ctx context.Context, table *client.Table, _ int) error {
			for _, err := range table.MultiScan(ctx, ranges, client.ScanOptions{}) {
				if err != nil {
					return err
				}
			}
			return nil
		})
		require.Greater(t, successCount, overloadSeconds*int(time.Second/slotInterval)/4)
	})
}
