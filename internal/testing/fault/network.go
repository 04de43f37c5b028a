package fault

import (
	"context"
	"fmt"
	"time"
)

// listCuts returns the cuts from each sender to each receiver.
func listCuts(senders, receivers []string) (cuts []Cut) {
	for _, sender := range senders {
		for _, receiver := range receivers {
			cuts = append(cuts, Cut{From: sender, To: receiver})
		}
	}
	return cuts
}

func listSymmetricCuts(sideA, sideB []string) []Cut {
	return append(listCuts(sideA, sideB), listCuts(sideB, sideA)...)
}

func (i *Injector) addCuts(ctx context.Context, cuts []Cut) error {
	for _, cut := range cuts {
		i.cuts[cut] = true
	}
	i.load.RecordEvent("cuts", fmt.Sprint(cuts))
	return i.cluster.AddCuts(ctx, cuts)
}

func (i *Injector) isolateNode(ctx context.Context, node string) error {
	return i.addCuts(ctx, listSymmetricCuts([]string{node}, i.listOtherNodes(node)))
}

// isolateAllNodes cuts every link between two nodes.
func (i *Injector) isolateAllNodes(ctx context.Context, _ string) error {
	var cuts []Cut
	for _, node := range i.listNodes() {
		cuts = append(cuts, listCuts([]string{node}, i.listOtherNodes(node))...)
	}
	return i.addCuts(ctx, cuts)
}

// isolateFromCoordinators leaves an owner that can still append to its log.
func (i *Injector) isolateFromCoordinators(ctx context.Context, server string) error {
	return i.addCuts(ctx, listSymmetricCuts([]string{server}, i.cluster.ListCoordinatorNames()))
}

// divideNodes divides the cluster into two sides.
func (i *Injector) divideNodes(ctx context.Context, node string) error {
	others := DrawOrder(i.random, i.listOtherNodes(node))
	insideCount := 1 + i.random.IntN(len(others)-1)
	return i.addCuts(ctx, listSymmetricCuts(append([]string{node}, others[:insideCount]...), others[insideCount:]))
}

// cutSomeLinks cuts node off from some nodes, which others still reach.
func (i *Injector) cutSomeLinks(ctx context.Context, node string) error {
	return i.addCuts(ctx, listSymmetricCuts([]string{node}, i.random.drawSubset(i.listOtherNodes(node))))
}

// cutOneDirection withholds either what node sends or what it receives, on some
// or all of its links.
func (i *Injector) cutOneDirection(ctx context.Context, node string) error {
	others := i.random.drawSubset(i.listOtherNodes(node))
	return i.addCuts(ctx, DrawOne(i.random, listCuts([]string{node}, others), listCuts(others, []string{node})))
}

// cutRandomLinks cuts each link with one probability, a quarter of them in only
// one direction.
func (i *Injector) cutRandomLinks(ctx context.Context) error {
	nodes, period := DrawOrder(i.random, i.listNodes()), DrawOne(i.random, 4, 7, 12)
	var cuts []Cut
	for index, from := range nodes {
		for _, to := range nodes[:index] {
			if i.random.DrawChance(period) {
				cuts = append(cuts, listSymmetricCuts([]string{from}, []string{to})[:DrawOne(i.random, 1, 2, 2, 2)]...)
			}
		}
	}
	return i.addCuts(ctx, cuts)
}

// MaxLinkDelay bounds the delay of a link under slow_links.
const MaxLinkDelay = 300 * time.Millisecond

// slowLinks delays what node sends or receives on some links, so that messages
// overtake those on other links.
func (i *Injector) slowLinks(_ context.Context, node string) error {
	links, maxDelay := i.cluster.(LinkInterceptor), DrawOne(i.random, MaxLinkDelay/10, MaxLinkDelay)
	for _, other := range i.random.drawSubset(links.ListHosts()) {
		link := DrawOne(i.random, Cut{From: node, To: other}, Cut{From: other, To: node})
		links.DelayLink(link.From, link.To, maxDelay)
	}
	return nil
}

func (i *Injector) resetConnections(_ context.Context, node string) error {
	links := i.cluster.(LinkInterceptor)
	for _, other := range i.random.drawSubset(links.ListHosts()) {
		links.ResetConnections(node, other)
	}
	return nil
}
