// Package simulation runs the production coordinators, servers and client in
// simulated time, under seeded faults, and checks the promises on the history.
//
// A run is a few rounds. A round injects one fault, or several in quick
// succession, next to a write or a region transition, and then ends them all.
//
// The faults stay within the assumptions of docs/guarantees.md:
//   - At most maxDamagedCount servers of a run lose or corrupt synced data.
//   - The metastore is linearizable and loses nothing.
//   - Monotonic clocks run at one rate.
//
// The script "build" compiles this package so that a seed always gives the same
// history. See docs/testing.md.
package simulation

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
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
	maxDamagedCount             = 2
	// maxUnavailable is the limit of promise P4.
	maxUnavailable = 30 * time.Second
)

// simulation is one run. Only the test's goroutine uses it, except where noted.
type simulation struct {
	*memcluster.Cluster
	t      *testing.T
	random *rand.Rand
	logger *slog.Logger
	// timeScale multiplies the pauses of the load and the durations of faults.
	timeScale time.Duration
	// faults are the kinds of this run. A small subset makes their combinations likely.
	faults []fault

	serverNames, coordinatorNames []string

	metastore *metastoreModel
	load      *load.Load
	client    *client.Client
	// tasks awaits the region actions and the late metastore commits.
	tasks sync.WaitGroup

	// diskSyncs receives from a disk that starts a sync.
	diskSyncs        chan string
	diskFaultCancels map[string]context.CancelFunc
	oldDisks         map[string]*memfs.FS
	damaged          map[string]bool
	hasCorruption    bool
	round            round
}

// Run simulates seed, writes the nodes' logs to logOutput, and fails t on any
// violation.
func Run(t *testing.T, seed uint64, logOutput io.Writer) (recorded *history.History) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, seed, logOutput)
		for index := 0; index < roundCount && !t.Failed(); index++ {
			s.runRound()
		}
		recorded = s.finishLoad()
		if s.timeScale > 1 && !t.Failed() {
			s.checkRepair()
		}
	})
	for _, violation := range checker.CheckHistory(recorded, checker.Options{}).Violations {
		t.Errorf("%s: %s", violation.Promise, violation.Message)
	}
	return recorded
}

func startSimulation(t *testing.T, seed uint64, logOutput io.Writer) *simulation {
	s := &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, 1)), logger: slog.New(slog.NewTextHandler(logOutput, nil)), timeScale: 1,
		diskSyncs: make(chan string), oldDisks: map[string]*memfs.FS{}, damaged: map[string]bool{},
		diskFaultCancels: map[string]context.CancelFunc{},
	}
	if s.drawChance(longRunPeriod) {
		s.timeScale = longRunScale
	}
	for range drawOne(s, 2, 3, 5, 20) {
		s.faults = append(s.faults, drawOne(s, listFaults()...))
	}
	t.Cleanup(s.tasks.Wait)
	s.metastore = newMetastoreModel(s.forkRandom(), &s.tasks)
	flushBytes, maxLogBytes := drawOne[int64](s, 0, 2<<10, 16<<10), drawOne[uint64](s, 0, 8<<10, 64<<10)
	s.Cluster = memcluster.Start(t, memcluster.Options{
		ServerCount: drawOne(s, 3, 4, 4, 4, 5, 5, 6), SplitBytes: drawOne[uint64](s, 0, 0, 8<<10), Seed: seed, Logger: s.logger,
		Interceptor: s.metastore.interceptTxn, AwaitMetastore: s.metastore.awaitQuorum,
		ConfigureServer: func(config *server.Config) {
			config.EngineBytes, config.FlushBytes, config.MaxLogBytes = engineBytes, flushBytes, maxLogBytes
		},
	})
	s.serverNames, s.coordinatorNames = slices.Sorted(maps.Keys(s.Servers)), slices.Sorted(maps.Keys(s.Coordinators))
	s.round = round{stopped: map[string]bool{}, blocked: map[[2]string]bool{}, leaderName: s.coordinatorNames[0]}
	s.endFaults()

	s.client = s.OpenClient()
	var err error
	s.load, err = load.Start(t.Context(), load.Options{
		Client: s.GetClientConfig(), Table: tableName, Seed: seed,
		KeyCount: keyCount, WorkerCount: workerCount, ThinkTime: drawOne[time.Duration](s, 15, 50) * time.Millisecond * s.timeScale,
	})
	require.NoError(t, err)
	return s
}

func (s *simulation) finishLoad() *history.History {
	ctx, cancel := context.WithTimeout(s.t.Context(), maxUnavailable)
	defer cancel()
	return s.load.Finish(ctx)
}

// recordEvent writes to the history and to the log.
func (s *simulation) recordEvent(kind string, details ...any) {
	detail := fmt.Sprintf("%v", details)
	s.load.RecordEvent(kind, detail)
	s.logger.Info("SIMULATION", kind, detail)
}

func (s *simulation) forkRandom() *rand.Rand { return rand.New(rand.NewPCG(s.random.Uint64(), 0)) }

// drawChance returns true once in period calls, on average.
func (s *simulation) drawChance(period int) bool { return s.random.IntN(period) == 0 }

func drawOne[T any](s *simulation, choices ...T) T { return choices[s.random.IntN(len(choices))] }

// drawDuration is uniform below one of limits.
func (s *simulation) drawDuration(limits ...time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(drawOne(s, limits...))))
}

// drawSubset returns between one and all of names.
func (s *simulation) drawSubset(names []string) []string {
	return s.shuffleNames(names)[:1+s.random.IntN(len(names))]
}

func (s *simulation) shuffleNames(names []string) []string {
	names = slices.Clone(names)
	s.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

// sharedRandom is a generator for concurrent use.
type sharedRandom struct {
	mutex  sync.Mutex
	random *rand.Rand
}

func (r *sharedRandom) drawDuration(limit time.Duration) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Duration(r.random.Int64N(int64(limit)))
}

func (r *sharedRandom) drawChance(period int) bool { return r.drawDuration(time.Duration(period)) == 0 }
