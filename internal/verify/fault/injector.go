// Package fault injects seeded faults into a local cluster.
//
// Faults come in episodes: one fault, sometimes a second one during the recovery
// from the first, the end of both, and a wait until the cluster has repaired
// itself. Episodes stay within the assumptions of docs/guarantees.md:
//   - An episode loses at most one disk.
//   - Only one server of a run has corrupt files, because they may go unnoticed
//     for several episodes.
package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/clock"
	"github.com/kobalt-grid/regiondb/internal/localcluster"
	"github.com/kobalt-grid/regiondb/internal/verify/load"
)

const (
	// MaxUnavailable is the longest that one fault may keep a region unavailable.
	MaxUnavailable = 30 * time.Second
	// repairTimeout bounds an episode's end and the repair after it.
	repairTimeout = 90 * time.Second
	// Faults last from shorter than a lease to longer than a failover.
	maxFaultDuration    = 3 * time.Second
	maxSecondFaultDelay = 2 * time.Second
	maxEpisodeGap       = time.Second
	statusTimeout       = time.Second
	statusInterval      = 100 * time.Millisecond
)

// eventSecondFault precedes the event of a fault that overlaps another one.
const eventSecondFault = "second_fault"

// Injector runs episodes one after another.
type Injector struct {
	cluster       *localcluster.Cluster
	administrator *client.Client
	load          *load.Load
	random        *rand.Rand
	// kinds holds the faults that have not yet begun an episode in this round.
	kinds           []kind
	corruptedServer string
	// oldDisk names the node of which a copy of an earlier data directory exists.
	oldDisk string
	// affected names the nodes with a fault in the current episode.
	affected []string
}

// NewInjector returns an injector whose choices follow from seed.
func NewInjector(cluster *localcluster.Cluster, administrator *client.Client, running *load.Load, seed uint64) *Injector {
	i := &Injector{cluster: cluster, administrator: administrator, load: running, random: rand.New(rand.NewPCG(seed, 1))}
	i.corruptedServer = i.drawNode(localcluster.RoleServer)
	return i
}

// RunEpisodes begins episodes until duration has passed. It returns an error
// when a node exits by itself, or the cluster does not recover in time.
func (i *Injector) RunEpisodes(ctx context.Context, duration time.Duration) error {
	end := time.Now().Add(duration)
	for clock.Sleep(ctx, i.drawDuration(maxEpisodeGap)) && time.Now().Before(end) {
		if err := i.runEpisode(ctx); err != nil {
			return err
		}
	}
	return errors.Join(ctx.Err(), i.checkProcesses())
}

func (i *Injector) runEpisode(ctx context.Context) error {
	i.affected = nil
	if err := errors.Join(i.checkProcesses(), i.saveOldDisk()); err != nil {
		return err
	}
	if len(i.kinds) == 0 {
		i.kinds = listKinds()
		i.random.Shuffle(len(i.kinds), func(a, b int) { i.kinds[a], i.kinds[b] = i.kinds[b], i.kinds[a] })
	}
	first := i.kinds[0]
	i.kinds = i.kinds[1:]
	endFault, err := i.beginFault(ctx, first)
	if err != nil {
		return err
	}
	endFaults := []endFunction{endFault}
	switch choice := i.random.IntN(3); {
	case first.isTotal:
	case choice == 0:
		clock.Sleep(ctx, i.drawDuration(maxSecondFaultDelay))
		i.load.RecordEvent(eventSecondFault, "")
		candidates := slices.DeleteFunc(listKinds(), func(second kind) bool { return second.losesDisk && first.losesDisk })
		if endFault, err = i.beginFault(ctx, candidates[i.random.IntN(len(candidates))]); err != nil {
			return err
		}
		endFaults = append(endFaults, endFault)
	case choice == 1 && !first.mayBlockMajority:
		if err := i.waitUntilAvailable(ctx, "during the fault "+first.name); err != nil {
			return err
		}
	}
	clock.Sleep(ctx, i.drawDuration(maxFaultDuration))

	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	i.load.RecordEvent("end", "")
	// The first fault ends first, so that a lost disk is replaced before a fault
	// that stopped all nodes starts them again.
	for _, endFault := range endFaults {
		if err := endFault(ctx); err != nil {
			return err
		}
	}
	if err := i.waitUntilAvailable(ctx, "after the fault "+first.name); err != nil {
		return err
	}
	return i.waitUntilRepaired(ctx)
}

