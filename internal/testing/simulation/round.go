package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/fault"
)

const (
	maxFaultsPerRound = 4
	// triggerTimeout bounds the wait for an event to inject a fault at.
	triggerTimeout = 2 * time.Second
)

func (s *simulation) runRound() {
	time.Sleep(s.timeScale * s.random.DrawDuration(50*time.Millisecond, 800*time.Millisecond))
	s.saveDisks()
	first := fault.DrawOne(s.random, s.kinds...)
	if first.IsRackFault && !s.random.DrawChance(4) {
		s.waitUntilRepaired()
	}
	if first.IsScenario || s.random.DrawChance(3) {
		s.runSingleFault(first)
	} else {
		s.runOverlappingFaults(first)
	}
	s.endFaults()
	if s.random.DrawChance(3) {
		s.injectFurtherFault()
		time.Sleep(s.random.DrawDuration(20*time.Millisecond, time.Second))
		s.endFaults()
	}
	s.restartFailedServers()
	s.returnAwaitedDisks()
	ctx, cancel := context.WithTimeout(s.t.Context(), fault.MaxUnavailable)
	defer cancel()
	var operator sync.WaitGroup
	lostNames := s.injector.ListLostServerDisks()
	operator.Go(func() { s.load.DeclareReplacedDisks(ctx, lostNames) })
	s.reportUnavailability(fault.CheckAvailable(s.t.Context(), s.load, "after the faults ended"))
	operator.Wait()
	s.checkServers()
	if s.t.Failed() {
		return
	}
	if s.random.DrawChance(4) {
		s.waitUntilRepaired()
	} else {
		_ = s.checkCopies() // The next round may begin before the repair ends.
	}
}

// saveDisks copies each disk that has no copy, and renews some other copies.
func (s *simulation) saveDisks() {
	for _, name := range s.serverNames {
		if !s.injector.HasSavedDisk(name) || s.random.DrawChance(2) {
			assert.NoError(s.t, s.injector.SaveDisk(name))
		}
	}
}

// runSingleFault requires the cluster to work around one lasting fault.
func (s *simulation) runSingleFault(kind fault.Kind) {
	target := s.injectFault(kind)
	if s.injector.IsMasked(kind, target) {
		s.reportUnavailability(s.injector.CheckMasked(s.t.Context(), s.load, kind, target))
	}
	if kind.Name == "all_disks_nearly_full" {
		s.checkNearlyFullDisks()
	}
	time.Sleep(s.timeScale * s.random.DrawDuration(100*time.Millisecond, 2*time.Second))
}

func (s *simulation) runOverlappingFaults(first fault.Kind) {
	s.injectFault(first)
	for range 1 + s.random.IntN(maxFaultsPerRound-1) {
		s.startNodesAtRandom()
		s.injectFurtherFault()
	}
	s.startNodesAtRandom()
	time.Sleep(s.timeScale * s.random.DrawDuration(20*time.Millisecond, time.Second, 3*time.Second))
}

func (s *simulation) startNodesAtRandom() {
	if s.random.DrawChance(4) {
		assert.NoError(s.t, s.injector.StartStoppedNodes(s.t.Context()))
	}
}

// injectFurtherFault hits a cluster that is not healthy, so it skips a scenario.
func (s *simulation) injectFurtherFault() {
	if kind := fault.DrawOne(s.random, s.kinds...); !kind.IsScenario {
		s.injectFault(kind)
	}
}

// injectFault returns the target that it affected.
func (s *simulation) injectFault(kind fault.Kind) string {
	target, err := s.injector.BeginFault(s.t.Context(), kind, s.awaitTrigger())
	assert.NoError(s.t, err)
	return target
}

func (s *simulation) endFaults() { assert.NoError(s.t, s.injector.EndFaults(s.t.Context())) }

// awaitTrigger returns at an instant at which a fault is likely to interrupt
// something, with the server that is busy then, if it is known.
func (s *simulation) awaitTrigger() (busyServer string) {
	switch s.random.IntN(3) {
	case 0:
		select {
		case busyServer = <-s.diskSyncs:
		case <-time.After(triggerTimeout):
		}
	case 1:
		busyServer = s.startRegionAction()
		fallthrough
	default:
		// After an earlier fault, these writes are the steps of its recovery.
		timeout := time.After(triggerTimeout)
		for remainingCount := 1 + s.random.IntN(6); remainingCount > 0; remainingCount-- {
			select {
			case <-s.metastore.writes:
			case <-timeout:
				return busyServer
			}
		}
	}
	time.Sleep(s.random.DrawDuration(1, time.Millisecond, 5*time.Millisecond))
	return busyServer
}

// drainServer accepts the absence of a server outside serverNames, which a scenario
// has added and may be removing concurrently.
func (s *simulation) drainServer(ctx context.Context, name string) error {
	err := s.client.DrainServer(ctx, name)
	if errors.Is(err, client.ErrNotFound) && name != "" && !slices.Contains(s.serverNames, name) {
		return nil
	}
	return err
}

// startRegionAction returns the owner of the region that it acts on.
func (s *simulation) startRegionAction() (owner string) {
	table, key := s.client.Table(tableName), fmt.Appendf(nil, "row%05d", s.random.IntN(keyCount))
	owner, otherServer := s.FindOwner(tableName, key), fault.DrawOne(s.random, s.serverNames...)
	// The load has its own families, and keeps one version of each column.
	change := fault.DrawOne(s.random,
		client.TableChange{SetFamilies: []client.Family{{Name: "unused", MaxVersions: 1 + s.random.IntN(3)}}},
		client.TableChange{DropFamilies: []string{"unused"}},
		client.TableChange{SetFamilies: []client.Family{{Name: "left", MaxVersions: 1, TTL: time.Duration(1+s.random.IntN(9)) * 1000 * time.Hour}}})
	actions := map[string]func(context.Context, []byte) error{
		"move":    func(ctx context.Context, key []byte) error { return table.MoveRegion(ctx, key, "") },
		"split":   table.SplitRegion,
		"merge":   table.MergeRegion,
		"flush":   table.FlushRegion,
		"compact": table.CompactRegion,
		"alter":   func(ctx context.Context, _ []byte) error { return table.Alter(ctx, change) },
		"drain":   func(ctx context.Context, _ []byte) error { return s.drainServer(ctx, owner) },
		"undrain": func(ctx context.Context, _ []byte) error { return s.client.UndrainServer(ctx, otherServer) },
	}
	name := fault.DrawOne(s.random, slices.Sorted(maps.Keys(actions))...)
	s.load.RecordEvent("start_"+name, string(key))
	s.load.StartRegionAction(name, string(key), func(ctx context.Context) error { return actions[name](ctx, key) })
	return owner
}
