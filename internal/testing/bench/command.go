package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/fleet"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/measure"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/report"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// Backend opens the store under test, as its own command-line flags direct.
type Backend interface {
	// OpenCluster starts a cluster for the workload, or attaches to one.
	OpenCluster(ctx context.Context, w *workload.Workload) (driver.Cluster, error)
	// OpenStore connects a generator process to the cluster.
	OpenStore(ctx context.Context) (driver.Store, error)
	// OpenFleetNetwork returns the network between the leader and the generators
	// on other machines. A generator passes an empty listenAddress.
	OpenFleetNetwork(listenAddress string) (transport.Network, error)
}

// CallbackBackend is a Backend whose clients implement driver.CallbackClient, unless they
// use gateways. Its generators are sized for the lower or the higher cost.
type CallbackBackend interface {
	Backend
	UsesGateways() bool
}

type commandFlags struct {
	Options
	workloadPath, reportPath string
	duration, warmup         time.Duration
	skipFaults               bool
	faultTimes               string

	generatorCount, generatorIndex   int
	listenAddress, leaderAddress     string
	isChild                          bool
	hasCallbackClients, usesGateways bool
	// allCPUs is the affinity of the process before it has reserved CPUs.
	allCPUs []int
}

// NewCommand returns the bench command for a backend, which adds its own flags.
func NewCommand(backend Backend) *cobra.Command {
	var f commandFlags
	command := &cobra.Command{
		Use:   "bench --workload FILE",
		Short: "Run a workload file, check every reply and report latencies",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if own, isOwn := backend.(CallbackBackend); isOwn {
				f.usesGateways, f.hasCallbackClients = own.UsesGateways(), !own.UsesGateways()
			}
			if f.leaderAddress != "" {
				return f.runGenerator(command.Context(), backend)
			}
			return f.runLeader(command, backend)
		},
	}
	flags := command.Flags()
	flags.StringVar(&f.workloadPath, "workload", "", "workload `FILE`")
	flags.StringVar(&f.reportPath, "report", "", "write the JSON report to `FILE`")
	flags.Float64Var(&f.RateScale, "rate-scale", 1, "multiply every rate by `X`")
	flags.DurationVar(&f.duration, "duration", 0, "replace the workload's duration, leaving out later faults")
	flags.DurationVar(&f.warmup, "warmup", 0, "replace the workload's warm-up")
	flags.DurationVar(&f.FirstWarmup, "first-warmup", 0, "warm up for at least this long before the first trial of a search")
	flags.BoolVar(&f.skipFaults, "no-faults", false, "leave out the workload's faults")
	flags.BoolVar(&f.IsEcho, "echo", false, "send echoes of the same rates and sizes, without faults, to measure the network's floor")
	flags.Float64Var(&f.EchoFraction, "echo-fraction", 0, "add `X` echoes per single-row read, on the same connections, and compare their latencies")
	flags.DurationVar(&f.ReadP99Limit, "find-max-rate", 0, "search, without faults, for the highest rate whose single-row read p99 is within `LIMIT`")
	flags.DurationVar(&f.SearchDuration, "search-duration", 0, "measure each trial of --find-max-rate for this long, and then run the workload with its faults")
	flags.StringVar(&f.faultTimes, "fault-times", "workload", "`SOURCE` of the times of faults injected from outside: workload or events")
	flags.IntVar(&f.FinalScanDivisor, "sample-final-scan", 1, "scan only 1 in `N` meters of each region after the run")
	flags.IntVar(&f.generatorCount, "generators", 0, "`COUNT` of generator processes (default: by descriptors and rate)")
	flags.StringVar(&f.listenAddress, "listen", "", "wait at `HOST:PORT` for generators on other machines instead of starting any")
	flags.StringVar(&f.leaderAddress, "leader", "", "run as a generator of the benchmark that listens at `HOST:PORT`")
	flags.IntVar(&f.generatorIndex, "generator-index", 0, "this generator's `INDEX`, from 0, with --leader")
	flags.BoolVar(&f.isChild, "child", false, "the leader started this generator, and listens on loopback")
	flags.Lookup("child").Hidden = true
	command.MarkFlagsOneRequired("workload", "leader")
	command.MarkFlagsMutuallyExclusive("workload", "leader")
	command.MarkFlagsMutuallyExclusive("echo", "echo-fraction")
	return command
}

func (f *commandFlags) runGenerator(ctx context.Context, backend Backend) error {
	if f.generatorIndex < 0 || f.generatorIndex >= f.generatorCount {
		return fmt.Errorf("--generator-index=%d, expected at least 0 and below --generators=%d", f.generatorIndex, f.generatorCount)
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxGeneratorThreadCount))
	}
	prepareHeap(ctx, !f.isChild)
	store, err := backend.OpenStore(ctx)
	if err != nil {
		return err
	}
	if gateway, hasGateway := store.(driver.GatewayStore); hasGateway {
		defer gateway.Close()
	}
	var network transport.Network = transport.TCP{}
	if !f.isChild {
		network, err = backend.OpenFleetNetwork("")
		if err != nil {
			return err
		}
	}
	return fleet.Join(ctx, network, f.leaderAddress, fleet.Identity{Index: f.generatorIndex, Count: f.generatorCount}, store)
}

