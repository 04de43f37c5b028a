package simulation

import (
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// fault is one kind of fault. It lasts until endFaults.
type fault struct {
	name string
	// listNodes returns the nodes that begin accepts.
	listNodes func(*simulation) []string
	begin     func(s *simulation, node string)
	// isMasked is set if the table must become available while the fault lasts.
	isMasked bool
}

func listFaults() []fault {
	nodes, servers := (*simulation).listRunningNodes, (*simulation).listRunningServers
	coordinators, damageable := (*simulation).listRunningCoordinators, (*simulation).listDamageableServers
	return []fault{
		{"kill", servers, (*simulation).killNode, true},
		{"restart", nodes, (*simulation).restartNode, true},
		{"kill_coordinator", coordinators, (*simulation).killNode, true},
		{"stop", servers, (*simulation).stopServer, true},
		{"pause", nodes, (*simulation).pauseNode, true},
		{"power_loss", nodes, (*simulation).cutPower, true},
		{"power_loss_of_three", servers, (*simulation).cutPowerOfThree, false},
		{"power_loss_of_all", nodes, (*simulation).cutPowerOfAll, false},
		{"empty_disk", damageable, (*simulation).emptyDisk, true},
		{"old_disk", damageable, (*simulation).restoreOldDisk, true},
		{"corrupt_files", damageable, (*simulation).corruptFiles, true},
		{"slow_disk", servers, (*simulation).slowDisk, true},
		{"stuck_disk", servers, (*simulation).blockDisk, true},
		{"full_disk", servers, (*simulation).fillDisk, true},
		{"failing_disk", servers, (*simulation).failDisk, true},
		{"isolate", nodes, (*simulation).isolateNode, true},
		{"isolate_from_coordinators", servers, (*simulation).isolateFromCoordinators, true},
		{"partition", nodes, (*simulation).divideNodes, false},
		{"partial_partition", nodes, (*simulation).cutSomeLinks, true},
		{"one_way_partition", nodes, (*simulation).cutOneDirection, true},
		{"slow_links", nodes, (*simulation).slowLinks, true},
		{"reset", nodes, (*simulation).resetConnections, true},
		{"clock_step", (*simulation).listHosts, (*simulation).stepClock, true},
		{"second_leader", coordinators, (*simulation).addLeader, true},
		{"unknown_outcomes", coordinators, func(s *simulation, _ string) { s.metastore.isFaulty.Store(true) }, true},
	}
}

func (s *simulation) listAllNodes() []string { return slices.Concat(s.serverNames, s.coordinatorNames) }
func (s *simulation) listHosts() []string    { return append(s.listAllNodes(), memcluster.ClientHost) }

func (s *simulation) selectRunning(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return s.round.stopped[name] })
}

func (s *simulation) listRunningNodes() []string        { return s.selectRunning(s.listAllNodes()) }
func (s *simulation) listRunningServers() []string      { return s.selectRunning(s.serverNames) }
func (s *simulation) listRunningCoordinators() []string { return s.selectRunning(s.coordinatorNames) }

func (s *simulation) listOtherNodes(node string) []string {
	return slices.DeleteFunc(s.listAllNodes(), func(name string) bool { return name == node })
}

func (s *simulation) killNode(node string) {
	s.round.stopped[node] = true
	if slices.Contains(s.coordinatorNames, node) {
		s.KillCoordinator(node)
	} else {
		s.KillServer(node)
	}
}

// restartNode returns before any timeout has noticed the crash.
func (s *simulation) restartNode(node string) {
	s.killNode(node)
	if disk := s.Disks[node]; disk != nil {
		s.Disks[node] = disk.Crash(s.forkRandom())
	}
	s.startNode(node)
}

// stopServer ends a stuck disk first, because a clean stop waits for its calls.
func (s *simulation) stopServer(node string) {
	s.round.stopped[node] = true
	s.restoreDisk(node)
	if err := s.StopServer(node); err != nil {
		s.t.Errorf("server %s exited: %v", node, err)
	}
}

// pauseNode withholds all input and output of node. Unlike in a stopped process,
// its timers still fire.
func (s *simulation) pauseNode(node string) {
	s.blockLinks([]string{node}, s.listHosts(), true)
	if s.Disks[node] != nil {
		s.blockDisk(node)
	}
}

// cutPower drops some or all unsynced data. Half of the time, the peers see no
// closed connection, and the node is unreachable until the faults end.
func (s *simulation) cutPower(node string) {
	if s.drawChance(2) {
		s.blockLinks([]string{node}, s.listHosts(), true)
	}
	s.killNode(node)
	if disk := s.Disks[node]; disk != nil {
		s.Disks[node] = disk.Crash(drawOne(s, nil, s.forkRandom()))
	}
}

func (s *simulation) cutPowerOfThree(node string) {
	s.cutPower(node)
	others := s.shuffleNames(s.listRunningServers())
	for _, other := range others[:min(2, len(others))] {
		s.recordEvent("power_loss", other)
		s.cutPower(other)
	}
}

func (s *simulation) cutPowerOfAll(string) {
	for _, node := range s.listRunningNodes() {
		s.cutPower(node)
	}
}

func (s *simulation) blockLinks(senders, receivers []string, isSymmetric bool) {
	s.recordEvent("block", senders, receivers)
	for _, sender := range senders {
		for _, receiver := range receivers {
			s.Fabric.Block(sender, receiver)
			s.round.blocked[[2]string{sender, receiver}] = true
		}
	}
	if isSymmetric {
		s.blockLinks(receivers, senders, false)
	}
}

// isolateNode leaves node reachable by clients, as do the other partitions.
func (s *simulation) isolateNode(node string) {
	s.blockLinks([]string{node}, s.listOtherNodes(node), true)
}

// isolateFromCoordinators leaves an owner that can still append to its log.
func (s *simulation) isolateFromCoordinators(node string) {
	s.blockLinks([]string{node}, s.coordinatorNames, true)
}

func (s *simulation) divideNodes(node string) {
	others := s.shuffleNames(s.listOtherNodes(node))
	insideCount := 1 + s.random.IntN(len(others)-1)
	s.blockLinks(append([]string{node}, others[:insideCount]...), others[insideCount:], true)
}

func (s *simulation) cutSomeLinks(node string) {
	s.blockLinks([]string{node}, s.drawSubset(s.listOtherNodes(node)), true)
}

func (s *simulation) cutOneDirection(node string) {
	if others := s.drawSubset(s.listOtherNodes(node)); s.drawChance(2) {
		s.blockLinks([]string{node}, others, false)
	} else {
		s.blockLinks(others, []string{node}, false)
	}
}

// slowLinks delays what node sends or receives on some links, so that messages
// overtake those on other links.
func (s *simulation) slowLinks(node string) {
	limit := drawOne(s, 30*time.Millisecond, 300*time.Millisecond)
	for _, other := range s.drawSubset(s.listHosts()) {
		link := drawOne(s, [2]string{node, other}, [2]string{other, node})
		s.Fabric.SetLinkDelay(link[0], link[1], 0, limit)
		s.round.slowLinks = append(s.round.slowLinks, link)
	}
}

func (s *simulation) resetConnections(node string) {
	for _, other := range s.drawSubset(s.listHosts()) {
		s.Fabric.ResetConnections(node, other)
	}
}

// stepClock lasts until the host's next step.
func (s *simulation) stepClock(host string) {
	offset := drawOne[time.Duration](s, -1, 1) * s.drawDuration(5*time.Second, 5*time.Minute, 24*time.Hour)
	s.recordEvent("clock_offset", offset)
	s.GetClock(host).SetOffset(offset)
}
