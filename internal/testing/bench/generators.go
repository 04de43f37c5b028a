package bench

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/fleet"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/generator"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

const (
	// A generator with several threads needs up to coresPerGenerator cores for
	// ratePerGenerator requests a second.
	coresPerGenerator = 4
	ratePerGenerator  = 45_000
	// ratePerGateway replaces it with gRPC, for the generator and its gateway together.
	ratePerGateway = 10_000
	// maxGeneratorThreadCount leaves idle threads for scans, collections and a slow
	// host. It is fixed, because each change of GOMAXPROCS stops the world.
	maxGeneratorThreadCount = 2 * coresPerGenerator
	// A generator with one thread and callbacks is planned for these rates of
	// requests or of rows (journal/load-generator.md).
	requestRatePerThread = 24_000
	rowRatePerThread     = 2_000_000
	// spareThreadFactor adds such generators, up to half of the cores, because
	// one that is nearly always busy recovers slowly from each scan.
	spareThreadFactor = 1.5
	// busyWaitingRate keeps a busy-waiting dispatcher, which makes the system call of
	// every send, under a third busy.
	busyWaitingRate = 13_000
	// A written row costs a generator 3.6 µs, so writtenRowRatePerGenerator takes a third of a core.
	writtenRowRatePerGenerator = 100_000
	// connectionFraction of a process's descriptors may be connections to servers.
	connectionFraction = 0.9
)

// reserveGeneratorCPUs precedes the start of the nodes and the generators. Linux would otherwise
// run the thread that a loopback send wakes on the sender's CPU, where each then waits for the
// other. The nodes of an existing cluster would ignore the reservation. See journal/calm-stalls.md.
func (f *commandFlags) reserveGeneratorCPUs(command *cobra.Command) (release func(), err error) {
	count, mode, err := f.planGenerators()
	// The nodes keep at least half of the CPUs. A search cannot know how to divide them.
	hasSpareCPUs := mode != multiThreaded && 2*count <= runtime.NumCPU() && f.ReadP99Limit == 0
	if err != nil || !hasSpareCPUs || f.listenAddress != "" || command.Flags().Changed("cluster") {
		return func() {}, err
	}
	f.reservedCPUs, f.allCPUs, release, err = generator.ReserveCPUs(count)
	return release, err
}

// startGenerators starts the generators, or waits for the operator's.
func (f *commandFlags) startGenerators(command *cobra.Command, backend Backend, cluster driver.Cluster) (*fleet.Fleet, error) {
	ctx := command.Context()
	if f.listenAddress != "" {
		network, err := backend.OpenFleetNetwork(f.listenAddress)
		if err != nil {
			return nil, err
		}
		listener, err := network.Listen(f.listenAddress)
		if err != nil {
			return nil, err
		}
		f.Observer.ShowEvent(fmt.Sprintf("waiting for %d generators at %s", f.generatorCount, listener.Addr()))
		return fleet.Accept(ctx, listener, f.generatorCount)
	}
	count, mode, err := f.planGenerators()
	if err != nil {
		return nil, err
	}
	var environment []string
	f.isBusyWaiting = mode == busyWaiting
	if mode == singleThreaded {
		environment = []string{"GOMAXPROCS=1"}
	}
	if mode == singleThreaded && len(f.reservedCPUs) > 0 { // Outside a calm trial, such a generator may use every CPU.
		unpin, err := generator.PinGoroutine(f.allCPUs...)
		if err != nil {
			return nil, err
		}
		defer unpin()
	}
	var apiArguments []string
	if f.usesGateways {
		apiArguments = []string{"--api", "bigtable"}
	}
	subcommand := strings.Fields(command.CommandPath())[1:]
	return fleet.StartProcesses(ctx, count, environment, func(leaderAddress string, identity fleet.Identity) []string {
		return slices.Concat(subcommand, cluster.GetGeneratorArguments(), apiArguments, []string{
			"--child", "--leader", leaderAddress, "--generator-index", strconv.Itoa(identity.Index), "--generators", strconv.Itoa(identity.Count),
		})
	})
}

// generatorMode is how a generator process sends its requests.
type generatorMode int

const (
	// busyWaiting is the most punctual, and takes a core even when idle.
	busyWaiting generatorMode = iota
	// multiThreaded sends from a goroutine per request in flight.
	multiThreaded
	// singleThreaded takes the least CPU, but long scans delay other requests.
	singleThreaded
)

// planGenerators returns the number of generator processes, and the first mode
// in which they do not crowd the machine.
func (f *commandFlags) planGenerators() (count int, mode generatorMode, err error) {
	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
		return 0, 0, fmt.Errorf("get descriptor limit: %w", err)
	}
	w, coreCount := f.Workload, float64(runtime.NumCPU())
	countByDescriptors := float64(w.Clients) * float64(w.Cluster.Servers) / (connectionFraction * float64(descriptors.Cur))
	if slices.ContainsFunc(w.Faults, func(fault workload.Fault) bool { return fault.Action == workload.ResetClients }) {
		countByDescriptors *= 2 // Old clients stay open until their last request ends.
	}
	var countByWrittenRows float64
	for _, operation := range w.Operations {
		if operation.Type.IsWrite() && operation.Type != workload.DeleteRange {
			countByWrittenRows += f.RateScale * operation.GetMeanRate(w.DurationSeconds) * operation.GetMeanRowCount() / writtenRowRatePerGenerator
		}
	}
	chooseCount := func(countByRate, searchCount float64) int {
		countByRate = max(countByRate, min(countByWrittenRows, coreCount/coresPerGenerator))
		if f.ReadP99Limit > 0 {
			countByRate = max(countByRate, searchCount) // The rates of a search are not known in advance.
		}
		return cmp.Or(f.generatorCount, min(int(math.Ceil(max(1, countByDescriptors, min(countByRate, coreCount)))), w.Clients))
	}
	if f.usesGateways {
		return chooseCount(w.GetTotalRate()*f.RateScale/ratePerGateway, coreCount/coresPerGenerator), multiThreaded, nil
	}
	busyWaitingCount := w.GetTotalRate() * f.RateScale / busyWaitingRate
	count = chooseCount(busyWaitingCount, 0)
	if f.hasCallbackClients && f.ReadP99Limit == 0 && busyWaitingCount <= float64(count) && float64(count) <= coreCount/coresPerGenerator {
		return count, busyWaiting, nil
	}
	var threadCount float64
	for _, operation := range w.Operations {
		threadCount += f.RateScale * operation.GetMeanRate(w.DurationSeconds) * (1.0/requestRatePerThread + operation.GetMeanRowCount()/rowRatePerThread)
	}
	count = chooseCount(max(threadCount, min(spareThreadFactor*threadCount, coreCount/2)), coreCount/2)
	if f.hasCallbackClients && float64(count) >= max(threadCount, coreCount/coresPerGenerator) {
		return count, singleThreaded, nil
	}
	return chooseCount(w.GetTotalRate()*f.RateScale/ratePerGenerator, coreCount/coresPerGenerator), multiThreaded, nil
}
