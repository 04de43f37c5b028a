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
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/localclustertest"
)

var benchmarkQualifiers = []string{"amps", "flags", "hertz", "kvarh", "kw", "kwh", "phase", "volts"}

// benchmarkShape describes a table whose rows have eight cells, and its calls.
type benchmarkShape struct{ valueBytes, rowCount, scanSize, batchSize int }

// costBenchmark is a cluster of processes, reached through both APIs.
type costBenchmark struct {
	benchmarkShape
	cluster *localcluster.Cluster
	opened  *client.Client
	native  *client.Table
	gateway stubs
}

func startCostBenchmark(b *testing.B, serverCount int) *costBenchmark {
	cluster := localclustertest.StartCluster(b, localcluster.Options{ServerCount: serverCount, Gateway: true})
	opened, err := cluster.OpenClient()
	require.NoError(b, err)
	b.Cleanup(func() { opened.Close() })
	return &costBenchmark{cluster: cluster, opened: opened, native: opened.Table(tableID), gateway: dialStubs(b, cluster.GetGatewayAddress())}
}

// BenchmarkCPU reports the CPU time per row of the servers, the gateway and the caller.
// The cost of a forwarding hop is the caller's time in native-echo, and that of a gRPC
// echo the gateway's in ping.
func BenchmarkCPU(b *testing.B) {
	for _, shape := range []benchmarkShape{{8, 90_000, 5000, 500}, {8 << 10, 900, 100, 20}} {
		b.Run(fmt.Sprint("value-bytes=", shape.valueBytes), func(b *testing.B) {
			c := startCostBenchmark(b, 3)
			c.benchmarkShape = shape
			require.NoError(b, c.opened.CreateTable(b.Context(), client.TableSpec{
				Name: tableID, Families: []client.Family{{Name: "a", MaxVersions: 1}},
				SplitKeys: [][]byte{formatBenchmarkKey(c.rowCount / 3), formatBenchmarkKey(c.rowCount * 2 / 3)},
			}))
			for first := 0; first < c.rowCount; first += c.batchSize {
				require.NoError(b, c.writeNative(b.Context(), first))
			}
			require.NoError(b, c.native.Flush(b.Context()))
			for _, callerCount := range []int{1, 48} {
				c.measureCost(b, "native-echo", callerCount, 1, c.echoNative)
				c.measureCost(b, "native-get", callerCount, 1, c.getNative)
				c.measureCost(b, "ping", callerCount, 1, c.pingGateway)
				c.measureCost(b, "get", callerCount, 1, c.getThroughGateway)
			}
			c.measureCost(b, "native-scan", 4, c.scanSize, c.scanNative)
			c.measureCost(b, "scan", 4, c.scanSize, c.scanThroughGateway)
			c.measureCost(b, "native-write", 4, c.batchSize, c.writeNative)
			c.measureCost(b, "write", 4, c.batchSize, c.writeThroughGateway)
		})
	}
}

// measureCost runs call, which handles rowCount rows from the row with index first.
func (c *costBenchmark) measureCost(b *testing.B, name string, callerCount, rowCount int, call func(ctx context.Context, first int) error) {
	b.Run(fmt.Sprintf("%s/callers=%d", name, callerCount), func(b *testing.B) {
		startSeconds := c.getCPUSeconds(b)
		var callCount atomic.Int64
		var callers errgroup.Group
		for range callerCount {
			callers.Go(func() (err error) {
				for err == nil && callCount.Add(1) <= int64(b.N) {
					err = call(b.Context(), rand.IntN(max(c.rowCount-rowCount, 1)))
				}
				return err
			})
		}
		require.NoError(b, callers.Wait())
		for role, seconds := range c.getCPUSeconds(b) {
			b.ReportMetric(1e9*(seconds-startSeconds[role])/float64(b.N*rowCount), role+"-ns/row")
		}
		b.ReportMetric(float64(b.N*rowCount)/b.Elapsed().Seconds(), "rows/s")
	})
}

func (c *costBenchmark) getCPUSeconds(b *testing.B) (byRole map[string]float64) {
	var own syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &own))
	byRole = map[string]float64{"caller": time.Duration(own.Utime.Nano() + own.Stime.Nano()).Seconds()}
	for _, node := range append(c.cluster.ListNodes(), localcluster.Node{Name: localcluster.GatewayName, Role: localcluster.RoleGateway}) {
		if node.Role != localcluster.RoleCoordinator {
			usage, err := c.cluster.GetUsage(node.Name)
			require.NoError(b, err)
			byRole[node.Role] += usage.CPUSeconds
		}
	}
	return byRole
}

