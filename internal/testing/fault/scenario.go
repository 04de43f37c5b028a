package fault

import (
	"context"
	"errors"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

// adaptationTime lets the cluster finish its reaction to the death of a node.
const adaptationTime = 5 * time.Second

// applyLinkMatrix cuts random links. Half of the time, node dies afterwards.
func (i *Injector) applyLinkMatrix(ctx context.Context, node string) error {
	if err := i.cutRandomLinks(ctx); err != nil || i.random.DrawChance(2) {
		return err
	}
	clock.Sleep(ctx, i.random.DrawDuration(adaptationTime))
	return i.killNodes(node)
}

// cutLinksWhileAbsent kills absentNode, and later cuts random links.
func (i *Injector) cutLinksWhileAbsent(ctx context.Context, absentNode string) error {
	err := i.killNodes(absentNode)
	clock.Sleep(ctx, i.random.DrawDuration(adaptationTime))
	return errors.Join(err, i.cutRandomLinks(ctx))
}

// restartWhileAbsent kills absentCoordinator, and later restarts another node
// cleanly, mostly a coordinator.
func (i *Injector) restartWhileAbsent(ctx context.Context, absentCoordinator string) error {
	err := i.killNodes(absentCoordinator)
	clock.Sleep(ctx, adaptationTime)
	coordinators := i.listRunningCoordinators()
	node := DrawOne(i.random, DrawOne(i.random, coordinators, coordinators, i.listRunningNodes())...)
	return errors.Join(err, i.stopNode(ctx, node), i.startNodes(ctx, node))
}

// restartAllOthers crashes every node, and starts all but absentCoordinator.
func (i *Injector) restartAllOthers(ctx context.Context, absentCoordinator string) error {
	return errors.Join(i.crashNodes(i.listRunningNodes()...), i.startNodes(ctx, DrawOrder(i.random, i.listOtherNodes(absentCoordinator))...))
}

// hasFiveCoordinators holds if the coordinators can prove without one of them that
// they have every commit.
func (i *Injector) hasFiveCoordinators() bool { return len(i.cluster.ListCoordinatorNames()) >= 5 }

// emptyDiskOfLastServer crashes the other servers one after another, so that
// their logs are recovered with lastServer alone, and then loses its disk.
func (i *Injector) emptyDiskOfLastServer(ctx context.Context, lastServer string) (err error) {
	for _, server := range DrawOrder(i.random, excludeName(i.listRunningServers(), lastServer)) {
		err = errors.Join(err, i.crashNodes(server))
		clock.Sleep(ctx, i.random.DrawDuration(time.Millisecond, 100*time.Millisecond))
	}
	clock.Sleep(ctx, i.random.DrawDuration(adaptationTime))
	return errors.Join(err, i.emptyDisk(ctx, lastServer))
}
