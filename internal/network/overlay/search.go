package overlay

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

const (
	probeTimeout = 1500 * time.Millisecond
	// maxSampledServerCount bounds the servers that one search tries as relays,
	// so that its cost does not grow with the cluster. Successive searches try every server.
	maxSampledServerCount = 12
	// probeEveryServer tries relayBatchSize servers per probeTimeout.
	relayBatchSize = 128
	// In a large cluster, a node pauses for failedPassPauseFactor times the duration of a pass that found nothing,
	// or for isolatedPassPauseFactor times while its searches reach no relay.
	failedPassPauseFactor, isolatedPassPauseFactor = 10, 50
	// coordinatorDelay lets a path through servers win, which keeps the
	// coordinators off the path of writes wherever that is possible.
	coordinatorDelay = 200 * time.Millisecond
	// maxClusterSearchCount is divided among the servers, each of which may run at least one search.
	maxClusterSearchCount = 1000
	searchSlotInterval    = 10 * time.Millisecond
)

// probePath checks that the process at address answers through relays.
// reachedCount is the number of nodes on the path that did.
func (n *Network) probePath(ctx context.Context, relays []string, address string) (reachedCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	tunnel, reachedCount, err := dialPath(ctx, n.config.Direct, slices.Concat(relays, []string{address, probeAddress}))
	if err == nil {
		_ = tunnel.Close()
	}
	return reachedCount, err
}

func (n *Network) removeEndpoints(relays []string, address string) []string {
	return slices.DeleteFunc(relays, func(relay string) bool { return relay == address || relay == n.config.Address })
}

// shuffleServers returns the servers in random order, without this node and address.
func (n *Network) shuffleServers(address string) []string {
	servers := n.removeEndpoints(slices.Clone(n.config.ListServers()), address)
	rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	return servers
}

// getTurnInterval returns the time between a node's uses of what all servers together may use only at a bounded
// rate. It is zero for up to 200 servers.
func (n *Network) getTurnInterval() time.Duration { return n.getMaxCheckInterval() - maxCheckInterval }

// takeTurn reports whether nextTime has come, and then advances it.
func (n *Network) takeTurn(nextTime *time.Time) bool {
	interval := n.getTurnInterval()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if time.Now().Before(*nextTime) {
		return false
	}
	*nextTime = time.Now().Add(interval)
	return true
}

// sampleRelays returns some servers and normally the coordinators, without this node and address.
func (n *Network) sampleRelays(address string) []string {
	sample := slices.Clone(n.getLink(address).takeUntriedServers(n.shuffleServers(address)))
	if n.takeTurn(&n.nextCoordinatorSearchTime) { // Each search would cost every coordinator a handshake and a dial.
		sample = append(sample, n.config.ListCoordinators()...)
	}
	// Links fail together, so the relays of another link are likely to work.
	if relayed := n.ListAddresses(StateRelayed); len(relayed) > 0 {
		for _, relay := range n.getLink(relayed[rand.N(len(relayed))]).route.Load().relays {
			if !slices.Contains(sample, relay) {
				sample = append(sample, relay)
			}
		}
	}
	return n.removeEndpoints(sample, address)
}

// takeUntriedServers returns up to maxSampledServerCount of servers, which it reorders. It
// repeats a server only after all have been returned.
func (l *link) takeUntriedServers(servers []string) []string {
	untriedCount := 0
	for index, server := range servers {
		if !l.isRelayTried[server] {
			servers[index], servers[untriedCount] = servers[untriedCount], server
			untriedCount++
		}
	}
	sample := servers[:min(len(servers), maxSampledServerCount)]
	if untriedCount <= len(sample) {
		clear(l.isRelayTried)
		return sample
	}
	for _, server := range sample {
		l.isRelayTried[server] = true
	}
	return sample
}

// searchInTurn is searchPaths within the node's limit of concurrent searches. Links fail together, so while it waits,
// it tries once the relays that another search has found meanwhile. isStalled is false if link has answered, or ctx ends.
func (n *Network) searchInTurn(ctx context.Context, link *link) (relays []string, isFound, isStalled bool) {
	slotCount, earlierRelays := int64(max(1, maxClusterSearchCount/max(1, len(n.config.ListServers())))), n.lastFoundRelays.Load()
	for hasTriedRelays := false; ; {
		if count := n.searchCount.Load(); count < slotCount && !n.isSearchPaused() && n.searchCount.CompareAndSwap(count, count+1) {
			break
		}
		if found := n.lastFoundRelays.Load(); found != earlierRelays && !hasTriedRelays && !slices.Contains(*found, link.address) && !n.config.isFenced(link.address) {
			hasTriedRelays = true
			if _, err := n.probePath(ctx, *found, link.address); err == nil {
				return *found, true, true
			}
		}
		if !clock.Sleep(ctx, searchSlotInterval) || link.hasAnswered.Load() {
			return nil, false, false
		}
	}
	defer n.searchCount.Add(-1)
	if relays, isFound = n.searchPaths(ctx, link.address); isFound {
		n.lastFoundRelays.Store(new(relays))
	}
	return relays, isFound, true
}

func (n *Network) isSearchPaused() bool {
	nextSearchTime := n.nextSearchTime.Load()
	return n.isOverloaded() || nextSearchTime != nil && time.Now().Before(*nextSearchTime)
}

