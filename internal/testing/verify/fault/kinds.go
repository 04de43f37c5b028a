package fault

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/localcluster"
)

// endFunction ends a fault.
type endFunction func(context.Context) error

// kind is one type of fault.
type kind struct {
	name string
	// drawNode chooses the node; an empty name skips the fault.
	drawNode func(*Injector, context.Context) string
	begin    func(i *Injector, ctx context.Context, node string) (endFunction, error)
	// losesDisk is set if the node comes back without some of its data.
	losesDisk bool
	// mayBlockMajority is set if the table may be unavailable while the fault lasts.
	mayBlockMajority bool
	// isOnlyFirst is set if a node that is still starting may rightly exit.
	isOnlyFirst bool
}

func listKinds() []kind {
	anyNode := (*Injector).drawAnyNode
	kinds := []kind{
		{name: "kill", drawNode: anyNode, begin: (*Injector).killNode},
		{name: "restart", drawNode: anyNode, begin: (*Injector).stopNode},
		{name: "pause", drawNode: anyNode, begin: (*Injector).pauseNode},
		{name: "kill_all", drawNode: anyNode, begin: (*Injector).killAllNodes, mayBlockMajority: true},
		{name: "empty_disk", drawNode: anyNode, begin: (*Injector).emptyDisk, losesDisk: true},
		{name: "old_disk", drawNode: func(i *Injector, _ context.Context) string { return i.oldDisk }, begin: (*Injector).restoreOldDisk, losesDisk: true},
		{name: "corrupt_file", drawNode: func(i *Injector, _ context.Context) string { return i.corruptedServer }, begin: (*Injector).corruptFiles},
		{name: "isolate", drawNode: anyNode, begin: (*Injector).isolateNode},
		{name: "partition", drawNode: anyNode, begin: (*Injector).divideNodes, mayBlockMajority: true},
		{name: "partial_partition", drawNode: anyNode, begin: (*Injector).cutSomeLinks},
		{name: "one_way_partition", drawNode: anyNode, begin: (*Injector).cutOneDirection},
		{name: "clock_step", drawNode: anyNode, begin: (*Injector).stepClock},
	}
	if runtime.GOOS == "linux" {
		kinds = append(kinds, kind{name: "full_disk", drawNode: (*Injector).drawServer, begin: (*Injector).fillDisk, isOnlyFirst: true})
	}
	return kinds
}

// ListKindNames returns the kinds of the events that record faults.
func ListKindNames() []string {
	names := []string{eventSecondFault}
	for _, listed := range listKinds() {
		names = append(names, listed.name)
	}
	return names
}

func (i *Injector) newRestart(nodes ...string) endFunction {
	return func(ctx context.Context) error { return i.cluster.SpawnNode(ctx, nodes...) }
}

func (i *Injector) killNode(_ context.Context, node string) (endFunction, error) {
	return i.newRestart(node), i.cluster.KillNode(node)
}

// stopNode kills a node that has not stopped cleanly after MaxUnavailable.
func (i *Injector) stopNode(ctx context.Context, node string) (endFunction, error) {
	ctx, cancel := context.WithTimeout(ctx, MaxUnavailable)
	defer cancel()
	return i.newRestart(node), i.cluster.StopNode(ctx, node)
}

func (i *Injector) pauseNode(_ context.Context, node string) (endFunction, error) {
	return func(context.Context) error { return i.cluster.ResumeNode(node) }, i.cluster.PauseNode(node)
}

// killAllNodes kills first, and then every node without another fault.
func (i *Injector) killAllNodes(_ context.Context, first string) (endFunction, error) {
	nodes := append([]string{first}, i.listUnaffectedNodes("")...)
	i.affected = append(i.affected, nodes...)
	return i.newRestart(nodes...), i.cluster.KillNode(nodes...)
}

func (i *Injector) fillDisk(_ context.Context, node string) (endFunction, error) {
	return func(context.Context) error { return i.cluster.SetDiskFull(node, false) }, i.cluster.SetDiskFull(node, true)
}

// stepClock steps the wall clock by seconds, minutes or a day, either way. The
// end of the fault is a second step, back to the real time.
func (i *Injector) stepClock(_ context.Context, node string) (endFunction, error) {
	limits := []time.Duration{5 * time.Second, 5 * time.Minute, 24 * time.Hour}
	limit := limits[i.random.IntN(len(limits))]
	offset := i.drawDuration(2*limit) - limit
	i.load.RecordEvent("clock_offset", offset.String())
	return func(context.Context) error { return i.cluster.SetClockOffset(node, 0) }, i.cluster.SetClockOffset(node, offset)
}

func (i *Injector) isolateNode(ctx context.Context, node string) (endFunction, error) {
	return i.cluster.RemoveCuts, i.cluster.IsolateNodes(ctx, node)
}

// divideNodes divides the cluster into two sides, with node on the first.
func (i *Injector) divideNodes(ctx context.Context, node string) (endFunction, error) {
	inside, outside := i.drawSides(node)
	return i.applyCuts(ctx, append(inside, node), outside, true)
}

// cutSomeLinks cuts node off from some nodes, which others still reach.
func (i *Injector) cutSomeLinks(ctx context.Context, node string) (endFunction, error) {
	_, outside := i.drawSides(node)
	return i.applyCuts(ctx, []string{node}, outside, true)
}

// cutOneDirection withholds either what node sends or what it receives, on some
// or all of its links.
func (i *Injector) cutOneDirection(ctx context.Context, node string) (endFunction, error) {
	inside, outside := i.drawSides(node)
	if i.random.IntN(2) == 0 {
		outside = append(outside, inside...)
	}
	if i.random.IntN(2) == 0 {
		return i.applyCuts(ctx, outside, []string{node}, false)
	}
	return i.applyCuts(ctx, []string{node}, outside, false)
}

// drawSides divides the nodes other than node at random; outside is not empty.
func (i *Injector) drawSides(node string) (inside, outside []string) {
	var others []string
	for _, other := range i.cluster.ListNodes() {
		if other.Name != node {
			others = append(others, other.Name)
		}
	}
	i.random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	insideCount := 1 + i.random.IntN(len(others)-1)
	return others[:insideCount:insideCount], others[insideCount:]
}

func (i *Injector) applyCuts(ctx context.Context, senders, receivers []string, isSymmetric bool) (endFunction, error) {
	var cuts []localcluster.Cut
	for _, sender := range senders {
		for _, receiver := range receivers {
			cuts = append(cuts, localcluster.Cut{From: sender, To: receiver})
			if isSymmetric {
				cuts = append(cuts, localcluster.Cut{From: receiver, To: sender})
			}
		}
	}
	i.load.RecordEvent("cuts", fmt.Sprintf("from %v to %v, symmetric=%t", senders, receivers, isSymmetric))
	return i.cluster.RemoveCuts, i.cluster.AddCuts(ctx, cuts)
}
