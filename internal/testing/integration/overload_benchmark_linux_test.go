package integration

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
)

var (
	overloadFactor      = flag.Float64("overload-factor", 5, "offered load of BenchmarkOverload, as a multiple of the capacity")
	overloadDuration    = flag.Duration("overload-duration", 12*time.Second, "duration of that load")
	overloadTimeout     = flag.Duration("overload-timeout", 5*time.Second, "timeout of its calls; 0 for none")
	overloadClientCount = flag.Int("overload-clients", 64, "number of its clients")
	overloadCoreCount   = flag.Int("overload-cores", 0, "cores of each of its servers, and of its gateway; 0 puts all nodes on one core")
)

const (
	overloadRowsPerRegion = 20_000
	// maxPendingCount bounds the calls in flight. Further ones are not offered.
	maxPendingCount = 400_000
)

// startCall calls onDone once, on another goroutine, with the error of a call or of its check.
type startCall func(ctx context.Context, clientIndex int, onDone func(error))

func runOnGoroutine(call func(ctx context.Context, clientIndex int) error) startCall {
	return func(ctx context.Context, clientIndex int, onDone func(error)) {
		go func() { onDone(call(ctx, clientIndex)) }()
	}
}

// BenchmarkOverload offers each kind of call at a multiple of the capacity, the best rate of closed loops with up to 200 ms of work in flight.
// The nodes have the first cores and the callers get the others. It reports the goodput of the load's
// second half, the latency of gets beside it from this process and from another, and that of the same calls from 2 s after it. Goodput and the offered load are
// relative to the highest rate seen, because the open loop can exceed the closed ones. See journal/goodput.md.
func BenchmarkOverload(b *testing.B) {
	cores, ownPID := listAllowedCores(b), strconv.Itoa(os.Getpid())
	defer pinProcess(b, ownPID, cores...)
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	for _, kind := range []string{"get", "put", "multi_get", "batch", "scan", "count", "aggregate", "gateway_get", "gateway_frames", "gateway_put_frames", "gateway_batch", "gateway_scan"} {
		b.Run(kind, func(b *testing.B) {
			pinProcess(b, ownPID, cores[:min(len(cores), cmp.Or(*overloadCoreCount, 4))]...) // The nodes get that many processors.
			f := newFixture(b, localcluster.Options{ServerCount: 3, Gateway: strings.HasPrefix(kind, "gateway")})
			require.NoError(b, f.writeBatch(writerCount*overloadRowsPerRegion, func(index int) *client.Mutation {
				return newRowMutation(getSpreadKey(index), 1).Set(family, "n", []byte("1.5"))
			}))
			tables := make([]*client.Table, *overloadClientCount)
			for index := range tables {
				tables[index] = f.openClient().Table(tableName).WithRowReuse()
			}
			pinProcess(b, ownPID, f.assignCores(cores)...)
			f.measureOverload(b, f.newOverloadCall(kind, tables), f.newOverloadCall("get", tables))
		})
	}
}

func listAllowedCores(t testing.TB) (cores []string) {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	require.GreaterOrEqual(t, len(cores), 3, "cores for the nodes and the callers")
	return cores
}

func pinProcess(t testing.TB, pid string, cores ...string) {
	// taskset fails if a thread ends meanwhile.
	require.Eventually(t, func() bool {
		return exec.Command("taskset", "-a", "-p", "-c", strings.Join(cores, ","), pid).Run() == nil
	}, waitTimeout, time.Millisecond)
}

func (f *fixture) pinNodes(cores []string, names ...string) {
	for _, name := range names {
		node, err := f.GetNode(name)
		require.NoError(f.t, err)
		pids, err := exec.Command("pgrep", "-g", strconv.Itoa(node.PID)).Output()
		require.NoError(f.t, err)
		for pid := range strings.FieldsSeq(string(pids)) {
			pinProcess(f.t, pid, cores...)
		}
	}
}

// assignCores pins the nodes, and returns the cores that remain.
func (f *fixture) assignCores(cores []string) []string {
	names := slices.Concat(f.ListServerNames(), f.ListGatewayNames())
	if *overloadCoreCount == 0 {
		f.pinNodes(cores[:1], append(names, f.ListCoordinatorNames()...)...)
		return cores[1:]
	}
	require.Greater(f.t, len(cores), len(names)**overloadCoreCount, "cores for the nodes and the callers")
	for _, name := range names {
		f.pinNodes(cores[:*overloadCoreCount], name)
		cores = cores[*overloadCoreCount:]
	}
	f.pinNodes(cores, f.ListCoordinatorNames()...)
	return cores
}

// openLoop starts calls at a fixed rate, whatever their latency.
type openLoop struct {
	pendingCount, offeredCount, successCount, failureCount atomic.Int64
	mutex                                                  sync.Mutex
	latencies                                              []time.Duration
}

func newOverloadContext(b *testing.B) (context.Context, context.CancelFunc) {
	if *overloadTimeout == 0 {
		return b.Context(), func() {}
	}
	return context.WithTimeout(context.Background(), *overloadTimeout)
}

func (l *openLoop) offerCalls(b *testing.B, call startCall, rate float64, duration time.Duration) {
	const ratePerDispatcher = 20_000
	var dispatchers sync.WaitGroup
	dispatcherCount := 1 + int(rate/ratePerDispatcher)
	for range dispatcherCount {
		dispatchers.Go(func() { l.dispatchCalls(b, call, rate/float64(dispatcherCount), duration) })
	}
	dispatchers.Wait()
}

