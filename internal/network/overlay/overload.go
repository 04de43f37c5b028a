package overlay

import "time"

// overloadPause is the time for which an overloaded node starts no check and no search.
const overloadPause = 20 * time.Second

// detectOverload follows the probes of relayCount relays, of which lateCount accepted a connection without answering.
// If most did, this node or much of the cluster is overloaded, and the handshakes of further checks would sustain that.
// It has no effect for up to 200 servers. See journal/bug-K13-overload-fences-servers.md.
func (n *Network) detectOverload(relayCount, lateCount int) bool {
	isOverloaded := 2*lateCount > relayCount && n.getTurnInterval() > 0
	if isOverloaded {
		n.overloadEndTime.Store(new(time.Now().Add(overloadPause)))
	}
	return isOverloaded
}

func (n *Network) isOverloaded() bool {
	endTime := n.overloadEndTime.Load()
	return endTime != nil && time.Now().Before(*endTime)
}
