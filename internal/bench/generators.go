package bench

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/internal/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/bench/fleet"
)

const (
	// generatorGCPercent trades memory for rarer collections, which delay sends.
	generatorGCPercent = 400
	// A generator needs up to coresPerGenerator cores for ratePerGenerator requests
	// a second (journal/load-generator.md).
	coresPerGenerator = 4
	ratePerGenerator  = 45_000
	// connectionFraction of a process's descriptors may be connections to
	// servers. The rest covers the overlap of old and new clients at a reset.
	connectionFraction = 0.75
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
	countByRate := min(w.GetTotalRate()*f.RateScale/ratePerGenerator, float64(runtime.NumCPU()))
	if f.ReadP99Limit > 0 {
		// The rates of a search are not known in advance.
		countByRate = max(countByRate, float64(runtime.NumCPU()/coresPerGenerator))
	}
	return min(int(math.Ceil(max(1, countByDescriptors, countByRate))), w.Clients), nil
}