func (l *openLoop) dispatchCalls(b *testing.B, call startCall, rate float64, duration time.Duration) {
	start := time.Now()
	for offset := 0.0; offset < duration.Seconds() && time.Since(start) < duration; offset += rand.ExpFloat64() / rate {
		if delay := time.Duration(offset*float64(time.Second)) - time.Since(start); delay > 500*time.Microsecond {
			time.Sleep(delay)
		}
		if l.pendingCount.Load() >= maxPendingCount {
			continue
		}
		l.pendingCount.Add(1)
		l.offeredCount.Add(1)
		ctx, cancel := newOverloadContext(b)
		startTime := time.Now()
		call(ctx, rand.IntN(*overloadClientCount), func(err error) {
			cancel()
			defer l.pendingCount.Add(-1)
			if err == nil {
				l.successCount.Add(1)
			} else if l.failureCount.Add(1); errors.Is(err, errWrongReply) {
				b.Error(err)
			}
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.latencies = append(l.latencies, time.Since(startTime))
		})
	}
}

// getPercentile waits for the calls, and returns milliseconds.
func (l *openLoop) getPercentile(percent int) float64 {
	for l.pendingCount.Load() > 0 {
		time.Sleep(10 * time.Millisecond)
	}
	slices.Sort(l.latencies)
	return l.latencies[len(l.latencies)*percent/100].Seconds() * 1000
}

// measureCapacity returns the calls a second of a closed loop. They have the timeout of the load, which costs a gateway timers.
func measureCapacity(b *testing.B, call startCall, callerCount int) float64 {
	const warmupDuration, duration = time.Second, 3 * time.Second
	var callers sync.WaitGroup
	var successCount atomic.Int64
	start := time.Now()
	for index := range callerCount {
		callers.Go(func() {
			for done := make(chan error, 1); time.Since(start) < warmupDuration+duration; {
				ctx, cancel := newOverloadContext(b)
				call(ctx, index%*overloadClientCount, func(err error) { done <- err })
				if assert.NoError(b, <-done) && time.Since(start) > warmupDuration {
					successCount.Add(1)
				}
				cancel()
			}
		})
	}
	callers.Wait()
	return float64(successCount.Load()) / (time.Since(start) - warmupDuration).Seconds()
}

func (f *fixture) measureOverload(b *testing.B, call, get startCall) {
	const getRate, calmDelay, calmDuration = 300, 2 * time.Second, 2 * time.Second
	capacity := 0.0
	for callerCount := 64; callerCount <= 64 || float64(callerCount) < capacity/5; callerCount *= 8 { // Small calls cost less when they are pipelined.
		capacity = max(capacity, measureCapacity(b, call, callerCount))
	}
	var before, load, gets, after openLoop
	before.offerCalls(b, call, capacity/5, calmDuration)
	previousCPUTime, stopProbe := getCPUTime(b), func() (_, _ time.Duration) { return 0, 0 }
	if *overloadCoreCount > 0 { // Its puts would take a large part of one core.
		stopProbe = f.startLatencyProbe()
	}
	var group sync.WaitGroup
	group.Go(func() { load.offerCalls(b, call, *overloadFactor*capacity, *overloadDuration) })
	group.Go(func() { gets.offerCalls(b, get, getRate, *overloadDuration) })
	peakRate := capacity
	for range 3 {
		previousCount, previousTime := load.successCount.Load(), time.Now()
		time.Sleep(*overloadDuration / 6)
		peakRate = max(peakRate, float64(load.successCount.Load()-previousCount)/time.Since(previousTime).Seconds())
	}
	firstHalfCount, start := load.successCount.Load(), time.Now()
	states := make(chan []string)
	go func() { states <- f.sampleStates(*overloadDuration / 2) }()
	group.Wait()
	goodput := float64(load.successCount.Load()-firstHalfCount) / time.Since(start).Seconds()
	b.ReportMetric((getCPUTime(b)-previousCPUTime).Seconds()/overloadDuration.Seconds(), "caller-cores")
	if p99, _ := stopProbe(); p99 > 0 {
		b.ReportMetric(p99.Seconds()*1000, "other-process-get-p99-ms")
	}
	peakRate = max(peakRate, goodput)
	b.ReportMetric(100*goodput/peakRate, "goodput-%")
	new(openLoop).offerCalls(b, call, capacity/5, calmDelay)
	b.ReportMetric(float64(load.pendingCount.Load()), "pending-after-2s")
	after.offerCalls(b, call, capacity/5, calmDuration)
	b.ReportMetric(capacity, "closed-loop/s")
	b.ReportMetric(peakRate, "peak/s")
	b.ReportMetric(float64(load.offeredCount.Load())/overloadDuration.Seconds()/peakRate, "offered-factor")
	b.ReportMetric(gets.getPercentile(99), "get-p99-ms")
	b.ReportMetric(before.getPercentile(99), "before-p99-ms")
	b.ReportMetric(after.getPercentile(99), "after-p99-ms")
	b.ReportMetric(float64(gets.failureCount.Load()+after.failureCount.Load()), "other-failures")
	b.ReportMetric(0, "ns/op")
	b.Log("states:", <-states)
}

func getCPUTime(t testing.TB) time.Duration {
	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (f *fixture) sampleStates(duration time.Duration) (states []string) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Second) {
		status, err := f.client.GetStatus(f.t.Context())
		if err != nil {
			return append(states, fmt.Sprint(err))
		}
		states = append(states, status.Health)
	}
	return states
}