// searchPaths returns the relays of a shortest path to address. It is a
// breadth-first search: each level extends the paths to the nodes that the previous
// level reached by each node that is not reached yet.
//
// It seeks no path to a fenced server: one that has a path registers a new incarnation.
func (n *Network) searchPaths(ctx context.Context, address string) (relays []string, isFound bool) {
	if n.config.isFenced(address) {
		return nil, false
	}
	link, unreached := n.getLink(address), n.sampleRelays(address)
	link.hasReachedRelay = false
	for frontier := [][]string{nil}; len(frontier) > 0; {
		var candidates [][]string
		for _, prefix := range frontier {
			for _, relay := range unreached {
				candidates = append(candidates, slices.Concat(prefix, []string{relay}))
			}
		}
		relays, pathsByRelay, lateCount := n.probeCandidates(ctx, candidates, address)
		if relays != nil {
			return relays, true
		}
		if n.detectOverload(len(candidates), lateCount) {
			return nil, false
		}
		link.hasReachedRelay = link.hasReachedRelay || len(pathsByRelay) > 0
		frontier = slices.Collect(maps.Values(pathsByRelay))
		unreached = slices.DeleteFunc(unreached, func(relay string) bool { return pathsByRelay[relay] != nil })
	}
	// This node is isolated or saturated, so the searches for its other links would fail too, and add to its load.
	// They continue until a pass has failed, because a pass needs two searches for one link.
	if !link.hasReachedRelay && n.isPassPaused(link) {
		n.nextSearchTime.Store(new(time.Now().Add(n.getTurnInterval())))
	}
	return nil, false
}

// isPassPaused reports whether an earlier pass forbids one after the last search for link.
func (n *Network) isPassPaused(link *link) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return time.Now().Before(n.nextPassTime) || !link.hasReachedRelay && time.Now().Before(n.nextIsolatedPassTime)
}

// pausePasses follows a pass for link that found nothing in passDuration.
func (n *Network) pausePasses(link *link, passDuration time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.nextPassTime = time.Now().Add(failedPassPauseFactor * passDuration)
	if !link.hasReachedRelay {
		n.nextIsolatedPassTime = time.Now().Add(isolatedPassPauseFactor * passDuration)
		link.hasProbedEveryServer = false // The pass has shown nothing about the peer.
	}
}

// probeEveryServer follows a failed searchPaths, and tries each server as the only relay. Every peer
// of a silent node may call it, so it runs once for each failure, and for one link at a time. All servers
// are peers of a coordinator, so for that it runs only on a node that has reached no relay.
func (n *Network) probeEveryServer(ctx context.Context, link *link) (relays []string, isFound bool) {
	var candidates [][]string
	for _, server := range n.shuffleServers(link.address) {
		candidates = append(candidates, []string{server})
	}
	if len(candidates) <= maxSampledServerCount || link.hasProbedEveryServer ||
		link.hasReachedRelay && slices.Contains(n.config.ListCoordinators(), link.address) || n.isProbingEveryServer.Swap(true) {
		return nil, false
	}
	defer n.isProbingEveryServer.Store(false)
	if n.isPassPaused(link) || n.isOverloaded() {
		return nil, false
	}
	nextBatchTime := time.Now()
	defer func(startTime time.Time) {
		if !isFound && n.getTurnInterval() > 0 {
			n.pausePasses(link, time.Since(startTime))
		}
	}(nextBatchTime)
	for batch := range slices.Chunk(candidates, relayBatchSize) {
		if !clock.Sleep(ctx, time.Until(nextBatchTime)) || link.hasAnswered.Load() || n.config.isFenced(link.address) {
			return nil, false
		}
		nextBatchTime = time.Now().Add(probeTimeout)
		if relays, _, _ := n.probeCandidates(ctx, batch, link.address); relays != nil {
			return relays, true
		}
	}
	link.hasProbedEveryServer = true
	return nil, false
}

// probeCandidates probes all candidates at once, and returns the first through
// which address answers. Without one, it returns a path to each last relay that answered.
// lateCount counts the first relays that accepted a connection, and did not answer in probeTimeout.
func (n *Network) probeCandidates(ctx context.Context, candidates [][]string, address string) (relays []string, pathsByRelay map[string][]string, lateCount int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	coordinators := n.config.ListCoordinators()
	pathsByRelay = map[string][]string{}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for _, candidate := range candidates {
		probes.Go(func() {
			if slices.ContainsFunc(candidate, func(relay string) bool { return slices.Contains(coordinators, relay) }) {
				clock.Sleep(ctx, coordinatorDelay)
			}
			reachedCount, err := n.probePath(ctx, candidate, address)
			mutex.Lock()
			defer mutex.Unlock()
			switch last := candidate[len(candidate)-1]; {
			case err == nil && relays == nil:
				relays = candidate
				cancel()
			case reachedCount == len(candidate) && pathsByRelay[last] == nil:
				pathsByRelay[last] = candidate
			case reachedCount == 0 && relays == nil && errors.Is(err, errLateAnswer):
				lateCount++
			}
		})
	}
	probes.Wait()
	return relays, pathsByRelay, lateCount
}
