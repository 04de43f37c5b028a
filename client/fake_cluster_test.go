package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/memnet"
)

const (
	testTableName   = "readings"
	testServerCount = 4
)

// fakeCluster is a set of servers with the production catalog service and one
// shared map of rows, each with the single column f:q.
type fakeCluster struct {
	t         *testing.T
	fabric    *memnet.Fabric
	replica   *catalog.Replica
	clusterID uint64
	// cutOffServers keep the catalog that they find at their start.
	cutOffServers map[uint64]bool
	services      map[uint64]*catalog.Service
	probeCount    atomic.Int64

	mutex    sync.Mutex
	tableID  uint64
	values   map[string][]byte
	results  map[row.RequestID][]byte
	idFloor  int64
	requests map[rpc.Method]int
	// intercept may replace the handling of a row request, which serve performs.
	intercept func(serverID uint64, method rpc.Method, serve func() ([]byte, error)) ([]byte, error)
}

// runWithCluster runs test in virtual time. Region i starts at splitKeys[i-1] and
// is on server i%testServerCount+1.
func runWithCluster(t *testing.T, splitKeys []string, test func(t *testing.T, cluster *fakeCluster, table *Table)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{
			t: t, fabric: memnet.New(1), replica: catalog.NewReplica(), clusterID: 1, services: map[uint64]*catalog.Service{},
			results: map[row.RequestID][]byte{}, requests: map[rpc.Method]int{},
		}
		cluster.fabric.SetDelay(100*time.Microsecond, 200*time.Microsecond)
		for serverID := uint64(1); serverID <= testServerCount; serverID++ {
			cluster.startServer(serverID)
		}
		cluster.createTable(splitKeys)
		test(t, cluster, cluster.openTable("client", Config{}))
	})
}

func getHostName(serverID uint64) string { return fmt.Sprint("server-", serverID) }

func (c *fakeCluster) openTable(host string, config Config) *Table {
	config.Network = cmp.Or[Network](config.Network, c.fabric.GetHost(host))
	for serverID := uint64(1); serverID <= testServerCount; serverID++ {
		config.Seeds = append(config.Seeds, getHostName(serverID)+":1")
	}
	client, err := Open(config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, client.Close()) })
	return client.Table(testTableName)
}

func (c *fakeCluster) startServer(serverID uint64) {
	server := rpc.NewServer(slog.New(slog.DiscardHandler))
	config := catalog.ServiceConfig{Replica: c.replica, ClusterID: c.clusterID, IsFollowing: func() bool { return c.probeCount.Add(1) > 0 }}
	if c.cutOffServers[serverID] {
		config.Replica, config.IsFollowing = catalog.NewReplica(), func() bool { return false }
		require.NoError(c.t, config.Replica.Apply(c.replica.GetSnapshot().GetDeltaSince(0)))
	}
	c.services[serverID] = catalog.NewService(config)
	c.services[serverID].Register(server)
	server.SetNodeSource(func() rpc.Node {
		return rpc.Node{ClusterID: config.ClusterID, Kind: rpc.KindServer, Name: fmt.Sprint("server-", serverID)}
	})
	server.Handle(rpc.MethodEcho, clientrpc.HandleEcho)
	for _, method := range []rpc.Method{rpc.MethodGet, rpc.MethodScan, rpc.MethodCompactScan, rpc.MethodMutate, rpc.MethodDeleteRange} {
		server.HandleAsync(method, func(_ context.Context, payload []byte) ([]byte, error) {
			return c.handleRequest(serverID, method, payload)
		})
	}
	for batchMethod, method := range map[rpc.Method]rpc.Method{rpc.MethodMultiGet: rpc.MethodGet, rpc.MethodMultiScan: rpc.MethodScan, rpc.MethodMutateBatch: rpc.MethodMutate} {
		server.HandleAsync(batchMethod, func(_ context.Context, payload []byte) (reply []byte, err error) {
			c.mutex.Lock()
			c.requests[batchMethod]++
			c.mutex.Unlock()
			entries, err := clientrpc.DecodeBatch(nil, payload)
			isApplied := make([]bool, len(entries))
			for index, entry := range entries {
				if len(reply) > clientrpc.MaxBatchReplyBytes {
					break
				}
				if method == rpc.MethodMutate {
					distance, request, err := clientrpc.DecodePredecessorDistance(entry, index)
					if err != nil {
						return nil, err
					}
					entry = request
					if distance > 0 && !isApplied[index-distance] {
						reply = clientrpc.AppendSkippedOutcome(reply)
						continue
					}
				}
				extended, mark := clientrpc.BeginOutcome(reply)
				outcome, err := c.handleRequest(serverID, method, entry)
				reply, isApplied[index] = clientrpc.EndOutcome(append(extended, outcome...), mark, err), err == nil || outcome != nil
			}
			return reply, err
		})
	}
	clientrpc.Admin.Handle(server, func(context.Context, *pb.AdminRequest) (*pb.AdminResponse, error) {
		_, err := c.handleRequest(serverID, clientrpc.Admin.Method, nil)
		return &pb.AdminResponse{}, err
	})
	listener, err := c.fabric.GetHost(getHostName(serverID)).Listen(":1")
	require.NoError(c.t, err)
	server.Serve(listener)
	c.t.Cleanup(server.Close)
	c.publishServer(serverID, true)
}

