package memcluster

import (
	"context"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

const (
	// throttlePhase is the time that a throttled node is stopped, and then runs.
	throttlePhase = 40 * time.Millisecond
	throttleStep  = 10 * time.Millisecond
)

// DelayLinks sets the delay in both directions between name and each of hosts.
func (c *Cluster) DelayLinks(name string, hosts []string, delay time.Duration) {
	for _, host := range hosts {
		c.Fabric.SetLinkDelay(name, host, delay, delay+time.Millisecond)
		c.Fabric.SetLinkDelay(host, name, delay, delay+time.Millisecond)
	}
}

// ThrottleLinks models a node that is stopped for every second throttlePhase, until ctx ends:
// its traffic with hosts waits for the end of that phase. Any goroutine may call it.
func (c *Cluster) ThrottleLinks(ctx context.Context, name string, hosts []string) {
	defer c.DelayLinks(name, hosts, 0)
	for ctx.Err() == nil {
		for delay := throttlePhase; delay > 0; delay -= throttleStep {
			c.DelayLinks(name, hosts, delay)
			clock.Sleep(ctx, throttleStep)
		}
		c.DelayLinks(name, hosts, 0)
		clock.Sleep(ctx, throttlePhase)
	}
}
