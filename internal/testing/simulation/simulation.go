// Package simulation runs the production coordinators, servers and client in
// simulated time, under seeded faults, and checks the promises on the history.
//
// A run is a few rounds. A round injects one fault, or several in quick
// succession, next to a write or a region transition, and then ends them all.
//
// Package fault defines the faults. The metastore is linearizable and loses
// nothing.
//
// The script "build" compiles this package so that a seed always gives the same
// history. See docs/testing.md.
package simulation

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
	"github.com/kobalt-grid/regiondb/internal/testing/fault"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/checker"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/load"
)

const (
	tableName   = "simulation"
	keyCount    = 48
	workerCount = 4
	roundCount  = 4
	engineBytes = 8 << 20
	// One run in longRunPeriod stretches its pauses by longRunScale, so that
	// faults meet garbage collection, repair and the balancer.
	longRunPeriod, longRunScale = 12, 20
	// maxDiskCount servers of a run may lose or corrupt synced data.
	maxDiskCount = 2
)

// simulation is one run. Only the test's goroutine uses it, except where noted.
type simulation struct {
	*cluster
	// timeScale multiplies the pauses of the load and the durations of faults.
	timeScale time.Duration
	// kinds are the faults of this run. A small subset makes their combinations likely.
	kinds    []fault.Kind
	injector *fault.Injector

	load   loggedLoad
	client *client.Client
	// tasks awaits the late metastore commits.
	tasks sync.WaitGroup
}

// Options configure a run.
type Options struct {
	Seed uint64
	// LogOutput gets the nodes' logs and the faults.
	LogOutput io.Writer
	// FaultNames limits the kinds of fault. The default is all.
	FaultNames []string

	// The scripted tests of this package set the remaining fields.
	serverCount     int
	clusterVersion  clusterversion.Version
	configureServer func(*server.Config)
	clientTLS       *tls.Config
}

// Run simulates one seed, and fails t on any violation.
func Run(t *testing.T, options Options) *history.History {
	var finalizationRound int
	options.clusterVersion, finalizationRound = planUpgrade(options.Seed)
	return runScript(t, options, func(s *simulation) { s.runRounds(finalizationRound) })
}

// runScript runs script under the load, and checks the history.
func runScript(t *testing.T, options Options, script func(*simulation)) (recorded *history.History) {
	var coordinatorNames []string
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, options)
		coordinatorNames = s.ListCoordinatorNames()
		finishLoad := sync.OnceFunc(func() { recorded = s.finishLoad() })
		defer finishLoad() // After a fatal failure, open clients would keep simulated time running.
		script(s)
		finishLoad()
		if s.timeScale > 1 && !t.Failed() {
			s.checkRepair()
		}
		if !t.Failed() {
			require.NoError(t, load.CheckRetainedData(t.Context(), s.client, s.hasClockSkew()))
		}
	})
	checks := checker.Options{
		MaxUnavailable: fault.MaxUnavailable, Faults: fault.ListPeriods(recorded.Events), ExemptsUnmaskedFaults: true, RequiresSuccess: true,
		BackwardSteps: fault.ListBackwardSteps(recorded.Events, coordinatorNames),
	}
	for _, violation := range checker.CheckHistory(recorded, checks).Violations {
		t.Errorf("%s: %s", violation.Promise, violation.Message)
	}
	return recorded
}

// maxChangeTimeError is how far a change time may be from the time of its write.
const maxChangeTimeError = 50 * time.Millisecond

