package generator

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/measure"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/traffic"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// Trial is one warm-up and measurement. Trials of a benchmark share the table.
type Trial struct {
	Number int
	// Workload differs from that of Config only in rates, times and faults.
	Workload *workload.Workload
	Servers  traffic.ServerMeters
	// StartDelay is the time from the call to the start of the warm-up. It is
	// relative, so that machines need no synchronized clocks.
	StartDelay time.Duration
	// MayLag lets the trial continue although the generator cannot keep up.
	MayLag bool
}

// Usage is what a generator's process did in the measured window.
type Usage struct {
	CPUSeconds              float64
	GatewayCPUSeconds       float64
	Reroutes                driver.Reroutes
	CoordinatorRequestCount int64
	// DroppedCount counts the requests that failed unsent, because too many
	// were in flight. It includes the warm-up.
	DroppedCount int64
}

// Add adds factor times other to the usage.
func (u *Usage) Add(other *Usage, factor int) {
	u.CPUSeconds += float64(factor) * other.CPUSeconds
	u.GatewayCPUSeconds += float64(factor) * other.GatewayCPUSeconds
	u.Reroutes.Add(other.Reroutes, factor)
	u.CoordinatorRequestCount += int64(factor) * other.CoordinatorRequestCount
	u.DroppedCount += int64(factor) * other.DroppedCount
}

// clientSet holds the clients that serve from one reset to the next.
type clientSet struct {
	startAt time.Duration
	clients []driver.Client
}

// closeClients yields after each client, whose connections would otherwise all close
// before the thread sends another request.
func (s *clientSet) closeClients(yieldThread func()) {
	for _, client := range s.clients {
		client.Close()
		yieldThread()
	}
}

// RunTrial runs the generator's share of the traffic, and returns when every
// request has finished.
func (g *Generator) RunTrial(ctx context.Context, trial Trial) (Usage, error) {
	w := trial.Workload
	origin := time.Now().Add(trial.StartDelay + w.WarmupSeconds.ToDuration())
	if !g.config.IsVirtualTime {
		runtime.GC() // The garbage of earlier phases must not bring on a collection in the trial.
	}
	recorder := measure.NewRecorder(w)
	g.recorder.Store(recorder)
	clientSets, err := g.openClientSets(w)
	if err != nil {
		return Usage{}, err
	}

	if g.queries, err = g.openQueries(ctx); err != nil {
		return Usage{}, err
	} else if g.queries != nil {
		defer g.queries.Close()
	}

	timer, err := newTimer(g.config)
	if err != nil {
		return Usage{}, err
	}
	defer timer.close()

	snapshots := make(chan Usage, 2)
	for _, at := range []time.Time{origin, origin.Add(w.DurationSeconds.ToDuration())} {
		defer time.AfterFunc(time.Until(at), func() { snapshots <- g.getUsage(clientSets) }).Stop()
	}
	d := dispatcher{
		Generator: g, clock: traffic.Clock{Origin: origin}, timer: timer, recorder: recorder, mayLag: trial.MayLag,
		samplers: traffic.NewSamplers(w, trial.Servers), clientSets: clientSets, isSingleThreaded: runtime.GOMAXPROCS(0) == 1,
	}
	if err := d.runSchedule(ctx, traffic.NewSchedule(w, d.samplers, trial.Number, traffic.SelectAll)); err != nil {
		return Usage{}, err
	}
	usage := Usage{DroppedCount: d.droppedCount}
	for _, factor := range []int{-1, 1} {
		select {
		case snapshot := <-snapshots:
			usage.Add(&snapshot, factor)
		case <-ctx.Done():
			return Usage{}, ctx.Err()
		}
	}
	return usage, nil
}

// openClientSets returns the initial clients and one set for each reset, in
// time order.
func (g *Generator) openClientSets(w *workload.Workload) ([]*clientSet, error) {
	startTimes := []time.Duration{-w.WarmupSeconds.ToDuration()}
	for _, fault := range w.Faults {
		if fault.Action == workload.ResetClients {
			startTimes = append(startTimes, fault.AtSeconds.ToDuration())
		}
	}
	slices.Sort(startTimes)
	var sets []*clientSet
	for _, startAt := range startTimes {
		set := &clientSet{startAt: startAt}
		for index := g.config.Index; index < w.Clients; index += g.config.Count {
			client, err := g.store.OpenClient(g.config.Table)
			if err != nil {
				return nil, fmt.Errorf("open client %d: %w", index, err)
			}
			set.clients = append(set.clients, client)
		}
		sets = append(sets, set)
	}
	return sets, nil
}

// getUsage returns cumulative values.
func (g *Generator) getUsage(clientSets []*clientSet) Usage {
	var resources syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &resources) // fails only on invalid arguments
	usage := Usage{
		CPUSeconds:              time.Duration(resources.Utime.Nano() + resources.Stime.Nano()).Seconds(),
		CoordinatorRequestCount: g.store.GetCoordinatorRequestCount(),
	}
	if store, hasGateway := g.store.(driver.GatewayStore); hasGateway {
		usage.GatewayCPUSeconds = store.GetGatewayCPUSeconds()
	}
	if g.queries != nil {
		usage.GatewayCPUSeconds += g.queries.GetGatewayCPUSeconds()
	}
	for _, set := range clientSets {
		for _, client := range set.clients {
			usage.Reroutes.Add(client.GetReroutes(), 1)
		}
	}
	return usage
}
