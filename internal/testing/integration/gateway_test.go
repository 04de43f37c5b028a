package integration

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"cloud.google.com/go/bigtable"
	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/api/option"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/security"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

var gatewayRoundCount = flag.Int("gateway-rounds", 1, "how often the gateway tests repeat their faults")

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

// openGoogleTable uses emulator mode, in which the client looks for no credentials and contacts no metadata server.
func (f *fixture) openGoogleTable(t testing.TB, options ...option.ClientOption) *bigtable.Table {
	t.Setenv("BIGTABLE_EMULATOR_HOST", f.GetGatewayAddress())
	t.Setenv("CBT_ENABLE_DIRECTPATH", "false")
	googleClient, err := bigtable.NewClientWithConfig(t.Context(), "project", "instance", bigtable.ClientConfig{MetricsProvider: bigtable.NoopMetricsProvider{}}, options...)
	require.NoError(t, err)
	t.Cleanup(func() { googleClient.Close() })
	return googleClient.Open(tableName)
}

func TestResendAfterGatewayFailureRestoresNoRow(t *testing.T) {
	t.Run("with cookies", func(t *testing.T) { checkResendsAfterGatewayFailures(t, true) })
	t.Run("without cookies", func(t *testing.T) { checkResendsAfterGatewayFailures(t, false) })
}

func checkResendsAfterGatewayFailures(t *testing.T, supportsCookies bool) {
	const attemptTimeout = 1500 * time.Millisecond
	f := newFixture(t, localcluster.Options{ServerCount: 3, CoordinatorCount: 1, Gateway: true})
	// Go's client resends after a broken connection. With this interceptor it also does so after a timeout, as the others do.
	sendAttempt := func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		if !supportsCookies {
			ctx = metadata.NewOutgoingContext(ctx, nil)
		}
		return invoke(ctx, method, request, reply, connection, options...)
	}
	connection, err := grpc.NewClient("passthrough:///"+f.GetGatewayAddress(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(sendAttempt))
	require.NoError(t, err)
	table, ctx := f.openGoogleTable(t, option.WithGRPCConn(connection)), t.Context()
	var writers errgroup.Group
	var isStopped atomic.Bool
	var writeCount, unknownCount atomic.Int64
	for writer := range 4 * writerCount {
		writers.Go(func() error {
			for !isStopped.Load() {
				key, mutation := string(formatKey(writer%writerCount, int(writeCount.Add(1)))), bigtable.NewMutation()
				mutation.Set(family, "q", bigtable.Now(), []byte("1"))
				if err := table.Apply(ctx, key, mutation); status.Code(err) == codes.Unknown {
					unknownCount.Add(1)
				} else if err != nil {
					return err
				}
			}
			return nil
		})
	}
	deletedKeys := map[string]bool{}
	deleteVisibleRows := func() {
		for stored, err := range f.table.Scan(ctx, client.Range{}, client.ScanOptions{}) {
			require.NoError(t, err)
			require.False(t, deletedKeys[string(stored.Key)], "deleted row %q reappeared", stored.Key)
			deletedKeys[string(stored.Key)] = true
		}
		require.NoError(t, f.table.DeleteRange(ctx, client.Range{}))
	}
	for round := range 2 * *gatewayRoundCount {
		startCount := writeCount.Load()
		require.Eventually(t, func() bool { return writeCount.Load() > startCount+300 }, waitTimeout, time.Millisecond)
		if round%2 == 0 {
			require.NoError(t, f.KillNode(localcluster.GatewayName))
			deleteVisibleRows()
			require.NoError(t, f.StartNode(ctx, localcluster.GatewayName))
		} else {
			require.NoError(t, f.PauseNode(localcluster.GatewayName))
			time.Sleep(attemptTimeout + 200*time.Millisecond)
			deleteVisibleRows()
			require.NoError(t, f.ResumeNode(localcluster.GatewayName))
		}
	}
	isStopped.Store(true)
	require.NoError(t, writers.Wait())
	deleteVisibleRows()
	t.Logf("%d of %d writes had an unknown outcome", unknownCount.Load(), writeCount.Load())
}

func TestGatewayHidesServerRestarts(t *testing.T) {
	f := newFixture(t, localcluster.Options{ServerCount: 4, CoordinatorCount: 1, Gateway: true})
	table := f.openGoogleTable(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(*gatewayRoundCount)*2*waitTimeout)
	defer cancel()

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
		right                           client.Right
		expectedCode, expectedTokenCode codes.Code
	}{{client.RightNone, codes.PermissionDenied, codes.Unknown}, {client.RightWrite, codes.OK, codes.OK}, {client.RightRead, codes.PermissionDenied, codes.Unknown}} {
		require.NoError(t, f.table.Grant(ctx, "meter", step.right))
		request.Idempotency = &bigtablepb.Idempotency{Token: []byte("token of " + step.right), StartTime: timestamppb.Now()}
		_, err = bigtablepb.NewBigtableClient(connection).CheckAndMutateRow(ctx, &bigtablepb.CheckAndMutateRowRequest{
			TableName: request.TableName, RowKey: []byte("conditional of " + step.right), FalseMutations: request.Mutations,
		})
		require.Equal(t, step.expectedCode, status.Code(err), "right %s: %v", step.right, err)

		// An earlier attempt with the token may have applied before the caller lost its right.
		request.RowKey = []byte("key of " + step.right)
		_, err = bigtablepb.NewBigtableClient(connection).MutateRow(ctx, request)
		require.Equal(t, step.expectedTokenCode, status.Code(err), "right %s: %v", step.right, err)
		require.True(t, err == nil || strings.Contains(err.Error(), `client "meter" lacks`), "right %s: %v", step.right, err)
		stored, getErr := f.table.Get(ctx, request.RowKey, nil)
		require.NoError(t, getErr)
		require.Equal(t, err == nil, stored.Exists())
	}

	unauthorized := rpc.NewClient(rpc.DelegatedNetwork{Network: meter.NewClientNetwork(transport.TCP{}), ClientName: "other"}, f.GetSeeds()[0])
	defer unauthorized.Close()
	_, err = unauthorized.Call(ctx, rpc.MethodProbe, nil)
	require.NotEqual(t, rpc.FailureNone, rpc.GetFailure(err), "a client certificate must not delegate")
}
