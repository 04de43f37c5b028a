package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/testing/copycheck"
	"github.com/kobalt-grid/regiondb/internal/testing/fault"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/load"
)

const (
	// repairTimeout bounds an episode's end and the repair after it.
	repairTimeout = 90 * time.Second
	// Faults last from shorter than a lease to longer than a failover.
	maxFaultDuration     = 3 * time.Second
	maxFurtherFaultDelay = 2 * time.Second
	maxEpisodeGap        = time.Second
	statusTimeout        = time.Second
	statusInterval       = 100 * time.Millisecond
	// An episode loses at most maxDiskCount disks, and a run corrupts as many.
	maxDiskCount = 1
)

// eventSecondFault precedes the event of a fault that hits a recovery.
const eventSecondFault = "second_fault"

// scheduler runs episodes one after another. An episode is one fault, up to two
// more during the recovery from it, the end of them all, and a wait until the
// cluster has repaired itself.
type scheduler struct {
	cluster       *localcluster.Cluster
	administrator *client.Client
	load          *load.Load
	injector      *fault.Injector
	random        fault.Random
	kinds         []fault.Kind
	// finalized is nil until the finalization of an upgrade begins, and closed after it.
	finalized chan struct{}
}

func newScheduler(cluster *localcluster.Cluster, administrator *client.Client, running *load.Load, kinds []fault.Kind, seed uint64) *scheduler {
	return &scheduler{
		cluster: cluster, administrator: administrator, load: running, kinds: kinds,
		injector: fault.NewInjector(cluster, running, seed, maxDiskCount), random: fault.Random{Rand: rand.New(rand.NewPCG(seed, 1))},
	}
}

// runEpisodes begins episodes until duration has passed, each kind once before
// any repeats. It returns an error when a node exits by itself, or the cluster
// does not recover in time.
func (s *scheduler) runEpisodes(ctx context.Context, duration time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := s.waitUntilRepaired(ctx); err != nil {
		return err
	}
	end, isUpgrade := time.Now().Add(duration), !s.cluster.IsUpgraded(s.listNodes()[0])
	for {
		for _, kind := range fault.DrawOrder(s.random, s.kinds) {
			if !clock.Sleep(ctx, s.random.DrawDuration(maxEpisodeGap)) || time.Now().After(end) {
				if err := errors.Join(ctx.Err(), s.checkProcesses()); err != nil || !isUpgrade {
					return err
				}
				return s.finishUpgrade(ctx)
			}
			if isUpgrade {
				if err := s.advanceUpgrade(ctx, 1-float64(time.Until(end))/float64(duration)); err != nil {
					return err
				}
			}
			if err := s.runEpisode(ctx, kind); err != nil {
				return err
			}
		}
	}
}

func (s *scheduler) runEpisode(ctx context.Context, first fault.Kind) error {
	if err := errors.Join(s.checkProcesses(), s.saveDisk()); err != nil {
		return err
	}
	target, err := s.beginFault(ctx, first)
	var lostNames []string // It stays empty after a single fault, which never needs an accepted loss.
	switch choice := s.random.IntN(4); {
	case err != nil:
	case first.IsScenario || choice == 2:
		if s.injector.IsMasked(first, target) {
			err = s.injector.CheckMasked(ctx, s.load, first, target)
		}
	case choice < 2:
		for range 1 + choice {
			err = errors.Join(err, s.beginFurtherFault(ctx))
		}
		lostNames = s.injector.ListLostServerDisks()
	}
	if err != nil {
		return err
	}
	clock.Sleep(ctx, s.random.DrawDuration(maxFaultDuration))
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	if err := s.injector.EndFaults(ctx); err != nil {
		return err
	}
	go s.acceptLossOfDisks(ctx, lostNames)
	go s.load.DeclareReplacedDisks(ctx, s.injector.ListLostServerDisks())
	if err := fault.CheckAvailable(ctx, s.load, "after the fault "+first.Name); err != nil {
		return err
	}
	return s.waitUntilRepaired(ctx)
}

