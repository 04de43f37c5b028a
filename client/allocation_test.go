//go:build !race

package client

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const constantPageRowCount, constantBatchSize = 1000, 500

// buildPage returns rowCount rows of eight columns.
func buildPage(rowCount int) []byte {
	var page row.PageBuilder
	for index := range rowCount {
		var builder row.Builder
		var delta row.Delta
		for column := range 8 {
			builder.AddCell(&row.Cell{Family: []byte("m"), Qualifier: fmt.Append(nil, "c", column), Value: make([]byte, 16)})
		}
		builder.Build(fmt.Appendf(nil, "%021d", index), &delta)
		page.AppendRow(&delta.Row)
	}
	return page.GetBuffer()
}

// startConstantServer returns the loopback address of a server that has 8,000
// regions and constant replies, and does not allocate.
func startConstantServer(t testing.TB) string {
	listener, err := transport.TCP{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	delta := &pb.CatalogDelta{
		Version: 9000, HasTables: true, Tables: []*pb.Table{{Id: 1, Name: testTableName, State: pb.Table_STATE_READY}},
		Servers: []*pb.Server{{Id: 1, ClientAddress: listener.Addr().String(), Live: true}},
	}
	for index := range 8000 {
		delta.Routes = append(delta.Routes, &pb.Route{
			TableId: 1, ServerId: 1, Version: int64(index + 1),
			StartKey: fmt.Appendf(nil, "%010d", index), EndKey: fmt.Appendf(nil, "%010d", index+1),
		})
	}
	replica := catalog.NewReplica()
	require.NoError(t, replica.Apply(delta))
	server := rpc.NewServer(slog.New(slog.DiscardHandler))
	catalog.NewService(catalog.ServiceConfig{Replica: replica}).Register(server)
	for method, reply := range map[rpc.Method][]byte{
		rpc.MethodGet:         buildPage(1),
		rpc.MethodMutate:      new(row.Result).Append(nil),
		rpc.MethodCompactScan: clientrpc.AppendScanTrailer(buildPage(constantPageRowCount), clientrpc.ScanTrailer{IsEnd: true, RowCount: constantPageRowCount}),
	} {
		server.Handle(method, func(call *rpc.Call) { call.Reply(reply) })
	}
	for method, outcome := range map[rpc.Method][]byte{rpc.MethodMultiGet: buildPage(1), rpc.MethodMutateBatch: new(row.Result).Append(nil)} {
		var reply []byte
		for range constantBatchSize {
			extended, mark := clientrpc.BeginOutcome(reply)
			reply = clientrpc.EndOutcome(append(extended, outcome...), mark, nil)
		}
		server.Handle(method, func(call *rpc.Call) { call.Reply(reply) })
	}
	server.Serve(listener)
	t.Cleanup(server.Close)
	return listener.Addr().String()
}

// openWarmOperations opens a client and returns operations that have run once.
func openWarmOperations(t testing.TB, address string) map[string]func() {
	client, err := Open(Config{Seeds: []string{address}})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	table, key := client.Table(testTableName), []byte("0000004000#1700000000")
	var buffer Buffer
	var mutation Mutation
	failOnError := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx := context.Background()
	operations := map[string]func(){
		"get": func() {
			_, err := table.GetInto(ctx, key, nil, &buffer)
			failOnError(err)
		},
		"mutate": func() {
			_, err := table.Mutate(ctx, mutation.Reset(key).Set("m", "c0", key))
			failOnError(err)
		},
		"scan of 1000 owned rows": func() {
			for _, err := range table.Scan(ctx, Range{Start: key}, ScanOptions{}) {
				failOnError(err)
			}
		},
		"scan of 1000 rows": func() {
			for _, err := range table.WithRowReuse().Scan(ctx, Range{Start: key}, ScanOptions{}) {
				failOnError(err)
			}
		},
	}
	for _, operation := range operations {
		operation()
	}
	return operations
}

func BenchmarkBatch(b *testing.B) {
	client, err := Open(Config{Seeds: []string{startConstantServer(b)}})
	require.NoError(b, err)
	defer client.Close()
	table, keys, mutations := client.Table(testTableName), make([][]byte, constantBatchSize), make([]*Mutation, constantBatchSize)
	for index := range keys {
		keys[index] = fmt.Appendf(nil, "0000004000#%010d", index)
		mutations[index] = NewMutation(keys[index]).Set("m", "c0", keys[index])
	}
	b.Run("multi-get", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			_, err := table.MultiGet(b.Context(), keys, nil)
			require.NoError(b, err)
		}
	})
	b.Run("mutate", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			_, err := table.MutateBatch(b.Context(), mutations)
			require.NoError(b, err)
		}
	})
}

func TestWarmOperationsAllocateNothingPerRow(t *testing.T) {
	operations := openWarmOperations(t, startConstantServer(t))
	require.LessOrEqual(t, testing.AllocsPerRun(200, operations["get"]), 2.0)
	require.LessOrEqual(t, testing.AllocsPerRun(200, operations["scan of 1000 rows"]), 10.0)
	require.LessOrEqual(t, testing.AllocsPerRun(200, operations["scan of 1000 owned rows"]), 120.0)
}

func BenchmarkOperation(b *testing.B) {
	for name, operation := range openWarmOperations(b, startConstantServer(b)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				operation()
			}
		})
	}
}

func BenchmarkColdStart(b *testing.B) {
	address := startConstantServer(b)
	measureHeap := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	initialBytes := measureHeap()
	b.ReportAllocs()
	for b.Loop() {
		openWarmOperations(b, address)
	}
	b.ReportMetric((measureHeap()-initialBytes)/float64(b.N), "retained-B/client")
}
