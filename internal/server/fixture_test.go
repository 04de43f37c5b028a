package server_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

const (
	tableName, family, qualifier = "meters", "d", "q"
	serverCount                  = 4
	// failoverTimeout is in simulated time, as are all durations in these tests.
	failoverTimeout = 30 * time.Second
)

var coordinatorNames = []string{"coordinator-1", "coordinator-2", "coordinator-3"}

// fixture is a cluster with a paused balancer and a table of one region.
type fixture struct {
	*memcluster.Cluster
	t       *testing.T
	client  *client.Client
	table   *client.Table
	tableID uint64
}

// runCluster runs test in simulated time.
func runCluster(t *testing.T, options memcluster.Options, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options.ServerCount = serverCount
		f := &fixture{Cluster: memcluster.Start(t, options), t: t}
		f.createTable(f.OpenClient())
		test(t, f)
	})
}

func (f *fixture) createTable(administrator *client.Client) {
	ctx := f.t.Context()
	f.client, f.table = administrator, administrator.Table(tableName)
	require.NoError(f.t, f.client.SetSettings(ctx, client.Settings{BalancerPaused: true}))
	require.NoError(f.t, f.client.CreateTable(ctx, client.TableSpec{Name: tableName, Families: []client.Family{{Name: family, MaxVersions: 1}}}))
	info, err := f.table.Describe(ctx)
	require.NoError(f.t, err)
	f.tableID = info.ID
}

func (f *fixture) findOwner(key string) string { return f.FindOwner(tableName, []byte(key)) }

func newPut(key, value string) *client.Mutation {
	return client.NewMutation([]byte(key)).Set(family, qualifier, []byte(value))
}

func (f *fixture) mutateRow(mutation *client.Mutation) {
	f.t.Helper()
	_, err := f.table.Mutate(f.t.Context(), mutation)
	require.NoError(f.t, err)
}

// putRows writes rowCount rows and returns them as scanRows does.
func (f *fixture) putRows(rowCount int, value string) (rows []string) {
	for index := range rowCount {
		key := fmt.Sprintf("row%03d", index)
		f.mutateRow(newPut(key, value))
		rows = append(rows, key+"="+value)
	}
	return rows
}

func (f *fixture) getValue(key string) string {
	f.t.Helper()
	stored, err := f.table.Get(f.t.Context(), []byte(key), nil)
	require.NoError(f.t, err)
	return string(stored.GetValue(family, qualifier))
}

func formatRow(stored client.Row) string {
	return fmt.Sprintf("%s=%s", stored.Key, stored.GetValue(family, qualifier))
}

func (f *fixture) scanRows(keys client.Range, options client.ScanOptions) (rows []string) {
	f.t.Helper()
	for stored, err := range f.table.Scan(f.t.Context(), keys, options) {
		require.NoError(f.t, err)
		rows = append(rows, formatRow(stored))
	}
	return rows
}

func (f *fixture) scanTable() []string { return f.scanRows(client.Range{}, client.ScanOptions{}) }

func (f *fixture) waitUntil(description string, isDone func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(failoverTimeout); !isDone(); time.Sleep(10 * time.Millisecond) {
		require.True(f.t, time.Now().Before(deadline), "timeout waiting until %s", description)
	}
}

// connectToServer returns a connection without routing or retries.
func (f *fixture) connectToServer(name string) *rpc.Client {
	connection := rpc.NewClient(f.Fabric.GetHost(memcluster.ClientHost), name+memcluster.ClientPort)
	f.t.Cleanup(connection.Close)
	return connection
}

func (f *fixture) callMethod(connection *rpc.Client, method rpc.Method, payload []byte) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), failoverTimeout)
	defer cancel()
	_, err := connection.Call(ctx, method, payload)
	return err
}

func (f *fixture) newTarget(key string) clientrpc.Target {
	return clientrpc.Target{TableID: f.tableID, Key: []byte(key)}
}

func encodeGet(target clientrpc.Target) []byte {
	return (&clientrpc.GetRequest{Target: target}).Append(nil)
}

func encodeScan(target clientrpc.Target, maxRows int) []byte {
	return (&clientrpc.ScanRequest{Target: target, MaxRows: maxRows, MaxBytes: clientrpc.MaxPageBytes}).Append(nil)
}

func encodePut(target clientrpc.Target, familyName string, value []byte) []byte {
	request := clientrpc.MutateRequest{Target: target, ID: row.RequestID(client.NewRequestID(time.Now(), value))}
	request.Mutation.Operations = []row.Operation{{
		Kind: row.SetCell, Family: []byte(familyName), Qualifier: []byte(qualifier), Value: value, Timestamp: row.ServerTimestamp,
	}}
	return request.Append(nil)
}

func encodeDeleteRange(target clientrpc.Target, keys row.Range) []byte {
	return (&clientrpc.DeleteRangeRequest{Target: target, ID: row.RequestID(client.NewRequestID(time.Now(), nil)), Range: keys}).Append(nil)
}

func encodeBatch(entry []byte, entryCount int) (batch []byte) {
	for range entryCount {
		extended, mark := clientrpc.BeginEntry(batch)
		batch = clientrpc.EndEntry(append(extended, entry...), mark)
	}
	return batch
}
