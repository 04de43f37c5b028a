package coordinator

import "sync/atomic"

// Counters are a coordinator's cumulative counts.
type Counters struct {
	// ClientRequestCount counts the data and location requests that clients
	// sent to this coordinator. It refuses them all.
	ClientRequestCount uint64
	// AdminRequestCount counts administrative requests, which servers forward.
	AdminRequestCount uint64
	// CatalogPollCount counts the servers' polls.
	CatalogPollCount uint64
	// FenceCount counts the incarnations that this coordinator fenced.
	FenceCount                        uint64
	RecoveredRegionCount              uint64
	MoveCount, SplitCount, MergeCount uint64
}

type counters struct {
	clientRequests, adminRequests, catalogPolls     atomic.Uint64
	fences, recoveredRegions, moves, splits, merges atomic.Uint64
}

// GetCounters returns the current counts.
func (c *Coordinator) GetCounters() Counters {
	return Counters{
		ClientRequestCount:   c.counters.clientRequests.Load(),
		AdminRequestCount:    c.counters.adminRequests.Load(),
		CatalogPollCount:     c.counters.catalogPolls.Load(),
		FenceCount:           c.counters.fences.Load(),
		RecoveredRegionCount: c.counters.recoveredRegions.Load(),
		MoveCount:            c.counters.moves.Load(),
		SplitCount:           c.counters.splits.Load(),
		MergeCount:           c.counters.merges.Load(),
	}
}
