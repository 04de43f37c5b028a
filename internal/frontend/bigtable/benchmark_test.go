package bigtable

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/mem"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/localcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/localcluster/localclustertest"
)

// The benchmark's rows have eight cells of eight bytes.
const benchmarkRowCount, benchmarkBatchSize, benchmarkScanSize = 90_000, 500, 5000

var benchmarkQualifiers = []string{"amps", "flags", "hertz", "kvarh", "kw", "kwh", "phase", "volts"}

// costBenchmark is a cluster of processes, reached through both APIs.
type costBenchmark struct {
	cluster *localcluster.Cluster
	native  *client.Table
	servers []stubs
}

// BenchmarkCPU reports the servers' CPU time per row. The cost of a forwarding
// hop is the caller's CPU time in native-echo, and that of a gRPC echo the
// servers' in ping.
func BenchmarkCPU(b *testing.B) {
	c := costBenchmark{cluster: localclustertest.StartCluster(b, localcluster.Options{ServerCount: 3})}
	for _, node := range c.cluster.ListNodes() {
		if node.Role == localcluster.RoleServer {
			c.servers = append(c.servers, dialStubs(b, node.BigtableAddress))
		}
	}
	c.servers[0].createTable(b)
	opened, err := c.cluster.OpenClient()
	require.NoError(b, err)
	defer opened.Close()
	c.native = opened.Table(tableID)
	require.NoError(b, c.native.Alter(b.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "a", MaxVersions: 1}}}))
	for first := 0; first < benchmarkRowCount; first += benchmarkBatchSize {
		require.NoError(b, c.writeNative(b.Context(), stubs{}, first))
	}
	require.NoError(b, c.native.Flush(b.Context()))
	for _, callerCount := range []int{1, 48} {
		c.measureCost(b, "native-echo", callerCount, 1, c.echoNative)
		c.measureCost(b, "native-get", callerCount, 1, c.getNative)
		c.measureCost(b, "ping", callerCount, 1, pingAdapter)
		c.measureCost(b, "get", callerCount, 1, getThroughAdapter)
	}
	c.measureCost(b, "native-scan", 4, benchmarkScanSize, c.scanNative)
	c.measureCost(b, "scan", 4, benchmarkScanSize, scanThroughAdapter)
	c.measureCost(b, "native-write", 4, benchmarkBatchSize, c.writeNative)
	c.measureCost(b, "write", 4, benchmarkBatchSize, writeThroughAdapter)
}

// measureCost runs call, which handles rowCount rows from the row with index first.
func (c *costBenchmark) measureCost(b *testing.B, name string, callerCount, rowCount int, call func(ctx context.Context, server stubs, first int) error) {
	b.Run(fmt.Sprintf("%s/callers=%d", name, callerCount), func(b *testing.B) {
		serverStart, callerStart := c.getCPUTimes(b)
		var callCount atomic.Int64
		var callers errgroup.Group
		for range callerCount {
			callers.Go(func() (err error) {
				for err == nil && callCount.Add(1) <= int64(b.N) {
					err = call(b.Context(), c.servers[rand.IntN(len(c.servers))], rand.IntN(max(benchmarkRowCount-rowCount, 1)))
				}
				return err
			})
		}
		require.NoError(b, callers.Wait())
		serverEnd, callerEnd := c.getCPUTimes(b)
		b.ReportMetric(float64(serverEnd-serverStart)/float64(b.N*rowCount), "server-ns/row")
		b.ReportMetric(float64(callerEnd-callerStart)/float64(b.N*rowCount), "caller-ns/row")
		b.ReportMetric(float64(b.N*rowCount)/b.Elapsed().Seconds(), "rows/s")
	})
}

