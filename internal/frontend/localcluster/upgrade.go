package localcluster

import (
	"cmp"
	"context"
	"fmt"
)

// SetUpgraded selects the binary of a node's next start: Options.Executable, or else
// Options.EarlierExecutable.
func (c *Cluster) SetUpgraded(name string, isUpgraded bool) { c.upgradedNodes.Store(name, isUpgraded) }

// IsUpgraded reports whether the next start of a node uses Options.Executable. That of
// the gateway always does, because an upgrade begins with the gateways.
func (c *Cluster) IsUpgraded(name string) bool {
	isUpgraded, _ := c.upgradedNodes.Load(name)
	return c.earlierExecutable == "" || name == GatewayName || isUpgraded == true
}

// ListRestartOrder returns the nodes in the order of a rolling restart.
func (c *Cluster) ListRestartOrder() []string {
	return append(c.ListCoordinatorNames(), c.ListServerNames()...)
}

// RestartNode is one step of a rolling restart: it waits until the node can stop, stops it
// cleanly, and starts it. whileStopped may be nil.
func (c *Cluster) RestartNode(ctx context.Context, name string, whileStopped func()) error {
	administrator, err := c.OpenClient()
	if err != nil {
		return err
	}
	defer administrator.Close()
	if err := administrator.WaitUntilStoppable(ctx, name); err != nil {
		return err
	}
	if err := cmp.Or(c.StopNode(ctx, name), ctx.Err()); err != nil {
		return fmt.Errorf("stop %s: %w", name, err)
	}
	if whileStopped != nil {
		whileStopped()
	}
	return c.StartNode(ctx, name)
}
