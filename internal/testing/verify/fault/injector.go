// Package fault injects seeded faults into a local cluster.
//
// Faults come in episodes: one fault, up to two more during the recovery from
// it, the end of them all, and a wait until the cluster has repaired itself.
// Episodes stay within the assumptions of docs/guarantees.md:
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
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/testing/localcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/load"
)

const (
	// MaxUnavailable is the longest that one fault may keep a region unavailable.
	MaxUnavailable = 30 * time.Second
	// repairTimeout bounds an episode's end and the repair after it.
	repairTimeout = 90 * time.Second
	// Faults last from shorter than a lease to longer than a failover.
	maxFaultDuration     = 3 * time.Second
	maxFurtherFaultDelay = 2 * time.Second
	maxEpisodeGap        = time.Second
	statusTimeout        = time.Second
	statusInterval       = 100 * time.Millisecond
)

// eventSecondFault precedes the event of a fault that hits a recovery.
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
	// affected names the nodes with a fault in force, which endFunctions end.
	affected     []string
	endFunctions []endFunction
	// hasLostDisk is set if a fault of the current episode lost a disk.
	hasLostDisk bool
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
	if err := errors.Join(i.checkProcesses(), i.saveOldDisk()); err != nil {
		return err
	}
	if len(i.kinds) == 0 {
		i.kinds = listKinds()
		i.random.Shuffle(len(i.kinds), func(a, b int) { i.kinds[a], i.kinds[b] = i.kinds[b], i.kinds[a] })
	}
	first := i.kinds[0]
	i.kinds, i.hasLostDisk = i.kinds[1:], false
	err := i.beginFault(ctx, first)
	switch choice := i.random.IntN(4); {
	case err != nil:
	case choice < 2:
		for range 1 + choice {
			err = errors.Join(err, i.beginFurtherFault(ctx))
		}
	case choice == 2 && !first.mayBlockMajority:
		err = i.waitUntilAvailable(ctx, "during the fault "+first.name)
	}
	if err != nil {
		return err
	}
	clock.Sleep(ctx, i.drawDuration(maxFaultDuration))
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	if err := i.endFaults(ctx); err != nil {
		return err
	}
	if err := i.waitUntilAvailable(ctx, "after the fault "+first.name); err != nil {
		return err
	}
	return i.waitUntilRepaired(ctx)
}

// beginFurtherFault begins a fault either during the failover from the earlier
// ones, or while their nodes are starting and rejoining.
func (i *Injector) beginFurtherFault(ctx context.Context) error {
	if i.random.IntN(2) == 0 || len(i.listUnaffectedNodes(localcluster.RoleServer)) == 0 {
		clock.Sleep(ctx, i.drawDuration(maxFurtherFaultDelay))
		if err := i.endFaults(ctx); err != nil {
			return err
		}
	}
	// Short delays are the most likely, because the steps of a recovery are short.
	clock.Sleep(ctx, i.drawDuration(1+i.drawDuration(maxFurtherFaultDelay)))
	candidates := slices.DeleteFunc(listKinds(), func(candidate kind) bool {
		return candidate.losesDisk && i.hasLostDisk || candidate.isOnlyFirst
	})
	i.load.RecordEvent(eventSecondFault, "")
	return i.beginFault(ctx, candidates[i.random.IntN(len(candidates))])
}

func (i *Injector) beginFault(ctx context.Context, chosen kind) error {
	name := chosen.drawNode(i, ctx)
	if err := i.checkProcesses(); err != nil || name == "" || slices.Contains(i.affected, name) {
		return err
	}
	i.affected, i.hasLostDisk = append(i.affected, name), i.hasLostDisk || chosen.losesDisk
	i.load.RecordEvent(chosen.name, name)
	endFault, err := chosen.begin(i, ctx, name)
	if err != nil {
		return fmt.Errorf("begin fault %s on %s: %w", chosen.name, name, err)
	}
	i.endFunctions = append(i.endFunctions, endFault)
	return nil
}

func (i *Injector) endFaults(ctx context.Context) error {
	i.load.RecordEvent("end", "")
	for _, endFault := range i.endFunctions {
		if err := endFault(ctx); err != nil {
			return err
		}
	}
	i.affected, i.endFunctions = nil, nil
	return nil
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