func formatBenchmarkKey(index int) []byte { return fmt.Appendf(nil, "k%05d#1767225600", index) }

func checkCount(subject string, count, expectedCount int, err error) error {
	if err == nil && count != expectedCount {
		return fmt.Errorf("got %d %s, expected %d", count, subject, expectedCount)
	}
	return err
}

func (c *costBenchmark) echoNative(ctx context.Context, index int) error {
	return extension.Echo(c.native, ctx, formatBenchmarkKey(index), 32, 160, new(client.Buffer))
}

func (c *costBenchmark) getNative(ctx context.Context, index int) error {
	stored, err := c.native.Get(ctx, formatBenchmarkKey(index), nil)
	return checkCount("cells", len(stored.Cells), len(benchmarkQualifiers), err)
}

func (c *costBenchmark) scanNative(ctx context.Context, first int) error {
	rowCount := 0
	for _, err := range c.native.Scan(ctx, client.Range{Start: formatBenchmarkKey(first)}, client.ScanOptions{Limit: c.scanSize}) {
		rowCount++
		if err != nil {
			return err
		}
	}
	return checkCount("rows", rowCount, c.scanSize, nil)
}

func (c *costBenchmark) writeNative(ctx context.Context, first int) error {
	mutations, value := make([]*client.Mutation, c.batchSize), fmt.Appendf(nil, "%0*d", c.valueBytes, first)
	for index := range mutations {
		mutations[index] = client.NewMutation(formatBenchmarkKey(first + index))
		for _, qualifier := range benchmarkQualifiers {
			mutations[index].Set("a", qualifier, value)
		}
	}
	_, err := c.native.MutateBatch(ctx, mutations)
	return err
}

func (c *costBenchmark) pingGateway(ctx context.Context, _ int) error {
	_, err := c.gateway.data.PingAndWarm(ctx, &bigtablepb.PingAndWarmRequest{Name: instanceName})
	return err
}

func (c *costBenchmark) readThroughGateway(ctx context.Context, rows *bigtablepb.RowSet, rowCount int) error {
	responses, err := receiveAll(c.gateway.data.ReadRows(ctx, &bigtablepb.ReadRowsRequest{TableName: tableName, Rows: rows, RowsLimit: int64(rowCount)}))
	chunkCount := 0
	for _, response := range responses {
		chunkCount += len(response.Chunks)
	}
	return checkCount("cells", chunkCount, rowCount*len(benchmarkQualifiers), err)
}

func (c *costBenchmark) getThroughGateway(ctx context.Context, index int) error {
	return c.readThroughGateway(ctx, &bigtablepb.RowSet{RowKeys: [][]byte{formatBenchmarkKey(index)}}, 1)
}

func (c *costBenchmark) scanThroughGateway(ctx context.Context, first int) error {
	keys := &bigtablepb.RowRange{StartKey: &bigtablepb.RowRange_StartKeyClosed{StartKeyClosed: formatBenchmarkKey(first)}}
	return c.readThroughGateway(ctx, &bigtablepb.RowSet{RowRanges: []*bigtablepb.RowRange{keys}}, c.scanSize)
}

func (c *costBenchmark) writeThroughGateway(ctx context.Context, first int) error {
	var operations []*bigtablepb.Mutation
	for _, qualifier := range benchmarkQualifiers {
		operations = append(operations, &bigtablepb.Mutation{Mutation: &bigtablepb.Mutation_SetCell_{SetCell: &bigtablepb.Mutation_SetCell{
			FamilyName: "a", ColumnQualifier: []byte(qualifier), TimestampMicros: serverTimestamp, Value: fmt.Appendf(nil, "%0*d", c.valueBytes, first),
		}}})
	}
	request := &bigtablepb.MutateRowsRequest{TableName: tableName}
	for index := range c.batchSize {
		request.Entries = append(request.Entries, &bigtablepb.MutateRowsRequest_Entry{RowKey: formatBenchmarkKey(first + index), Mutations: operations})
	}
	responses, err := receiveAll(c.gateway.data.MutateRows(ctx, request))
	successCount := 0
	for _, response := range responses {
		for _, entry := range response.Entries {
			if entry.Status.GetCode() == 0 {
				successCount++
			}
		}
	}
	return checkCount("successes", successCount, c.batchSize, err)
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
