package server_test

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/security"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// securedFixture has TLS on the client ports, a table, and the client "billing" without a grant.
type securedFixture struct {
	*fixture
	directory string
}

func runSecuredCluster(t *testing.T, test func(t *testing.T, f *securedFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &securedFixture{fixture: &fixture{t: t}, directory: t.TempDir()}
		_, err := security.CreateCertificates(f.directory, nil, []string{"billing"})
		require.NoError(t, err)
		f.Cluster = memcluster.Start(t, memcluster.Options{ServerCount: serverCount, ConfigureServer: func(config *server.Config) {
			config.ClientNetwork = f.loadCredentials("node").NewClientNetwork(config.ClientNetwork)
		}})
		f.createTable(f.openClientAs("admin"))
		test(t, f)
	})
}

func (f *securedFixture) loadCredentials(subdirectory string) *security.Credentials {
	credentials, err := security.Load(filepath.Join(f.directory, subdirectory))
	require.NoError(f.t, err)
	return credentials
}

func (f *securedFixture) openClientAs(subdirectory string) *client.Client {
	config := f.GetClientConfig()
	config.TLS = f.loadCredentials(subdirectory).NewDialConfig()
	opened, err := client.Open(config)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { opened.Close() })
	return opened
}

func (f *securedFixture) connectAsBilling() *rpc.Client {
	network := f.loadCredentials("clients/billing").NewClientNetwork(f.GetClientConfig().Network)
	connection := rpc.NewClient(network, f.findOwner("a")+memcluster.ClientPort)
	f.t.Cleanup(connection.Close)
	require.NoError(f.t, f.callMethod(connection, rpc.MethodProbe, nil))
	return connection
}

// encodeTargetedRequest returns a request of method that is malformed after its target, and whose plan is malformed.
func encodeTargetedRequest(method rpc.Method, target clientrpc.Target) []byte {
	header := encodeGet(target)[:len(encodeGet(target))-2]
	entry, mark := clientrpc.BeginEntry(nil)
	switch method {
	case rpc.MethodMultiGet, rpc.MethodMultiScan, rpc.MethodReadChanges:
		return clientrpc.EndEntry(append(entry, header...), mark)
	case rpc.MethodMutateBatch:
		return clientrpc.EndEntry(append(clientrpc.AppendPredecessorDistance(entry, 0), header...), mark)
	case rpc.MethodGetPinned:
		return append(make([]byte, len(clientrpc.PinID{})), header...)
	case rpc.MethodAggregate:
		return append((&aggregate.Query{}).Append(nil), header...)
	case rpc.MethodSelect:
		return (&clientrpc.SelectRequest{Plan: []byte{0xff}, Scan: clientrpc.ScanRequest{Target: target, MaxRows: 1, MaxBytes: 1}}).Append(nil)
	}
	return header
}

// A method that is added to the client port is part of this test, unless it is exempted here.
func TestEveryMethodAuthorizesBeforeItDecodesOrWaits(t *testing.T) {
	publicMethods := []rpc.Method{rpc.MethodIdentify, rpc.MethodProbe}
	certificateMethods := []rpc.Method{
		rpc.MethodEcho, rpc.MethodUnpinRow, rpc.MethodAdmin, rpc.MethodListTables, rpc.MethodLoadRoutes, rpc.MethodPollRoutes, rpc.MethodWatchServer,
	}
	runSecuredCluster(t, func(t *testing.T, f *securedFixture) {
		connection := f.connectAsBilling()
		requireRefusals := func(target clientrpc.Target, exemptMethods []rpc.Method, expectedCodes ...rpc.Code) {
			refusalCount := 0
			for number := 1; number < 256; number++ {
				method, start := rpc.Method(number), time.Now()
				if slices.Contains(exemptMethods, method) {
					continue
				}
				err := f.callMethod(connection, method, encodeTargetedRequest(method, target))
				if require.Error(t, err, "method %d", method); strings.Contains(err.Error(), "is not served on this port") {
					continue
				}
				require.Contains(t, expectedCodes, rpc.GetCode(err), "method %d: %v", method, err)
				require.NotContains(t, err.Error(), tableName, "method %d", method)
				require.Less(t, time.Since(start), 100*time.Millisecond, "method %d has waited in simulated time", method)
				refusalCount++
			}
			require.GreaterOrEqual(t, refusalCount, 19)
		}
		future := clientrpc.Target{TableID: f.tableID, RouteVersion: 1 << 40, Key: []byte("a")}
		unknown := clientrpc.Target{TableID: 999_999, RouteVersion: 1 << 40, Key: []byte("a")}
		exemptMethods := slices.Concat(publicMethods, certificateMethods)
		requireRefusals(f.newTarget("a"), exemptMethods, rpc.CodePermissionDenied)
		requireRefusals(future, exemptMethods, rpc.CodePermissionDenied)
		requireRefusals(unknown, exemptMethods, rpc.CodeUnavailable, rpc.CodePermissionDenied)
		requireRefusals(clientrpc.Target{TableID: 999_999, Key: []byte("a")}, exemptMethods, rpc.CodeWrongServer, rpc.CodePermissionDenied)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := clientrpc.LoadRoutes.Call(ctx, connection, &pb.LoadRoutesRequest{Table: tableName, MinVersion: 1 << 40})
		require.Equal(t, rpc.CodePermissionDenied, rpc.GetCode(err), "error: %v", err)

		require.NoError(t, f.table.Grant(t.Context(), "billing", client.RightAdmin))
		_, err = security.RevokeCertificate(f.directory, f.loadCredentials("clients/billing").GetFiles().Certificate)
		require.NoError(t, err)
		f.loadCredentials("node")
		requireRefusals(future, publicMethods, rpc.CodePermissionDenied)
		requireRefusals(unknown, publicMethods, rpc.CodePermissionDenied)
	})
}