func (c *fakeCluster) restartServer(serverID uint64) {
	c.fabric.CrashHost(getHostName(serverID))
	c.startServer(serverID)
}

// publishDelta applies delta as the next catalog version.
func (c *fakeCluster) publishDelta(delta *pb.CatalogDelta) {
	delta.SinceVersion = c.replica.GetSnapshot().GetVersion()
	delta.Version = delta.SinceVersion + 1
	for _, route := range delta.Routes {
		route.TableId, route.Version, route.Incarnation = c.tableID, delta.Version, route.ServerId
		route.RegionId = uint64(len(route.StartKey)) + binary.BigEndian.Uint64(append(make([]byte, 8), route.StartKey...)[len(route.StartKey):])
	}
	require.NoError(c.t, c.replica.Apply(delta))
}

func (c *fakeCluster) publishServer(serverID uint64, isLive bool) {
	name := getHostName(serverID)
	c.publishDelta(&pb.CatalogDelta{Servers: []*pb.Server{{Id: serverID, Name: name, ClientAddress: name + ":1", Incarnation: serverID, Live: isLive}}})
}

// createTable replaces the table with an empty one under a new id.
func (c *fakeCluster) createTable(splitKeys []string) {
	c.mutex.Lock()
	c.tableID, c.values = c.tableID+1, map[string][]byte{}
	c.mutex.Unlock()
	delta := &pb.CatalogDelta{HasTables: true, Tables: []*pb.Table{{Id: c.tableID, Name: testTableName, State: pb.Table_STATE_READY}}}
	bounds := slices.Concat([]string{""}, splitKeys, []string{""})
	for index := range len(splitKeys) + 1 {
		delta.Routes = append(delta.Routes, &pb.Route{
			StartKey: []byte(bounds[index]), EndKey: []byte(bounds[index+1]), ServerId: uint64(index%testServerCount + 1),
		})
	}
	c.publishDelta(delta)
}

func (c *fakeCluster) assignRange(start, end string, serverID uint64, cause pb.RouteCause) {
	c.publishDelta(&pb.CatalogDelta{Routes: []*pb.Route{{StartKey: []byte(start), EndKey: []byte(end), ServerId: serverID, Cause: cause}}})
}

// recoverServer fences a server after a second, and half a second later assigns
// its regions to the next server, in two batches.
func (c *fakeCluster) recoverServer(serverID uint64) {
	time.Sleep(time.Second)
	c.publishServer(serverID, false)
	time.Sleep(500 * time.Millisecond)
	routes := c.replica.GetSnapshot().ListRoutesOf(serverID, 0)
	for batch := range slices.Chunk(routes, len(routes)/2+1) {
		for _, route := range batch {
			route.ServerId, route.Cause = serverID%testServerCount+1, pb.RouteCause_ROUTE_CAUSE_FAILURE
		}
		c.publishDelta(&pb.CatalogDelta{Routes: batch})
		time.Sleep(20 * time.Millisecond)
	}
}

