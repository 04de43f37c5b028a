package fault

import (
	"context"
	"errors"
	"strings"
	"sync"
)

// StartStoppedNodes starts them in a random order. Other faults stay in force.
func (i *Injector) StartStoppedNodes(ctx context.Context) error {
	return i.startNodes(ctx, selectNames(DrawOrder(i.random, i.listNodes()), i.IsStopped)...)
}

func (i *Injector) startNodes(ctx context.Context, nodes ...string) error {
	for _, node := range nodes {
		delete(i.stopped, node)
		i.load.RecordEvent(eventStart, node)
	}
	return i.cluster.SpawnNode(ctx, nodes...)
}

func (i *Injector) markStopped(nodes ...string) {
	i.load.RecordEvent("stopped", strings.Join(nodes, " "))
	for _, node := range nodes {
		i.stopped[node] = true
	}
}

func (i *Injector) killNodes(nodes ...string) error {
	i.markStopped(nodes...)
	return i.cluster.KillNode(nodes...)
}

func (i *Injector) killNode(_ context.Context, node string) error { return i.killNodes(node) }

func (i *Injector) killAllNodes(context.Context, string) error {
	return i.killNodes(i.listRunningNodes()...)
}

// killCoordinatorMajority kills first, and as many others as leave a minority running.
func (i *Injector) killCoordinatorMajority(_ context.Context, first string) error {
	others := DrawOrder(i.random, excludeName(i.listRunningCoordinators(), first))
	return i.killNodes(append(others[min(len(others), len(i.cluster.ListCoordinatorNames())/2):], first)...)
}

// stopNode gives node MaxUnavailable to stop cleanly.
func (i *Injector) stopNode(ctx context.Context, node string) error {
	ctx, cancel := context.WithTimeout(ctx, MaxUnavailable)
	defer cancel()
	i.markStopped(node)
	return i.cluster.StopNode(ctx, node)
}

// crashNodes cuts the power of nodes, or kills them if the cluster cannot. Their
// peers see the connections close.
func (i *Injector) crashNodes(nodes ...string) error {
	cutter, canCutPower := i.cluster.(PowerCutter)
	if !canCutPower {
		return i.killNodes(nodes...)
	}
	i.markStopped(nodes...)
	for _, node := range nodes {
		cutter.CutPower(node, false)
	}
	return nil
}

// crashAndStartNode returns before any timeout has noticed the crash.
func (i *Injector) crashAndStartNode(ctx context.Context, node string) error {
	return errors.Join(i.crashNodes(node), i.startNodes(ctx, node))
}

func (i *Injector) pauseNode(_ context.Context, node string) error {
	i.paused[node] = true
	i.deferUnlessStopped(node, func() error { return i.cluster.ResumeNode(node) })
	return i.cluster.PauseNode(node)
}

func (i *Injector) throttleNode(ctx context.Context, node string) error {
	ctx, cancel := context.WithCancel(ctx)
	var throttle sync.WaitGroup
	throttle.Go(func() { i.cluster.ThrottleNode(ctx, node) })
	i.endFunctions = append(i.endFunctions, func() error {
		cancel()
		throttle.Wait()
		return nil
	})
	return nil
}

// deferUnlessStopped registers the end of a fault that also ends with the process.
func (i *Injector) deferUnlessStopped(node string, endFault func() error) {
	i.endFunctions = append(i.endFunctions, func() error {
		if i.stopped[node] {
			return nil
		}
		return endFault()
	})
}

// cutPower makes half of the nodes silent.
func (i *Injector) cutPower(nodes ...string) error {
	i.markStopped(nodes...)
	for _, node := range nodes {
		i.cluster.(PowerCutter).CutPower(node, i.random.DrawChance(2))
	}
	return nil
}

func (i *Injector) cutPowerOfOne(_ context.Context, node string) error { return i.cutPower(node) }

func (i *Injector) cutPowerOfThree(_ context.Context, server string) error {
	others := DrawOrder(i.random, excludeName(i.listRunningServers(), server))
	return i.cutPower(append([]string{server}, others[:min(2, len(others))]...)...)
}

func (i *Injector) cutPowerOfAll(context.Context, string) error {
	return i.cutPower(i.listRunningNodes()...)
}
