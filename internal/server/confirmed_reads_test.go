package server_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

// runWithAndWithoutConfirmation is for a test of the lease itself, whose defects a confirmation would hide.
func runWithAndWithoutConfirmation(t *testing.T, test func(*testing.T, *fixture)) {
	for _, trustsLease := range []bool{false, true} {
		t.Run(fmt.Sprint("trustsLease=", trustsLease), func(t *testing.T) {
			runCluster(t, memcluster.Options{ConfigureServer: func(config *server.Config) { config.TrustsLease = trustsLease }}, test)
		})
	}
}

// For 20 ms after a cut, the owner's lease is valid by its clock, as it is after a freeze of any length.
func TestConfirmingServerAnswersNothingFromItsLeaseAlone(t *testing.T) {
	newFailingMutation := func() *client.Mutation { return newPut("a", "2").If(client.ColumnEquals(family, qualifier, nil)) }
	for name, call := range map[string]func(context.Context, *client.Table) error{
		"get": func(ctx context.Context, table *client.Table) error {
			_, err := table.Get(ctx, []byte("a"), nil)
			return err
		},
		"batch of gets": func(ctx context.Context, table *client.Table) error {
			_, err := table.MultiGet(ctx, slices.Repeat([][]byte{[]byte("a")}, 100), nil)
			return err
		},
		"count": func(ctx context.Context, table *client.Table) error {
			_, err := table.Count(ctx, client.Range{})
			return err
		},
		"failed condition": func(ctx context.Context, table *client.Table) error {
			_, err := table.Mutate(ctx, newFailingMutation())
			return err
		},
		"failed condition in a batch": func(ctx context.Context, table *client.Table) error {
			_, err := table.MutateBatch(ctx, []*client.Mutation{newFailingMutation()})
			return err
		},
	} {
		for _, confirmsReads := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,confirmsReads=%t", name, confirmsReads), func(t *testing.T) {
				options := memcluster.Options{ConfigureServer: func(config *server.Config) { config.TrustsLease = !confirmsReads }}
				runCluster(t, options, func(t *testing.T, f *fixture) {
					f.mutateRow(newPut("a", "1"))
					time.Sleep(time.Second)
					require.NoError(t, call(t.Context(), f.table))
					f.cutFromNodes(f.findOwner("a"))
					ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
					defer cancel()
					isLogged := strings.HasPrefix(name, "failed condition")
					require.Equal(t, confirmsReads || isLogged, call(ctx, f.table) != nil)
					require.NoError(t, call(t.Context(), f.table), "the successor answers")
				})
			})
		}
	}
}

func TestRefusalForAMissingRightNeedsAConfirmedLease(t *testing.T) {
	runSecuredCluster(t, func(t *testing.T, f *securedFixture) {
		connection, request := f.connectAsBilling(), encodeGet(f.newTarget("a"))
		require.Equal(t, rpc.CodePermissionDenied, rpc.GetCode(f.callMethod(connection, rpc.MethodGet, request)))
		f.cutFromNodes(f.findOwner("a"))
		require.Equal(t, rpc.CodeUnavailable, rpc.GetCode(f.callMethod(connection, rpc.MethodGet, request)))
	})
}

func TestFormerOwnerFindsNoRowForDeletionProtection(t *testing.T) {
	runWithAndWithoutConfirmation(t, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("a", "1"))
		owner := f.findOwner("a")
		snapshot := f.Servers[owner].GetCatalog()
		route := snapshot.FindTargetRoute(f.newTarget("a"))
		connection := rpc.NewClient(f.Fabric.GetHost(memcluster.ClientHost), snapshot.GetServer(route.ServerId).PeerAddress)
		defer connection.Close()
		request := &pb.FindRowRequest{Region: &pb.RegionTarget{RegionId: route.RegionId, Epoch: route.Epoch}}
		response, err := noderpc.FindRow.Call(t.Context(), connection, request)
		require.NoError(t, err)
		require.True(t, response.IsFound)

		f.cutFromNodes(owner)
		f.mutateRow(newPut("a", "2"))
		require.NotEqual(t, owner, f.findOwner("a"))
		_, err = noderpc.FindRow.Call(t.Context(), connection, request)
		require.Error(t, err)
	})
}

func TestRefusalOfAnUnknownFamilyNeedsAConfirmedLease(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("a", "1"))
		owner, target := f.findOwner("a"), f.newTarget("a")
		connection := f.connectToServer(owner)
		writeUnknownFamily := func() rpc.Code {
			return rpc.GetCode(f.callMethod(connection, rpc.MethodMutate, encodePut(target, "added", nil)))
		}
		refusal := writeUnknownFamily()
		require.NotEqual(t, rpc.CodeUnavailable, refusal)
		f.cutFromNodes(owner)
		code := writeUnknownFamily()
		openbug.RequireCorrect(t, code != refusal, "the owner answered %v from its lease alone", code)
	})
}