// interceptOnce replaces the handling of the next request of method.
func (c *fakeCluster) interceptOnce(method rpc.Method, handle func(serverID uint64, serve func() ([]byte, error)) ([]byte, error)) {
	c.setIntercept(func(serverID uint64, actual rpc.Method, serve func() ([]byte, error)) ([]byte, error) {
		if actual != method {
			return serve()
		}
		c.setIntercept(nil)
		return handle(serverID, serve)
	})
}

// dropNextReply resets the connection after the next request of method is served
// and afterServe has run.
func (c *fakeCluster) dropNextReply(method rpc.Method, afterServe func()) {
	c.interceptOnce(method, func(serverID uint64, serve func() ([]byte, error)) ([]byte, error) {
		reply, err := serve()
		afterServe()
		c.fabric.ResetConnections("client", getHostName(serverID))
		return reply, err
	})
}

func (c *fakeCluster) setIntercept(intercept func(uint64, rpc.Method, func() ([]byte, error)) ([]byte, error)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.intercept = intercept
}

func (c *fakeCluster) setIDFloor(floor time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idFloor, c.results = floor.UnixMicro(), map[row.RequestID][]byte{}
}

func (c *fakeCluster) putRows(keys ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range keys {
		c.values[key] = []byte(key)
	}
}

func (c *fakeCluster) getRequestCount(method rpc.Method) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.requests[method]
}

func (c *fakeCluster) handleRequest(serverID uint64, method rpc.Method, payload []byte) ([]byte, error) {
	serve := func() ([]byte, error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		switch method {
		case rpc.MethodGet:
			return c.serveGet(serverID, payload)
		case rpc.MethodScan, rpc.MethodCompactScan:
			return c.serveScan(serverID, payload)
		case rpc.MethodMutate:
			return c.serveMutate(serverID, payload)
		case rpc.MethodDeleteRange:
			return c.serveDeleteRange(serverID, payload)
		default:
			return nil, nil
		}
	}
	c.mutex.Lock()
	intercept := c.intercept
	c.requests[method]++
	c.mutex.Unlock()
	if intercept != nil {
		return intercept(serverID, method, serve)
	}
	return serve()
}

// findOwnedRoute decodes request and returns the route of its target.
func (c *fakeCluster) findOwnedRoute(serverID uint64, request interface{ Decode([]byte) error }, payload []byte, target *clientrpc.Target) (*pb.Route, error) {
	if err := request.Decode(payload); err != nil || target.TableID == clientrpc.SystemTableID {
		return nil, err
	}
	if err := clientrpc.CheckClusterID(target.ClusterID, c.clusterID); err != nil {
		return nil, err
	}
	snapshot := c.replica.GetSnapshot()
	if route := snapshot.FindTargetRoute(*target); route.GetServerId() == serverID {
		return route, nil
	}
	return nil, snapshot.NewRedirectError(*target, true)
}

func (c *fakeCluster) appendRow(page *row.PageBuilder, key string) {
	var builder row.Builder
	var delta row.Delta
	builder.AddCell(&row.Cell{Family: []byte("f"), Qualifier: []byte("q"), Value: c.values[key]})
	builder.Build([]byte(key), &delta)
	page.AppendRow(&delta.Row)
}

func (c *fakeCluster) serveGet(serverID uint64, payload []byte) ([]byte, error) {
	var request clientrpc.GetRequest
	if route, err := c.findOwnedRoute(serverID, &request, payload, &request.Target); err != nil {
		return nil, err
	} else if route == nil {
		return c.replica.GetSnapshot().AppendSystemGet(nil, &request), nil
	}
	var page row.PageBuilder
	if _, found := c.values[string(request.Target.Key)]; found {
		c.appendRow(&page, string(request.Target.Key))
	}
	return page.GetBuffer(), nil
}

