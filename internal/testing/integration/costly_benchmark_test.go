package integration

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
)

const (
	// probeSeedVariable makes the test binary run runLatencyProbe. In the process of the
	// load, the probe would measure the garbage collection of that process.
	probeSeedVariable = "REGIONDB_TEST_PROBE_SEED"
	costlyTableName   = "costly"
)

// BenchmarkCostlyLoad runs each load against one region whose owner has a full block cache.
// It reports the peak memory of the servers, and the latency of another table of that owner.
func BenchmarkCostlyLoad(b *testing.B) {
	for _, memoryMiB := range []int{128, 256, 512} {
		for _, load := range costlyLoads {
			b.Run(fmt.Sprintf("%d/%s", memoryMiB, load.name), func(b *testing.B) {
				f := newCostlyFixture(b, memoryMiB)
				if load.prepare != nil {
					load.prepare(f)
				}
				stopProbe := f.startLatencyProbe()
				for b.Loop() {
					load.run(f)
				}
				getP99, putP99 := stopProbe()
				b.ReportMetric(1000*getP99.Seconds(), "get-p99-ms")
				b.ReportMetric(1000*putP99.Seconds(), "put-p99-ms")
				b.ReportMetric(float64(f.refusalCount.Load()), "refusals")
				b.ReportMetric(float64(f.getPeakBytes()>>20), "peak-MiB")
			})
		}
	}
}

type costlyFixture struct {
	*fixture
	ctx          context.Context
	costlyTable  *client.Table
	owner        localcluster.Node
	randomBytes  []byte
	refusalCount atomic.Int64
}

func newCostlyFixture(b testing.TB, memoryMiB int) *costlyFixture {
	f := &costlyFixture{fixture: newFixture(b, localcluster.Options{ServerCount: 4, CoordinatorCount: 1, MemoryMiB: memoryMiB, Gateway: true})}
	ctx, cancel := context.WithTimeout(b.Context(), 3*time.Minute)
	b.Cleanup(cancel)
	f.ctx, f.costlyTable, f.randomBytes = ctx, f.client.Table(costlyTableName), make([]byte, 16e6)
	_, _ = rand.Read(f.randomBytes)
	require.NoError(b, f.client.CreateTable(ctx, client.TableSpec{Name: costlyTableName, Families: []client.Family{{Name: family}, {Name: "newest", MaxVersions: 1}}}))
	var err error
	f.owner, err = f.GetNode(f.findOwner(formatKey(0, 0)))
	require.NoError(b, err)
	require.NoError(b, f.costlyTable.MoveRegion(ctx, []byte("a"), f.owner.Name))

	rowCount := (memoryMiB - 64) * 70
	f.writeBulkRows("cached", rowCount, 2)
	f.flushTable()
	f.runCalls(rowCount, 8, func(index int) error { return f.getRow(formatCostlyKey("cached", index), nil) })
	return f
}

func formatCostlyKey(prefix string, index int) []byte {
	return fmt.Appendf(nil, "%s%07d", prefix, index)
}

// runCalls counts the refusals for lack of memory, and fails at any other error.
func (f *costlyFixture) runCalls(callCount, concurrency int, call func(index int) error) {
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range callCount {
		group.Go(func() error {
			err := call(index)
			if err != nil && (strings.Contains(err.Error(), "--memory-mib") || status.Code(err) == codes.Unavailable) {
				f.refusalCount.Add(1)
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		f.t.Error(err)
	}
}

// getPeakBytes also checks that no server was fenced.
func (f *costlyFixture) getPeakBytes() (peakBytes uint64) {
	for _, name := range append(f.ListServerNames(), localcluster.GatewayName) {
		usage, err := f.GetUsage(name)
		output, readErr := os.ReadFile(f.GetLogPath(name))
		require.NoError(f.t, errors.Join(err, readErr))
		require.NotContains(f.t, string(output), "ending incarnation")
		if f.IsNodeRunning(name) { // The peak of an ended process includes that of its parent.
			peakBytes = max(peakBytes, usage.PeakRSSBytes)
		}
	}
	return peakBytes
}

func (f *fixture) startLatencyProbe() (stopProbe func() (getP99, putP99 time.Duration)) {
	var output bytes.Buffer
	probe := exec.CommandContext(f.t.Context(), os.Args[0])
	probe.Env, probe.Stdout, probe.Stderr = []string{probeSeedVariable + "=" + strings.Join(f.GetSeeds(), ",")}, &output, os.Stderr
	input, err := probe.StdinPipe()
	require.NoError(f.t, errors.Join(err, probe.Start()))
	return func() (getP99, putP99 time.Duration) {
		require.NoError(f.t, errors.Join(input.Close(), probe.Wait()))
		_, err := fmt.Fscan(&output, &getP99, &putP99)
		require.NoError(f.t, err)
		return getP99, putP99
	}
}

// runLatencyProbe starts a get and a put every 2 ms until its input ends, and prints the
// 99th percentile of each in nanoseconds.
func runLatencyProbe(seeds string) {
	opened, err := client.Open(client.Config{Seeds: strings.Split(seeds, ",")})
	if err != nil {
		log.Fatal(err)
	}
	ctx, table, key := context.Background(), opened.Table(tableName), formatKey(0, 0)
	calls := []func() error{
		func() error { _, err := table.Get(ctx, key, nil); return err },
		func() error { _, err := table.Mutate(ctx, client.NewMutation(key).Set(family, "q", key)); return err },
	}
	inputContext, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, os.Stdin)
	}()
	var mutex sync.Mutex
	var pending sync.WaitGroup
	latencies := make([][]time.Duration, len(calls))
	for isRunning := true; isRunning; isRunning = clock.Sleep(inputContext, 2*time.Millisecond) {
		for index, call := range calls {
			pending.Go(func() {
				start := time.Now()
				if err := call(); err != nil {
					log.Fatal(err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				latencies[index] = append(latencies[index], time.Since(start))
			})
		}
	}
	pending.Wait()
	for _, samples := range latencies {
		slices.Sort(samples)
		fmt.Println(samples[len(samples)*99/100].Nanoseconds())
	}
}
