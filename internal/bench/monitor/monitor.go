// Package monitor samples a cluster's counters and membership during a trial.
// All times count from the end of the warm-up.
package monitor

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/bench/traffic"
	"github.com/kobalt-grid/regiondb/internal/bench/workload"
)

const (
	// sampleTimeout keeps a paused node from delaying a sample.
	sampleTimeout = 900 * time.Millisecond
	// faultLead is how long before a fault its baseline sample is taken.
	faultLead = 30 * time.Millisecond
)

// Sample is the state of the cluster at one time. Nodes that did not answer are
// missing from Counters, and Status is empty while no coordinator leads.
type Sample struct {
	At       time.Duration
	Counters map[string]driver.Counters
	Status   driver.Status
}

// History is a list of samples in time order.
type History []Sample

// Run samples the cluster every second of the measured window, and at the
// bounds of each fault's window.
func Run(ctx context.Context, cluster driver.Cluster, w *workload.Workload, clock traffic.Clock) History {
	duration := w.DurationSeconds.ToDuration()
	times := []time.Duration{duration}
	for at := time.Duration(0); at < duration; at += time.Second {
		times = append(times, at)
	}
	for _, fault := range w.Faults {
		start, end := fault.GetWindow()
		times = append(times, start-faultLead, min(end, duration))
	}
	slices.Sort(times)
	times = slices.Compact(times)

	history := make(History, len(times))
	var pending sync.WaitGroup
	for index, at := range times {
		if !clock.WaitUntil(ctx, at) {
			break
		}
		sample := &history[index]
		sample.At = at
		pending.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
			defer cancel()
			sample.Counters = cluster.GetCounters(ctx)
		})
		pending.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
			defer cancel()
			if status, err := cluster.GetStatus(ctx); err == nil {
				sample.Status = status
			}
		})
	}
	pending.Wait()
	return history
}

// GetIncrease sums the increase of a cumulative counter over all nodes, across
// the sampling intervals that overlap the window from start to end.
func (h History) GetIncrease(counter driver.Counter, start, end time.Duration) float64 {
	var increase float64
	previous := map[string]float64{}
	for index, sample := range h {
		isInWindow := index > 0 && sample.At > start && h[index-1].At < end
		for name, counters := range sample.Counters {
			value, isReported := counters[counter]
			if !isReported {
				continue
			}
			base, isKnown := previous[name]
			if value < base {
				base = 0 // the process restarted
			}
			if isInWindow && isKnown {
				increase += value - base
			}
			previous[name] = value
		}
	}
	return increase
}

// GetIncreaseAfterFault is GetIncrease from the last sample before start.
func (h History) GetIncreaseAfterFault(counter driver.Counter, start, end time.Duration) float64 {
	return h.GetIncrease(counter, start-faultLead, end)
}

// GetMaximum returns the highest value of a counter on any node.
func (h History) GetMaximum(counter driver.Counter) float64 {
	var maximum float64
	for _, sample := range h {
		for _, counters := range sample.Counters {
			maximum = max(maximum, counters[counter])
		}
	}
	return maximum
}

// GetFinalSum sums a counter over the nodes in the last sample.
func (h History) GetFinalSum(counter driver.Counter) float64 {
	var sum float64
	for _, counters := range h[len(h)-1].Counters {
		sum += counters[counter]
	}
	return sum
}

// Failover is the fencing of one server.
type Failover struct {
	Server string
	At     time.Duration
}

// ListFailovers returns, in time order, each case of a live server that became
// fenced or took a new incarnation.
func (h History) ListFailovers(clock traffic.Clock) []Failover {
	type observation struct {
		server driver.Server
		at     time.Duration
	}
	var failovers []Failover
	previous := map[string]observation{}
	for _, sample := range h {
		for _, server := range sample.Status.Servers {
			if last := previous[server.Name]; last.server.IsLive && (!server.IsLive || server.Incarnation != last.server.Incarnation) {
				// The samples bound the time, should the coordinator's clock differ.
				at := sample.At
				if !server.FencedAt.IsZero() {
					at = min(max(server.FencedAt.Sub(clock.Origin), last.at), at)
				}
				failovers = append(failovers, Failover{server.Name, at})
			}
			previous[server.Name] = observation{server, sample.At}
		}
	}
	slices.SortStableFunc(failovers, func(left, right Failover) int { return cmp.Compare(left.At, right.At) })
	return failovers
}
