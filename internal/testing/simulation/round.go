package simulation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/client"
)

const (
	maxFaultsPerRound = 4
	// triggerTimeout bounds the wait for an event to inject a fault at.
	triggerTimeout = 2 * time.Second
	actionTimeout  = 10 * time.Second
)

// round is the state of the faults in effect.
type round struct {
	// stopped holds the nodes without a process, and blocked the cut directions.
	stopped   map[string]bool
	blocked   map[[2]string]bool
	slowLinks [][2]string
	// leaderName is the elected coordinator, or empty.
	leaderName string
}

func (s *simulation) runRound() {
	time.Sleep(s.timeScale * s.drawDuration(50*time.Millisecond, 800*time.Millisecond))
	s.saveOldDisks()
	if s.drawChance(3) {
		s.runSingleFault()
	} else {
		s.runOverlappingFaults()
	}
	s.recordEvent("end_faults")
	s.endFaults()
	if s.drawChance(3) {
		s.injectFault(drawOne(s, s.faults...))
		time.Sleep(s.drawDuration(20*time.Millisecond, time.Second))
		s.recordEvent("end_faults")
		s.endFaults()
	}
	s.restartFailedServers()
	s.checkAvailability("after the faults ended")
	s.checkServers()
}

// runSingleFault requires the cluster to work around one lasting fault.
func (s *simulation) runSingleFault() {
	injected := drawOne(s, s.faults...)
	node := s.injectFault(injected)
	// One copy of everything must be left, and three machines for new writes.
	hasCopy := len(s.damaged) < maxDamagedCount || s.damaged[node]
	if injected.isMasked && hasCopy && len(s.serverNames) > 3 {
		s.checkAvailability(fmt.Sprintf("during %s of %s", injected.name, node))
	}
	time.Sleep(s.timeScale * s.drawDuration(100*time.Millisecond, 2*time.Second))
}

func (s *simulation) runOverlappingFaults() {
	for range 2 + s.random.IntN(maxFaultsPerRound-1) {
		s.injectFault(drawOne(s, s.faults...))
		if s.drawChance(4) {
			s.startNodes()
		}
	}
	time.Sleep(s.timeScale * s.drawDuration(20*time.Millisecond, time.Second, 3*time.Second))
}

// injectFault returns the node that it affected.
func (s *simulation) injectFault(injected fault) string {
	node := s.awaitTrigger()
	if candidates := injected.listNodes(s); len(candidates) == 0 {
		return ""
	} else if !slices.Contains(candidates, node) || s.drawChance(3) {
		node = drawOne(s, candidates...)
	}
	s.recordEvent(injected.name, node)
	injected.begin(s, node)
	s.electLeader()
	return node
}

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
	time.Sleep(s.drawDuration(1, time.Millisecond, 5*time.Millisecond))
	return busyServer
}

// startRegionAction returns the owner of the region that it acts on. The action
// may fail.
func (s *simulation) startRegionAction() (owner string) {
	table, key := s.client.Table(tableName), fmt.Appendf(nil, "row%05d", s.random.IntN(keyCount))
	owner, otherServer := s.FindOwner(tableName, key), drawOne(s, s.serverNames...)
	// The load has its own families, and keeps one version of each column.
	change := drawOne(s,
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
		"drain":   func(ctx context.Context, _ []byte) error { return s.client.DrainServer(ctx, owner) },
		"undrain": func(ctx context.Context, _ []byte) error { return s.client.UndrainServer(ctx, otherServer) },
	}
	name := drawOne(s, slices.Sorted(maps.Keys(actions))...)
	s.recordEvent("start_"+name, string(key))
	s.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(s.t.Context(), actionTimeout)
		defer cancel()
		_ = actions[name](ctx, key)
	})
	return owner
}

// endFaults ends every fault, and starts every stopped node.
func (s *simulation) endFaults() {
	clear(s.round.blocked)
	s.Fabric.Heal()
	for _, link := range s.round.slowLinks {
		s.Fabric.SetLinkDelay(link[0], link[1], 0, time.Millisecond)
	}
	s.round.slowLinks = nil
	s.metastore.isFaulty.Store(false)
	s.startNodes()
	for _, name := range s.serverNames {
		s.restoreDisk(name)
	}
	s.SetLeader(s.round.leaderName)
}

func (s *simulation) startNodes() {
	for _, name := range s.shuffleNames(s.listAllNodes()) {
		if s.round.stopped[name] {
			s.startNode(name)
		}
	}
	s.electLeader()
}

func (s *simulation) startNode(name string) {
	delete(s.round.stopped, name)
	s.recordEvent("start", name)
	if slices.Contains(s.coordinatorNames, name) {
		s.StartCoordinator(name)
	} else {
		s.restoreDisk(name)
		s.SpawnServer(name)
	}
}
