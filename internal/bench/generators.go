package bench

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/internal/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/bench/fleet"
	"github.com/kobalt-grid/regiondb/internal/bench/workload"
)

const (
	// generatorGCPercent trades memory for rarer collections, which delay sends.
	generatorGCPercent = 400
	// With blocking clients, a generator needs up to coresPerGenerator cores for
	// ratePerGenerator requests a second.
	coresPerGenerator = 4
	ratePerGenerator  = 45_000
	// With callbacks it is cheapest on one thread, which is planned to be busy for
	// threadUtilization of the time at these costs (journal/load-generator.md).
	threadUtilization = 0.6
	requestCost       = 25 * time.Microsecond
	rowCost           = 300 * time.Nanosecond
	// connectionFraction of a process's descriptors may be connections to servers.
	connectionFraction = 0.9
)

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
	count, err := f.chooseGeneratorCount()
	if err != nil {
		return nil, err
	}
	subcommand := strings.Fields(command.CommandPath())[1:]
	return fleet.StartProcesses(ctx, count, func(leaderAddress string, identity fleet.Identity) []string {
		return slices.Concat(subcommand, cluster.GetGeneratorArguments(), []string{
			"--child", "--leader", leaderAddress, "--generator-index", strconv.Itoa(identity.Index), "--generators", strconv.Itoa(identity.Count),
		})
	})
}

func (f *commandFlags) chooseGeneratorCount() (int, error) {
	if f.generatorCount > 0 {
		return f.generatorCount, nil
	}
	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
		return 0, fmt.Errorf("get descriptor limit: %w", err)
	}
	w := f.Workload
	countByDescriptors := float64(w.Clients) * float64(w.Cluster.Servers) / (connectionFraction * float64(descriptors.Cur))
	if slices.ContainsFunc(w.Faults, func(fault workload.Fault) bool { return fault.Action == workload.ResetClients }) {
		countByDescriptors *= 2 // Old clients stay open until their last request ends.
	}
	countByRate, searchCount := w.GetTotalRate()*f.RateScale/ratePerGenerator, runtime.NumCPU()/coresPerGenerator
	if f.hasCallbackClients {
		countByRate, searchCount = estimateThreadCount(w)*f.RateScale, runtime.NumCPU()/2
	}
	if f.ReadP99Limit > 0 {
		// The rates of a search are not known in advance.
		countByRate = max(countByRate, float64(searchCount))
	}
	countByRate = min(countByRate, float64(runtime.NumCPU()))
	return min(int(math.Ceil(max(1, countByDescriptors, countByRate))), w.Clients), nil
}

// estimateThreadCount returns the threads that all generators together need to
// send the workload with callbacks.
func estimateThreadCount(w *workload.Workload) float64 {
	var busyThreads float64
	for _, operation := range w.Operations {
		busyThreads += operation.Rate * (requestCost.Seconds() + operation.Rows.GetMean()*rowCost.Seconds())
	}
	return busyThreads / threadUtilization
}

// chooseThreadCount returns generator.Trial.ThreadCount. One thread is kept until
// it would saturate, because a second one adds more cost than capacity.
func (l *leader) chooseThreadCount(w *workload.Workload) int {
	if !l.hasCallbackClients {
		return 0
	}
	threadCount := estimateThreadCount(w) / float64(l.fleet.GetSize())
	if threadCount*threadUtilization < 1 {
		return 1
	}
	return int(math.Ceil(threadCount)) + 1
}