// saveDisk copies the disk of a random node, unless an unused copy exists.
func (s *scheduler) saveDisk() error {
	if slices.ContainsFunc(s.listNodes(), s.injector.HasSavedDisk) {
		return nil
	}
	return s.injector.SaveDisk(fault.DrawOne(s.random, s.listNodes()...))
}

// beginFurtherFault begins a fault either during the failover from the earlier
// ones, or while their nodes are starting and rejoining.
func (s *scheduler) beginFurtherFault(ctx context.Context) error {
	candidates := slices.DeleteFunc(slices.Clone(s.kinds), func(kind fault.Kind) bool { return kind.IsScenario || kind.MayFailStart })
	if len(candidates) == 0 {
		return nil
	}
	if s.random.DrawChance(2) {
		clock.Sleep(ctx, s.random.DrawDuration(maxFurtherFaultDelay))
		if err := s.injector.EndFaults(ctx); err != nil {
			return err
		}
	}
	// Short delays are the most likely, because the steps of a recovery are short.
	clock.Sleep(ctx, s.random.DrawDuration(1+s.random.DrawDuration(maxFurtherFaultDelay)))
	s.load.RecordEvent(eventSecondFault, "")
	_, err := s.beginFault(ctx, fault.DrawOne(s.random, candidates...))
	return err
}

// beginFault sometimes prefers the leader as the target, which it returns.
func (s *scheduler) beginFault(ctx context.Context, kind fault.Kind) (string, error) {
	var status client.Status
	if s.random.DrawChance(4) {
		status, _ = s.getStatus(ctx) // Without a leader, any target will do.
	}
	if err := s.checkProcesses(); err != nil {
		return "", err
	}
	return s.injector.BeginFault(ctx, kind, status.Leader)
}

func (s *scheduler) listNodes() []string {
	return append(s.cluster.ListServerNames(), s.cluster.ListCoordinatorNames()...)
}

// checkProcesses fails if a node that no fault has stopped is not running.
func (s *scheduler) checkProcesses() error {
	for _, name := range s.listNodes() {
		if !s.injector.IsStopped(name) && !s.cluster.IsNodeRunning(name) {
			return fmt.Errorf("%s exited unexpectedly", name)
		}
	}
	return nil
}

// waitUntilRepaired waits until all nodes are back and all data has three copies.
func (s *scheduler) waitUntilRepaired(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	for {
		if err := s.checkProcesses(); err != nil {
			return err
		}
		err := s.checkRepaired(ctx)
		if err == nil {
			s.load.RecordEvent("repaired", "")
			s.injector.MarkRepaired()
			return nil
		}
		if errors.Is(err, copycheck.ErrMissingCopies) {
			return err
		}
		if !clock.Sleep(ctx, statusInterval) {
			return fmt.Errorf("the cluster was not repaired %v after its faults ended: %w", repairTimeout, err)
		}
	}
}

func (s *scheduler) checkRepaired(ctx context.Context) error {
	if err := s.cluster.WaitUntilHealthy(ctx, s.listNodes()...); err != nil {
		return err
	}
	var addresses []string
	for _, node := range s.cluster.ListNodes() {
		if node.Role == localcluster.RoleCoordinator {
			addresses = append(addresses, node.Peer.Listen)
		}
	}
	remote := metastore.NewRemote(transport.TCP{}, metastore.NewCoordinatorDirectory(addresses))
	defer remote.Close()
	return copycheck.Checker{Metastore: remote, GetStatus: s.getStatus, OpenDisk: s.openCheckedDisk}.CheckRepaired(ctx)
}

// openCheckedDisk exempts a corrupt disk.
func (s *scheduler) openCheckedDisk(name string) (vfs.FS, string) {
	if s.injector.IsCorrupt(name) {
		return nil, ""
	}
	return s.cluster.OpenDisk(name)
}

func (s *scheduler) getStatus(ctx context.Context) (client.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return s.administrator.GetStatus(ctx)
}
