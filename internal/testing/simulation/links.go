package simulation

import (
	"context"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/fault"
)

// listLinks returns both directions of each link of host.
func (c *cluster) listLinks(host string) (links []fault.Cut) {
	for _, other := range c.ListHosts() {
		links = append(links, fault.Cut{From: host, To: other}, fault.Cut{From: other, To: host})
	}
	return links
}

func (c *cluster) isBlocked(from, to string) bool {
	return c.cuts[fault.Cut{From: from, To: to}] || c.paused[from] || c.paused[to]
}

// updateLinks applies isBlocked to links.
func (c *cluster) updateLinks(links []fault.Cut) {
	for _, link := range links {
		if c.isBlocked(link.From, link.To) {
			c.Fabric.Block(link.From, link.To)
		} else {
			c.Fabric.Unblock(link.From, link.To)
		}
	}
	c.electLeader()
}

func (c *cluster) cutLinks(links []fault.Cut) {
	for _, link := range links {
		c.cuts[link] = true
	}
	c.updateLinks(links)
}

func (c *cluster) AddCuts(_ context.Context, cuts []fault.Cut) error {
	c.cutLinks(cuts)
	return nil
}

func (c *cluster) RemoveCuts(context.Context) error {
	clear(c.cuts)
	for _, host := range c.ListHosts() {
		c.updateLinks(c.listLinks(host))
	}
	for _, link := range c.slowLinks {
		c.Fabric.SetLinkDelay(link.From, link.To, 0, time.Millisecond)
	}
	c.slowLinks = nil
	c.SetLeader(c.leaderName)
	return nil
}

func (c *cluster) SetRefusing(_ context.Context, name string, isRefusing bool) error {
	c.Cluster.SetRefusing(name, isRefusing)
	c.refusing[name] = isRefusing
	c.electLeader()
	return nil
}

func (c *cluster) DelayLink(from, to string, maxDelay time.Duration) {
	c.Fabric.SetLinkDelay(from, to, 0, maxDelay)
	c.slowLinks = append(c.slowLinks, fault.Cut{From: from, To: to})
}

func (c *cluster) ThrottleNode(ctx context.Context, name string) {
	c.ThrottleLinks(ctx, name, c.ListHosts())
}

func (c *cluster) ResetConnections(hostA, hostB string) { c.Fabric.ResetConnections(hostA, hostB) }