func (c *costBenchmark) getCPUTimes(b *testing.B) (servers, caller time.Duration) {
	for _, node := range c.cluster.ListNodes() {
		if node.Role == localcluster.RoleServer {
			usage, err := c.cluster.GetUsage(node.Name)
			require.NoError(b, err)
			servers += time.Duration(usage.CPUSeconds * float64(time.Second))
		}
	}
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return servers, time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func formatBenchmarkKey(index int) []byte { return fmt.Appendf(nil, "k%05d#1767225600", index) }

func checkCount(subject string, count, expectedCount int, err error) error {
	if err == nil && count != expectedCount {
		return fmt.Errorf("got %d %s, expected %d", count, subject, expectedCount)
	}
	return err
}

func (c *costBenchmark) echoNative(ctx context.Context, _ stubs, index int) error {
	return c.native.Echo(ctx, formatBenchmarkKey(index), 32, 160, new(client.Buffer))
}

func (c *costBenchmark) getNative(ctx context.Context, _ stubs, index int) error {
	stored, err := c.native.Get(ctx, formatBenchmarkKey(index), nil)
	return checkCount("cells", len(stored.Cells), len(benchmarkQualifiers), err)
}

func (c *costBenchmark) scanNative(ctx context.Context, _ stubs, first int) error {
	rowCount := 0
	for _, err := range c.native.Scan(ctx, client.Range{Start: formatBenchmarkKey(first)}, client.ScanOptions{Limit: benchmarkScanSize}) {
		rowCount++
		if err != nil {
			return err
		}
	}
	return checkCount("rows", rowCount, benchmarkScanSize, nil)
}

func (c *costBenchmark) writeNative(ctx context.Context, _ stubs, first int) error {
	mutations, value := make([]*client.Mutation, benchmarkBatchSize), fmt.Appendf(nil, "%08d", first)
	for index := range mutations {
		mutations[index] = client.NewMutation(formatBenchmarkKey(first + index))
		for _, qualifier := range benchmarkQualifiers {
			mutations[index].Set("a", qualifier, value)
		}
	}
	_, err := c.native.MutateBatch(ctx, mutations)
	return err
}

func pingAdapter(ctx context.Context, server stubs, _ int) error {
	_, err := server.data.PingAndWarm(ctx, &bigtablepb.PingAndWarmRequest{Name: instanceName})
	return err
}

func readThroughAdapter(ctx context.Context, server stubs, rows *bigtablepb.RowSet, rowCount int) error {
	responses, err := receiveAll(server.data.ReadRows(ctx, &bigtablepb.ReadRowsRequest{TableName: tableName, Rows: rows, RowsLimit: int64(rowCount)}))
	chunkCount := 0
	for _, response := range responses {
		chunkCount += len(response.Chunks)
	}
	return checkCount("cells", chunkCount, rowCount*len(benchmarkQualifiers), err)
}

func getThroughAdapter(ctx context.Context, server stubs, index int) error {
	return readThroughAdapter(ctx, server, &bigtablepb.RowSet{RowKeys: [][]byte{formatBenchmarkKey(index)}}, 1)
}

func scanThroughAdapter(ctx context.Context, server stubs, first int) error {
	keys := &bigtablepb.RowRange{StartKey: &bigtablepb.RowRange_StartKeyClosed{StartKeyClosed: formatBenchmarkKey(first)}}
	return readThroughAdapter(ctx, server, &bigtablepb.RowSet{RowRanges: []*bigtablepb.RowRange{keys}}, benchmarkScanSize)
}

func writeThroughAdapter(ctx context.Context, server stubs, first int) error {
	var operations []*bigtablepb.Mutation
	for _, qualifier := range benchmarkQualifiers {
		operations = append(operations, &bigtablepb.Mutation{Mutation: &bigtablepb.Mutation_SetCell_{SetCell: &bigtablepb.Mutation_SetCell{
			FamilyName: "a", ColumnQualifier: []byte(qualifier), TimestampMicros: serverTimestamp, Value: fmt.Appendf(nil, "%08d", first),
		}}})
	}
	request := &bigtablepb.MutateRowsRequest{TableName: tableName}
	for index := range benchmarkBatchSize {
		request.Entries = append(request.Entries, &bigtablepb.MutateRowsRequest_Entry{RowKey: formatBenchmarkKey(first + index), Mutations: operations})
	}
	responses, err := receiveAll(server.data.MutateRows(ctx, request))
	successCount := 0
	for _, response := range responses {
		for _, entry := range response.Entries {
			if entry.Status.GetCode() == 0 {
				successCount++
			}
		}
	}
	return checkCount("successes", successCount, benchmarkBatchSize, err)
}

type discardingStream struct {
	bigtablepb.Bigtable_ReadRowsServer
}

func (discardingStream) SendMsg(message any) error {
	message.(mem.Buffer).Free()
	return nil
}

// BenchmarkSendRow measures the adapter's own work for each row of a scan.
func BenchmarkSendRow(b *testing.B) {
	stored := client.Row{Key: formatBenchmarkKey(0)}
	for _, qualifier := range benchmarkQualifiers {
		stored.Cells = append(stored.Cells, client.Cell{Family: []byte("a"), Qualifier: []byte(qualifier), Timestamp: 1767225600e6, Value: make([]byte, 8)})
	}
	reader := rowReader{readMemory: readMemory{readScratch: &readScratch{}}, writer: chunkWriter{sendQueue: newSendQueue(discardingStream{})}}
	for b.Loop() {
		if err := reader.sendRow(b.Context(), stored); err != nil {
			b.Fatal(err)
		}
	}
}
