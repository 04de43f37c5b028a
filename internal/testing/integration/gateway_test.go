package integration

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"cloud.google.com/go/bigtable"
	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/security"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/testing/localcluster"
)

var (
	gatewayRoundCount   = flag.Int("gateway-rounds", 1, "how often TestGatewayHidesServerRestarts kills and restarts each server")
	shouldBypassGateway = flag.Bool("bypass-gateway", false, "use the Bigtable port of server-1, with which TestGatewayHidesServerRestarts fails")
)

// runReversalTrial writes a new row with Google's client, and deletes it natively as
// soon as it is visible. It reports whether a resend brought the row back.
func (f *fixture) runReversalTrial(ctx context.Context, table *bigtable.Table, key string) (hasReappeared bool, _ error) {
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error {
		mutation := bigtable.NewMutation()
		mutation.Set(family, "q", bigtable.Now(), []byte("1"))
		return table.Apply(groupCtx, key, mutation)
	})
	group.Go(func() error {
		for {
			result, err := f.table.Mutate(groupCtx, client.NewMutation([]byte(key)).If(client.ColumnExists(family, "q")).DeleteRow())
			if err != nil || result.Matched {
				return err
			}
		}
	})
	if err := group.Wait(); err != nil {
		return false, err
	}
	stored, err := table.ReadRow(ctx, key)
	return len(stored) > 0, err
}

func TestGatewayHidesServerRestarts(t *testing.T) {
	f := newFixture(t, localcluster.Options{ServerCount: 4, CoordinatorCount: 1, Gateway: true})
	address := f.GetGatewayAddress()
	if *shouldBypassGateway {
		address = f.ListNodes()[0].BigtableAddress
	}
	// In emulator mode the client looks for no credentials and contacts no metadata server.
	t.Setenv("BIGTABLE_EMULATOR_HOST", address)
	t.Setenv("CBT_ENABLE_DIRECTPATH", "false")
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(*gatewayRoundCount)*2*waitTimeout)
	defer cancel()
	googleClient, err := bigtable.NewClientWithConfig(ctx, "project", "instance", bigtable.ClientConfig{MetricsProvider: bigtable.NoopMetricsProvider{}})
	require.NoError(t, err)
	defer googleClient.Close()
	table := googleClient.Open(tableName)

	var callers errgroup.Group
	var isStopped atomic.Bool
	var trialCount, reappearedCount, incrementCount, failedIncrementCount atomic.Int64
	increment := bigtable.NewReadModifyWrite()
	increment.Increment(family, "count", 1)
	for writer := range writerCount {
		callers.Go(func() error {
			for !isStopped.Load() {
				hasReappeared, err := f.runReversalTrial(ctx, table, string(formatKey(writer, int(trialCount.Add(1)))))
				if err != nil {
					return err
				}
				if hasReappeared {
					reappearedCount.Add(1)
				}
			}
			return nil
		})
	}
	callers.Go(func() error {
		for ; !isStopped.Load() && ctx.Err() == nil; time.Sleep(time.Millisecond) {
			incrementCount.Add(1)
			if _, err := table.ApplyReadModifyWrite(ctx, "counter", increment); err != nil {
				failedIncrementCount.Add(1)
			}
		}
		return nil
	})
	for index := range 4 * *gatewayRoundCount {
		name := fmt.Sprint("server-", 1+index%4)
		require.NoError(t, f.StopNode(ctx, name))
		require.NoError(t, f.StartNode(ctx, name))
		time.Sleep(300 * time.Millisecond)
		faulted := f.findOwner(formatKey(index%writerCount, 0))
		require.NoError(t, f.KillNode(faulted))
		require.NoError(t, f.StartNode(ctx, faulted))
	}
	isStopped.Store(true)
	require.NoError(t, callers.Wait())
	t.Logf("%d of %d deleted rows reappeared; %d of %d increments failed",
		reappearedCount.Load(), trialCount.Load(), failedIncrementCount.Load(), incrementCount.Load())
	require.Zero(t, reappearedCount.Load())
	require.Zero(t, failedIncrementCount.Load())
	counter, err := f.table.Get(ctx, []byte("counter"), nil)
	require.NoError(t, err)
	require.EqualValues(t, incrementCount.Load(), binary.BigEndian.Uint64(counter.GetValue(family, "count")))
}

func TestGatewayWithTLSKeepsCallersRights(t *testing.T) {
	f := newFixture(t, localcluster.Options{ServerCount: 3, CoordinatorCount: 1, Gateway: true, TLS: true})
	ctx, root := t.Context(), filepath.Dir(f.GetCertificateDirectory())
	_, err := security.CreateCertificates(root, nil, []string{"meter"})
	require.NoError(t, err)
	meter, err := security.Load(filepath.Join(root, "clients", "meter"))
	require.NoError(t, err)
	connection, err := grpc.NewClient("passthrough:///"+f.GetGatewayAddress(), grpc.WithTransportCredentials(credentials.NewTLS(meter.NewDialConfig())))
	require.NoError(t, err)
	defer connection.Close()
	request := &bigtablepb.MutateRowRequest{
		TableName: "projects/p/instances/i/tables/" + tableName, RowKey: []byte("key"),
		Mutations: []*bigtablepb.Mutation{{Mutation: &bigtablepb.Mutation_SetCell_{SetCell: &bigtablepb.Mutation_SetCell{FamilyName: family}}}},
	}
	for _, step := range []struct {
		right        client.Right
		expectedCode codes.Code
	}{{client.RightNone, codes.PermissionDenied}, {client.RightWrite, codes.OK}, {client.RightRead, codes.PermissionDenied}} {
		require.NoError(t, f.table.Grant(ctx, "meter", step.right))
		_, err = bigtablepb.NewBigtableClient(connection).MutateRow(ctx, request)
		require.Equal(t, step.expectedCode, status.Code(err), "right %s: %v", step.right, err)
	}

	unauthorized := rpc.NewClient(rpc.DelegatedNetwork{Network: meter.NewClientNetwork(transport.TCP{}), ClientName: "other"}, f.GetSeeds()[0])
	defer unauthorized.Close()
	_, err = unauthorized.Call(ctx, rpc.MethodProbe, nil)
	require.NotEqual(t, rpc.FailureNone, rpc.GetFailure(err), "a client certificate must not delegate")
}
