package driver

import (
	"context"
	"time"
)

// Region is a key range of the benchmark table and its owner.
type Region struct {
	// StartKey and EndKey are empty where the range is unbounded.
	StartKey, EndKey []byte
	Server           string
	FileCount        int
}

// Server is the state of a region server as the cluster sees it.
type Server struct {
	Name string
	// Incarnation changes whenever the server rejoins the cluster.
	Incarnation uint64
	IsLive      bool
	RegionCount int
	// FencedAt is the time of its latest failover; zero if unknown.
	FencedAt time.Time
	// IsEvicted is set if that failover was an eviction for slowness.
	IsEvicted bool
}

// Status is the membership of the cluster.
type Status struct {
	// Coordinators lists the coordinators' names, the leader first.
	Coordinators []string
	Servers      []Server
	// IsUnderReplicated is set while some data has under three copies. A store that cannot tell never sets it.
	IsUnderReplicated bool
}

// GetMaxRegionCount returns the most regions on one server.
func (s Status) GetMaxRegionCount() (maxCount int) {
	for _, server := range s.Servers {
		maxCount = max(maxCount, server.RegionCount)
	}
	return maxCount
}

// GetMeanRegionCount returns the regions per server, stopped ones included.
func (s Status) GetMeanRegionCount() (meanCount float64) {
	for _, server := range s.Servers {
		meanCount += float64(server.RegionCount) / float64(len(s.Servers))
	}
	return meanCount
}

// Counter names a value that each node reports.
type Counter string

// The counters that the report interprets. A store omits those it does not have,
// and may add its own. Those before RSSBytes are cumulative.
const (
	CPUSeconds          Counter = "cpu_seconds"
	FlushCount          Counter = "flush_count"
	CompactionCount     Counter = "compaction_count"
	ReadCount           Counter = "read_count"
	SourcesMergedCount  Counter = "sources_merged_count"
	CatalogRequestCount Counter = "catalog_request_count"
	DiskReadBytes       Counter = "disk_read_bytes"
	CopiedBytes         Counter = "copied_bytes"
	CacheEvictedBytes   Counter = "cache_evicted_bytes"
	// The next five are as in processors.Delays.
	CollectionCount             Counter = "collection_count"
	PageFaultCount              Counter = "page_fault_count"
	PauseMilliseconds           Counter = "pause_ms"
	SchedulingDelayMilliseconds Counter = "scheduling_delay_ms"
	RunDelayMilliseconds        Counter = "run_delay_ms"

	RSSBytes          Counter = "rss_bytes"
	UnflushedLogBytes Counter = "unflushed_log_bytes"
	// StartTime is any value that changes when the process restarts.
	StartTime Counter = "start_time"
	// StoredBytes is the size of one copy of the node's regions.
	StoredBytes Counter = "stored_bytes"
)

// Counters are the values of one node.
type Counters map[Counter]float64

// Cluster administers the store under test. Its region methods address the
// region that contains key, and return when they are done.
type Cluster interface {
	// CreateTable creates the table that the other methods address.
	CreateTable(ctx context.Context, table string, splitKeys [][]byte) error
	// ListRegions returns the table's regions in key order.
	ListRegions(ctx context.Context) ([]Region, error)
	FlushTable(ctx context.Context) error
	FlushRegion(ctx context.Context, key []byte) error
	CompactRegion(ctx context.Context, key []byte) error
	MoveRegion(ctx context.Context, key []byte) error
	SplitRegion(ctx context.Context, key []byte) error
	// MergeRegion merges the region with the next one.
	MergeRegion(ctx context.Context, key []byte) error
	SetPaused(ctx context.Context, isCompactionPaused, isBalancerPaused bool) error
	DrainServer(ctx context.Context, name string) error

	GetStatus(ctx context.Context) (Status, error)
	// GetCounters returns, by name, the counters of the nodes that answer
	// before ctx ends.
	GetCounters(ctx context.Context) map[string]Counters
	// IsPageCacheExcluded reports whether reads bypass the kernel's page cache.
	IsPageCacheExcluded() bool

	// GetNodes returns nil if the benchmark does not control the processes.
	GetNodes() Nodes
	// GetGeneratorArguments returns the command-line arguments that connect a
	// generator process on this machine to the cluster.
	GetGeneratorArguments() []string
	// Close stops a cluster that the benchmark started. On any other, it drops
	// the table and restores the settings.
	Close() error
}

// Expirer is implemented by the Cluster of a store that expires a cell by its Mutation.Timestamp.
type Expirer interface {
	// SetTTL precedes CreateTable.
	SetTTL(ttl time.Duration)
}

// Nodes injects faults into the processes of a cluster.
type Nodes interface {
	KillNode(name string) error
	// WipeNode empties the data directory of a killed node.
	WipeNode(name string) error
	// StartNode starts a killed node again.
	StartNode(ctx context.Context, name string) error
	PauseNode(name string) error
	ResumeNode(name string) error
	// IsolateNode cuts a node off from the other nodes, but not from clients.
	IsolateNode(ctx context.Context, name string) error
	HealNode(ctx context.Context, name string) error
	AddServer(ctx context.Context) (name string, err error)
}

// Restarter is implemented by the Nodes of a store that has a procedure for a rolling restart.
type Restarter interface {
	ListRestartOrder() []string
	// RestartNode waits until the node can stop, stops it cleanly, and starts it.
	RestartNode(ctx context.Context, name string, whileStopped func()) error
	// FinishRestart finalizes an upgrade.
	FinishRestart(ctx context.Context) error
}

// Racks is implemented by the Nodes of a cluster that has racks.
type Racks interface {
	// GroupNodesByRack returns the names of the servers and coordinators of each rack.
	GroupNodesByRack() map[string][]string
	// IsolateFromOtherRacks is IsolateNode, except that the links within the node's rack remain.
	IsolateFromOtherRacks(ctx context.Context, name string) error
}