func (i *Injector) beginFault(ctx context.Context, chosen kind) (endFunction, error) {
	name := chosen.drawNode(i, ctx)
	if name == "" || slices.Contains(i.affected, name) {
		return func(context.Context) error { return nil }, nil
	}
	if err := i.checkProcesses(); err != nil {
		return nil, err
	}
	i.affected = append(i.affected, name)
	i.load.RecordEvent(chosen.name, name)
	endFault, err := chosen.begin(i, ctx, name)
	if err != nil {
		return nil, fmt.Errorf("begin fault %s on %s: %w", chosen.name, name, err)
	}
	return endFault, nil
}

// checkProcesses fails if a node without a fault is not running.
func (i *Injector) checkProcesses() error {
	for _, name := range i.listUnaffectedNodes("") {
		if !i.cluster.IsNodeRunning(name) {
			return fmt.Errorf("%s exited unexpectedly", name)
		}
	}
	return nil
}

func (i *Injector) waitUntilAvailable(ctx context.Context, period string) error {
	ctx, cancel := context.WithTimeout(ctx, MaxUnavailable)
	defer cancel()
	if err := i.load.WaitUntilAvailable(ctx); err != nil {
		return fmt.Errorf("the table was unavailable for %v %s: %w", MaxUnavailable, period, err)
	}
	return nil
}

// waitUntilRepaired waits until all nodes are back and all data has three copies.
func (i *Injector) waitUntilRepaired(ctx context.Context) error {
	i.affected = nil
	for {
		if err := i.checkProcesses(); err != nil {
			return err
		}
		status, err := i.getStatus(ctx)
		if err == nil {
			if status.LiveServerCount == len(i.cluster.GetSeeds()) && status.UnavailableRegionCount+status.UnderReplicatedCount == 0 {
				if err = i.cluster.WaitUntilHealthy(ctx, i.listUnaffectedNodes("")...); err == nil {
					i.load.RecordEvent("repaired", "")
					return nil
				}
			} else {
				err = fmt.Errorf("%d live servers, %d unavailable regions, %d under-replicated files and segments, awaited %q",
					status.LiveServerCount, status.UnavailableRegionCount, status.UnderReplicatedCount, status.Awaited)
			}
		}
		if !clock.Sleep(ctx, statusInterval) {
			return fmt.Errorf("the cluster was not repaired %v after its faults ended: %w", repairTimeout, err)
		}
	}
}

func (i *Injector) getStatus(ctx context.Context) (client.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return i.administrator.GetStatus(ctx)
}

// listUnaffectedNodes returns the nodes without a fault that have role, or any
// role if it is empty.
func (i *Injector) listUnaffectedNodes(role string) []string {
	var names []string
	for _, node := range i.cluster.ListNodes() {
		if (role == "" || node.Role == role) && !slices.Contains(i.affected, node.Name) {
			names = append(names, node.Name)
		}
	}
	return names
}

func (i *Injector) drawNode(role string) string {
	names := i.listUnaffectedNodes(role)
	return names[i.random.IntN(len(names))]
}

func (i *Injector) drawServer(context.Context) string { return i.drawNode(localcluster.RoleServer) }

// drawAnyNode prefers the leader among the coordinators.
func (i *Injector) drawAnyNode(ctx context.Context) string {
	name, prefersLeader := i.drawNode(""), i.random.IntN(2) == 0
	if node, _ := i.cluster.GetNode(name); node.Role == localcluster.RoleCoordinator && prefersLeader {
		if status, err := i.getStatus(ctx); err == nil {
			return status.Leader
		}
	}
	return name
}

func (i *Injector) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(i.random.Int64N(int64(limit)))
}