func (c *fakeCluster) serveScan(serverID uint64, payload []byte) ([]byte, error) {
	var request clientrpc.ScanRequest
	route, err := c.findOwnedRoute(serverID, &request, payload, &request.Target)
	if err != nil {
		return nil, err
	} else if route == nil {
		return c.replica.GetSnapshot().AppendSystemScan(nil, &request), nil
	}
	clipped := request.Range.Intersect(row.Range{Start: route.StartKey, End: route.EndKey})
	keys := slices.Sorted(maps.Keys(c.values))
	trailer := clientrpc.ScanTrailer{ResumeKey: clipped.End, IsEnd: bytes.Equal(clipped.End, request.Range.End)}
	if request.Reverse {
		slices.Reverse(keys)
		trailer = clientrpc.ScanTrailer{ResumeKey: clipped.Start, IsEnd: bytes.Equal(clipped.Start, request.Range.Start)}
	}
	var page row.PageBuilder
	for _, key := range keys {
		if !clipped.Contains([]byte(key)) {
			continue
		}
		c.appendRow(&page, key)
		if page.GetRowCount() == request.MaxRows {
			trailer.IsEnd, trailer.ResumeKey = false, []byte(key)
			if !request.Reverse {
				trailer.ResumeKey = append(trailer.ResumeKey, 0)
			}
			break
		}
	}
	trailer.RowCount, trailer.CatalogVersion = page.GetRowCount(), c.replica.GetSnapshot().GetVersion()
	trailer.RouteVersion, trailer.RouteCause = route.Version, route.Cause
	return clientrpc.AppendScanTrailer(page.GetBuffer(), trailer), nil
}

func (c *fakeCluster) applyOnce(id row.RequestID, apply func() []byte) ([]byte, error) {
	if id.GetIssueTime() < c.idFloor {
		return nil, clientrpc.NewRequestIDError(c.idFloor)
	}
	if _, found := c.results[id]; !found {
		c.results[id] = apply()
	}
	return c.results[id], nil
}

func (c *fakeCluster) serveMutate(serverID uint64, payload []byte) ([]byte, error) {
	var request clientrpc.MutateRequest
	if _, err := c.findOwnedRoute(serverID, &request, payload, &request.Target); err != nil {
		return nil, err
	}
	key, operation := string(request.Target.Key), request.Mutation.Operations[0]
	if string(operation.Family) != "f" {
		return nil, rpc.Errorf(rpc.CodeNotFound, "no family %q", operation.Family)
	}
	return c.applyOnce(request.ID, func() []byte {
		value := bytes.Clone(operation.Value)
		switch old := c.values[key]; operation.Kind {
		case row.Append:
			value = slices.Concat(old, value)
		case row.Increment:
			value = binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(append(old, make([]byte, 8)...))+uint64(operation.Amount))
		}
		c.values[key] = value
		return (&row.Result{Cells: []row.Cell{{Value: value}}}).Append(nil)
	})
}

func (c *fakeCluster) serveDeleteRange(serverID uint64, payload []byte) ([]byte, error) {
	var request clientrpc.DeleteRangeRequest
	route, err := c.findOwnedRoute(serverID, &request, payload, &request.Target)
	if err != nil {
		return nil, err
	}
	return c.applyOnce(request.ID, func() []byte {
		clipped := request.Range.Intersect(row.Range{Start: route.StartKey, End: route.EndKey})
		maps.DeleteFunc(c.values, func(key string, _ []byte) bool { return clipped.Contains([]byte(key)) })
		return bytes.Clone(clipped.End)
	})
}

// formatKeys returns count ascending keys, which are step apart.
func formatKeys(count, step int) []string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprintf("%06d", (index+1)*step)
	}
	return keys
}

func requireValue(t *testing.T, table *Table, key, expectedValue string) {
	t.Helper()
	actual, err := table.Get(t.Context(), []byte(key), nil)
	require.NoError(t, err)
	require.Equal(t, expectedValue, string(actual.GetValue("f", "q")))
}

func scanKeys(t *testing.T, table *Table, keys Range, options ScanOptions, afterRow func(rowCount int)) []string {
	t.Helper()
	actual := []string{}
	for current, err := range table.Scan(t.Context(), keys, options) {
		require.NoError(t, err)
		actual = append(actual, string(current.Key))
		if afterRow != nil {
			afterRow(len(actual))
		}
	}
	return actual
}