func startSimulation(t *testing.T, options Options) *simulation {
	s, seed := &simulation{timeScale: 1}, options.Seed
	random, logger := fault.Random{Rand: rand.New(rand.NewPCG(seed, 1))}, slog.New(slog.NewTextHandler(options.LogOutput, nil))
	if random.DrawChance(longRunPeriod) {
		s.timeScale = longRunScale
	}
	t.Cleanup(s.tasks.Wait)
	flushBytes, maxLogBytes := fault.DrawOne[int64](random, 0, 2<<10, 16<<10), fault.DrawOne[uint64](random, 0, 8<<10, 64<<10)
	racks := fault.DrawRacks(seed)
	if options.configureServer != nil { // It may put several servers on one machine.
		racks = nil
	}
	hasSmallLogs := random.DrawChance(4)
	s.cluster = startCluster(t, random, newMetastoreModel(random.ForkRandom(), &s.tasks), memcluster.Options{
		ServerCount: cmp.Or(options.serverCount, fault.DrawOne(random, 3, 4, 4, 4, 5, 5, 6)), CoordinatorCount: fault.DrawOne(random, 3, 3, 3, 5),
		SplitBytes: fault.DrawOne[uint64](random, 0, 0, 8<<10), Seed: seed, Logger: logger, ClusterVersion: options.clusterVersion,
		Racks: racks,
		ConfigureServer: func(config *server.Config) {
			config.EngineBytes, config.FlushBytes, config.MaxLogBytes = engineBytes, flushBytes, maxLogBytes
			if seed%2 == 0 { // The load then crosses many windows, and its deletions start purges of them.
				config.CompactionPolicy = compaction.Policy{WindowDuration: time.Second, MinWindowBytes: 1, MaxOverlapPercent: 1000, MaxDeletionAge: 3 * time.Second}
			}
			if hasSmallLogs { // The load then fills segments, and recycles and compacts journal files.
				config.LogSegmentBytes, config.JournalFileBytes = 4<<10, 8<<10
			}
			if options.configureServer != nil {
				options.configureServer(config)
			}
		},
	})
	kinds, err := fault.ListKinds(s.cluster, options.FaultNames)
	require.NoError(t, err)
	for range fault.DrawOne(random, 2, 3, 5, 20) {
		s.kinds = append(s.kinds, fault.DrawOne(random, kinds...))
	}

	clientConfig := s.GetClientConfig()
	clientConfig.TLS = options.clientTLS
	s.client = s.openClient(clientConfig)
	require.NoError(t, load.CreateRetainedData(t.Context(), s.client))
	running, err := load.Start(t.Context(), load.Options{
		Client: clientConfig, Table: tableName, Seed: seed,
		KeyCount: keyCount, WorkerCount: workerCount, ThinkTime: fault.DrawOne[time.Duration](random, 15, 50) * time.Millisecond * s.timeScale,
		HasClockSkew: s.hasClockSkew(), ClockError: maxChangeTimeError,
	})
	require.NoError(t, err)
	s.load = loggedLoad{running, logger}
	s.injector = fault.NewInjector(s.cluster, s.load, seed, maxDiskCount)
	return s
}

func (s *simulation) hasClockSkew() bool {
	return slices.ContainsFunc(s.kinds, func(kind fault.Kind) bool { return kind.SkewsClusterTime })
}

func (s *simulation) runRounds(finalizationRound int) {
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	for index := 0; index < roundCount && !s.t.Failed(); index++ {
		if index == finalizationRound {
			s.startFinalization(ctx)
		}
		s.runRound()
	}
}

func (s *simulation) openClient(config client.Config) *client.Client {
	opened, err := client.Open(config)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { opened.Close() })
	return opened
}

func (s *simulation) finishLoad() *history.History {
	ctx, cancel := context.WithTimeout(s.t.Context(), fault.MaxUnavailable)
	defer cancel()
	return s.load.Finish(ctx)
}

// loggedLoad writes its events to the log too.
type loggedLoad struct {
	*load.Load
	logger *slog.Logger
}

func (l loggedLoad) RecordEvent(kind, detail string) {
	l.Load.RecordEvent(kind, detail)
	l.logger.Info("SIMULATION", kind, detail)
}

// sharedRandom is a generator for concurrent use.
type sharedRandom struct {
	mutex  sync.Mutex
	random fault.Random
}

func (r *sharedRandom) drawDuration(limit time.Duration) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.random.DrawDuration(limit)
}

func (r *sharedRandom) drawChance(period int) bool { return r.drawDuration(time.Duration(period)) == 0 }
