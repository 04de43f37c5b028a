// Package monitor samples a cluster's counters and membership during a trial.
// All times count from the end of the warm-up.
package monitor

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/traffic"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

const (
	// sampleTimeout keeps a paused node from delaying a sample.
	sampleTimeout = 900 * time.Millisecond
	// faultLead is how long before a fault its baseline sample is taken.
	faultLead = 30 * time.Millisecond
)

// Sample is the state of the cluster at one time.
type Sample struct {
	At time.Duration
	// Increases holds, by node, what each cumulative counter has gained since
	// that node's previous answer.
	Increases                map[string]driver.Counters
	MaxRSSBytes, StoredBytes float64
	// Nodes holds the state of each node that answered.
	Nodes map[string]NodeState
	// Status is empty while no coordinator leads.
	Status driver.Status
}

// NodeState is what decides the cost of a node's failure.
type NodeState struct{ RSSBytes, UnflushedLogBytes float64 }

// AddCounters fills in the sample from the nodes' answers, and stores those in
// previous.
func (s *Sample) AddCounters(answers, previous map[string]driver.Counters) {
	s.Increases, s.Nodes = map[string]driver.Counters{}, map[string]NodeState{}
	for name, counters := range answers {
		increases := driver.Counters{}
		s.Increases[name] = increases
		if counters[driver.RSSBytes] > 0 {
			s.Nodes[name] = NodeState{counters[driver.RSSBytes], counters[driver.UnflushedLogBytes]}
		}
		if previous[name] == nil {
			previous[name] = driver.Counters{}
		}
		isRestarted := counters[driver.StartTime] != 0 && counters[driver.StartTime] != previous[name][driver.StartTime]
		for counter, value := range counters {
			base, isKnown := previous[name][counter]
			switch {
			case counter == driver.StartTime || counter == driver.UnflushedLogBytes:
			case counter == driver.RSSBytes:
				s.MaxRSSBytes = max(s.MaxRSSBytes, value)
			case counter == driver.StoredBytes:
				s.StoredBytes += value
			case value < base && isRestarted:
				increases[counter] = value
			case value < base:
				continue // two overlapping samples were answered in reverse order
			case isKnown:
				increases[counter] = value - base
			}
			previous[name][counter] = value
		}
	}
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

	// Samples may overlap in time, but each waits for the one before it to add
	// its counters.
	history, previous := make(History, len(times)), map[string]driver.Counters{}
	predecessor := new(sync.WaitGroup)
	for index, at := range times {
		if !clock.WaitUntil(ctx, at) {
			break
		}
		sample, earlier, pending := &history[index], predecessor, new(sync.WaitGroup)
		sample.At, predecessor = at, pending
		pending.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
			defer cancel()
			answers := cluster.GetCounters(ctx)
			earlier.Wait()
			sample.AddCounters(answers, previous)
		})
		pending.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
			defer cancel()
			if status, err := cluster.GetStatus(ctx); err == nil {
				sample.Status = status
			}
		})
	}
	predecessor.Wait()
	return history
}

// GetIncreases sums the increases of the nodes with names, or else of all nodes, over the
// sampling intervals that overlap the window from start to end.
func (h History) GetIncreases(start, end time.Duration, names ...string) driver.Counters {
	total := driver.Counters{}
	for index := 1; index < len(h); index++ {
		for name, increases := range h[index].Increases {
			if h[index].At > start && h[index-1].At < end && (names == nil || slices.Contains(names, name)) {
				for counter, increase := range increases {
					total[counter] += increase
				}
			}
		}
	}
	return total
}

// GetFaultIncreases is GetIncreases from the last sample before start.
func (h History) GetFaultIncreases(start, end time.Duration) driver.Counters {
	return h.GetIncreases(start-faultLead, end)
}

// GetPeakRSSBytes returns the highest resident memory of any node.
func (h History) GetPeakRSSBytes() float64 {
	var peak float64
	for _, sample := range h {
		peak = max(peak, sample.MaxRSSBytes)
	}
	return peak
}

// CountMissingStatuses counts the samples for which no coordinator leader answered in time.
func (h History) CountMissingStatuses() (count int) {
	for _, sample := range h {
		if len(sample.Status.Servers) == 0 {
			count++
		}
	}
	return count
}

// Failover is the fencing of one server.
type Failover struct {
	Server string
	At     time.Duration
	// IsEviction is set if the server was slow, and not absent.
	IsEviction bool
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
				failovers = append(failovers, Failover{server.Name, at, server.IsEvicted})
			}
			previous[server.Name] = observation{server, sample.At}
		}
	}
	slices.SortStableFunc(failovers, func(left, right Failover) int { return cmp.Compare(left.At, right.At) })
	return failovers
}

// GetPriorState returns the largest values among the last answers of the named
// nodes before the given time.
func (h History) GetPriorState(names []string, before time.Duration) (largest NodeState) {
	for _, name := range names {
		for _, sample := range slices.Backward(h) {
			if state, hasAnswered := sample.Nodes[name]; hasAnswered && sample.At < before {
				largest = NodeState{max(largest.RSSBytes, state.RSSBytes), max(largest.UnflushedLogBytes, state.UnflushedLogBytes)}
				break
			}
		}
	}
	return largest
}