func (f *commandFlags) runLeader(command *cobra.Command, backend Backend) (err error) {
	if err := f.completeOptions(command); err != nil {
		return err
	}
	releaseCPUs, err := f.reserveGeneratorCPUs(command)
	if err != nil {
		return err
	}
	defer releaseCPUs()
	ctx := command.Context()
	f.Observer.ShowEvent("opening the cluster")
	cluster, err := backend.OpenCluster(ctx, f.Workload)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	generators, err := f.startGenerators(command, backend, cluster)
	if err != nil {
		return err
	}
	defer generators.Close()
	result, err := Run(ctx, cluster, generators, f.Options)
	if err != nil {
		return err
	}
	result.Print(command.OutOrStdout())
	if f.reportPath != "" {
		err = result.WriteFile(f.reportPath)
	}
	return errors.Join(err, CheckReport(result))
}

// CheckReport returns an error if a reply was wrong or a node fault could not
// be injected or undone.
func CheckReport(result *report.Report) error {
	if result.WrongCount > 0 {
		return fmt.Errorf("%d replies were wrong, the first: %s", result.WrongCount, result.WrongExamples[0])
	}
	for _, fault := range result.Faults {
		if len(fault.Errors) > 0 && !workload.Action(fault.Action).IsRegionAction() {
			return fmt.Errorf("fault at %g s: %s", fault.AtSeconds, fault.Errors[0])
		}
	}
	return nil
}

// completeOptions loads the workload, applies the flags to it and validates them.
func (f *commandFlags) completeOptions(command *cobra.Command) error {
	w, err := workload.Load(f.workloadPath)
	if err != nil {
		return err
	}
	hasReads := slices.ContainsFunc(w.Operations, func(o workload.Operation) bool { return o.Type.IsSingleRowRead() && o.Rate > 0 })
	switch {
	case !(f.RateScale > 0) || math.IsInf(f.RateScale, 0):
		return fmt.Errorf("--rate-scale=%v, expected a positive number", f.RateScale)
	case !(f.EchoFraction >= 0 && f.EchoFraction <= 1):
		return fmt.Errorf("--echo-fraction=%v, expected 0 to 1", f.EchoFraction)
	case f.usesGateways && f.IsEcho:
		return errors.New("--echo needs the native API; --echo-fraction works with --api bigtable")
	case f.duration < 0 || f.warmup < 0 || f.ReadP99Limit < 0:
		return errors.New("--duration, --warmup and --find-max-rate must not be negative")
	case f.SearchDuration < 0 || f.SearchDuration > 0 && f.ReadP99Limit == 0:
		return fmt.Errorf("--search-duration=%v, expected a positive duration together with --find-max-rate", f.SearchDuration)
	case f.ReadP99Limit > 0 && !hasReads:
		return errors.New("--find-max-rate needs a workload with single-row reads")
	case f.faultTimes != "workload" && f.faultTimes != "events":
		return fmt.Errorf("--fault-times=%q, expected workload or events", f.faultTimes)
	case f.FinalScanDivisor < 1:
		return fmt.Errorf("--sample-final-scan=%d, expected at least 1", f.FinalScanDivisor)
	case f.generatorCount < 0 || f.generatorCount > w.Clients:
		return fmt.Errorf("--generators=%d, expected 1 to clients=%d", f.generatorCount, w.Clients)
	case f.listenAddress != "" && f.generatorCount == 0:
		return errors.New("--listen needs --generators")
	}
	if f.duration > 0 {
		w.DurationSeconds = workload.Seconds(f.duration.Seconds())
	}
	if command.Flags().Changed("warmup") {
		w.WarmupSeconds = workload.Seconds(f.warmup.Seconds())
	}
	w.Faults = slices.DeleteFunc(w.Faults, func(fault workload.Fault) bool {
		return f.skipFaults || f.IsEcho || f.ReadP99Limit > 0 && f.SearchDuration == 0 || fault.AtSeconds >= w.DurationSeconds
	})
	f.isRemote = f.listenAddress != ""
	f.Workload, f.UseFailoverTimes, f.Observer = w, f.faultTimes == "events", lineObserver{command.ErrOrStderr()}
	return nil
}

// lineObserver prints each event, and the progress every few seconds.
type lineObserver struct {
	output io.Writer
}

func (o lineObserver) ShowEvent(message string) {
	fmt.Fprintf(o.output, "%s %s\n", time.Now().Format(time.TimeOnly), message)
}

func (o lineObserver) ShowProgress(at time.Duration, p measure.Progress) {
	const intervalSeconds = 5
	if int(at.Seconds())%intervalSeconds == 0 {
		o.ShowEvent(fmt.Sprintf("%4.0f s: %d reads/s, p99 %.2f ms; %d writes/s; %d failed, %d wrong",
			at.Seconds(), p.ReadCount, p.ReadLatency.GetPercentiles().P99Milliseconds, p.WriteCount, p.FailedCount, p.WrongCount))
	}
}
