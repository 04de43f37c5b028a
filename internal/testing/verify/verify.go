// Package verify runs a recorded load on a cluster, under seeded faults if the
// cluster is its own, and checks the history against every promise.
package verify

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/invariants"
	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/copycheck"
	"github.com/kobalt-grid/regiondb/internal/testing/fault"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/checker"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/load"
)

const (
	// A cluster with racks has one more, so that three remain after the loss of a rack.
	serverCount     = 5
	serverMemoryMiB = 256
	startTimeout    = 2 * time.Minute
	dropTimeout     = 30 * time.Second
	historyFileName = "history.jsonl"
	// Seeds that are multiples of these have five coordinators, and skewed clocks.
	fiveCoordinatorPeriod, clockSkewPeriod = 3, 5
)

// crashPattern matches the first line of a crash or race report in a node's log.
var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*`)

// Options configure a run.
type Options struct {
	Duration time.Duration
	// Load.Client selects an existing cluster. Without seeds, the run starts a
	// local one and injects faults.
	Load load.Options
	// FaultNames limits the kinds of fault. The default is all.
	FaultNames []string
	// FinalReadTimeout bounds the wait for the read of all rows after the load.
	FinalReadTimeout time.Duration
	// Directory gets the history and the local cluster. If it is empty, the run
	// uses a temporary one, which it keeps only after a violation.
	Directory string
	// Executable is the regiondb binary; the default is the running program.
	Executable string
	// EarlierExecutable, unless empty, is the binary from which the local cluster is upgraded.
	EarlierExecutable string
}

// Run returns the report, or an error if the run could not take place.
func Run(ctx context.Context, options Options) (report *Report, err error) {
	if options.Directory == "" {
		options.Directory, err = os.MkdirTemp("", "regiondb-verify-")
		if err != nil {
			return nil, err
		}
		defer func() {
			if err != nil || report.ViolationCount == 0 {
				err = errors.Join(err, os.RemoveAll(options.Directory))
			}
		}()
	} else if err := os.Mkdir(options.Directory, 0o755); err != nil {
		return nil, err
	}
	options.Load.HasReadings = true
	if len(options.Load.Client.Seeds) > 0 {
		return runOnExistingCluster(ctx, options)
	}
	return runOnLocalCluster(ctx, options)
}

// runOnExistingCluster sets no limit on unavailability, because it does not know
// the faults. It drops its table unless it finds a violation.
func runOnExistingCluster(ctx context.Context, options Options) (*Report, error) {
	administrator, err := client.Open(options.Load.Client)
	if err != nil {
		return nil, err
	}
	defer administrator.Close()
	options.Load.Table = fmt.Sprint("verify-", time.Now().UnixNano())
	running, err := load.Start(ctx, options.Load)
	if err != nil {
		return nil, err
	}
	clock.Sleep(ctx, options.Duration)
	recorded := finishLoad(ctx, running, options)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	report, err := buildReport(recorded, checker.CheckHistory(recorded, checker.Options{}), options)
	if err == nil && report.ViolationCount == 0 {
		ctx, cancel := context.WithTimeout(ctx, dropTimeout)
		defer cancel()
		if load.PurgeByPrefix(ctx, administrator, options.Load.Table) == nil {
			report.Table = ""
		}
	}
	return report, err
}

func runOnLocalCluster(ctx context.Context, options Options) (*Report, error) {
	startCtx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	coordinatorCount := 3
	if options.Load.Seed%fiveCoordinatorPeriod == 0 {
		coordinatorCount = 5
	}
	racks := fault.DrawRacks(options.Load.Seed)
	cluster, err := localcluster.StartCluster(startCtx, localcluster.Options{
		Directory: options.Directory, Executable: options.Executable, EarlierExecutable: options.EarlierExecutable,
		ServerCount: serverCount + min(len(racks), 1), CoordinatorCount: coordinatorCount, Racks: racks,
		MemoryMiB: serverMemoryMiB, Relay: true, ClockFaults: true,
		Gateway: options.Load.OpenStore != nil, Environment: []string{fmt.Sprint(invariants.SeedVariable, "=", options.Load.Seed)},
	})
	if err != nil {
		return nil, err
	}
	recorded, violations, err := recordHistory(ctx, cluster, options)
	err = errors.Join(err, ctx.Err(), cluster.KillAll())
	if err != nil {
		return nil, err
	}
	for _, node := range cluster.ListNodes() {
		content, err := os.ReadFile(cluster.GetLogPath(node.Name))
		if err != nil {
			return nil, err
		}
		if line := crashPattern.Find(content); line != nil {
			violations = append(violations, checker.Violation{Promise: checker.PromiseNoError, Message: fmt.Sprintf("%s logged %q", node.Name, line)})
		}
	}
	result := checker.CheckHistory(recorded, checker.Options{
		MaxUnavailable: fault.MaxUnavailable, Faults: fault.ListPeriods(recorded.Events), RequiresSuccess: true,
		BackwardSteps: fault.ListBackwardSteps(recorded.Events, cluster.ListCoordinatorNames()),
	})
	result.Violations = append(violations, result.Violations...)
	return buildReport(recorded, result, options)
}

// selectKinds returns the faults of a run. Few seeds skew the cluster's time by
// default, because the load then cannot check the order of timestamps.
func selectKinds(cluster fault.Cluster, options Options) ([]fault.Kind, error) {
	kinds, err := fault.ListKinds(cluster, options.FaultNames)
	maySkew := len(options.FaultNames) > 0 || options.Load.Seed%clockSkewPeriod == 0
	return slices.DeleteFunc(kinds, func(kind fault.Kind) bool { return kind.SkewsClusterTime && !maySkew }), err
}

func recordHistory(ctx context.Context, cluster *localcluster.Cluster, options Options) (*history.History, []checker.Violation, error) {
	kinds, err := selectKinds(cluster, options)
	if err != nil {
		return nil, nil, err
	}
	options.Load.HasClockSkew = slices.ContainsFunc(kinds, func(kind fault.Kind) bool { return kind.SkewsClusterTime })
	administrator, err := cluster.OpenClient()
	if err != nil {
		return nil, nil, err
	}
	defer administrator.Close()
	options.Load.Client.Seeds, options.Load.GatewayAddress = cluster.GetSeeds(), cluster.GetGatewayAddress()
	if err := load.CreateRetainedData(ctx, administrator); err != nil {
		return nil, nil, err
	}
	running, err := load.Start(ctx, options.Load)
	if err != nil {
		return nil, nil, err
	}
	var violations []checker.Violation
	promise := checker.PromiseAvailability
	err = newScheduler(cluster, administrator, running, kinds, options.Load.Seed).runEpisodes(ctx, options.Duration)
	if errors.Is(err, copycheck.ErrMissingCopies) {
		promise = checker.PromiseReplication
	} else if err == nil {
		promise, err = checker.PromiseNoError, load.CheckRetainedData(ctx, administrator, options.Load.HasClockSkew)
	}
	if err != nil {
		violations = append(violations, checker.Violation{Promise: promise, Message: err.Error()})
		// The faults may still be in force, so the final read may never succeed.
		options.FinalReadTimeout = time.Second
	}
	return finishLoad(ctx, running, options), violations, nil
}

func finishLoad(ctx context.Context, running *load.Load, options Options) *history.History {
	ctx, cancel := context.WithTimeout(ctx, options.FinalReadTimeout)
	defer cancel()
	return running.Finish(ctx)
}

func writeHistory(recorded *history.History, directory string) error {
	file, err := os.Create(filepath.Join(directory, historyFileName))
	if err != nil {
		return err
	}
	return errors.Join(recorded.Write(file), file.Close())
}