func TestRefusedRequestsCountAgainstTheLimit(t *testing.T) {
	runSecuredCluster(t, func(t *testing.T, f *securedFixture) {
		require.NoError(t, f.client.SetClientLimit(t.Context(), "billing", 5))
		connection := f.connectAsBilling()
		time.Sleep(5 * time.Second)
		counts := map[rpc.Code]int{}
		for range 50 {
			counts[rpc.GetCode(f.callMethod(connection, rpc.MethodGet, encodeGet(f.newTarget("a"))))]++
		}
		require.Equal(t, map[rpc.Code]int{rpc.CodePermissionDenied: 5, rpc.CodeOverloaded: 45}, counts)
	})
}

func TestRefusedRequestsReportNoOverload(t *testing.T) {
	runSecuredCluster(t, func(t *testing.T, f *securedFixture) {
		connection := f.connectAsBilling()
		isOverloadedByDelayedGets := func() bool {
			for range 200 {
				connection.SendWithTerms(rpc.MethodGet, rpc.Terms{IsDelayed: true}, encodeGet(f.newTarget("a")), func([]byte, error) {})
				time.Sleep(50 * time.Millisecond)
			}
			status, err := f.client.GetStatus(t.Context())
			require.NoError(t, err)
			return status.Health == "overloaded"
		}
		require.False(t, isOverloadedByDelayedGets())
		require.NoError(t, f.table.Grant(t.Context(), "billing", client.RightRead))
		require.True(t, isOverloadedByDelayedGets())
	})
}

func TestClientWithAGrantLearnsThatItsTableWasDropped(t *testing.T) {
	runSecuredCluster(t, func(t *testing.T, f *securedFixture) {
		ctx, keys := t.Context(), [][]byte{[]byte("a"), []byte("b")}
		require.NoError(t, f.table.Grant(ctx, "billing", client.RightWrite))
		operations := []func(*client.Table) error{
			func(table *client.Table) error { _, err := table.Get(ctx, keys[0], nil); return err },
			func(table *client.Table) error { _, err := table.MultiGet(ctx, keys, nil); return err },
			func(table *client.Table) error { _, err := table.Count(ctx, client.Range{}); return err },
			func(table *client.Table) error { _, err := table.Mutate(ctx, newPut("a", "1")); return err },
			func(table *client.Table) error {
				_, err := table.MutateBatch(ctx, []*client.Mutation{newPut("a", "1"), newPut("b", "1")})
				return err
			},
			func(table *client.Table) error {
				_, err := listRangeRows(ctx, table, []client.Range{{End: keys[0]}, {Start: keys[1]}}, client.ScanOptions{})
				return err
			},
		}
		var tables []*client.Table
		for _, operation := range operations { // Each client caches the route.
			tables = append(tables, f.openClientAs("clients/billing").Table(tableName))
			require.NoError(t, operation(tables[len(tables)-1]))
		}
		require.NoError(t, f.table.Drop(ctx))
		for index, operation := range operations {
			require.ErrorIs(t, operation(tables[index]), client.ErrTableNotFound, "operation %d", index)
		}
	})
}
