package coordinator

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/metrics"
)

const scrapeTimeout = 2 * time.Second

// Counters are a coordinator's cumulative counts.
type Counters struct {
	// ClientRequestCount counts the data and location requests that clients
	// sent to this coordinator. It refuses them all.
	ClientRequestCount atomic.Uint64
	// AdminRequestCount counts administrative requests, which servers forward.
	AdminRequestCount atomic.Uint64
	// CatalogPollCount counts the servers' polls.
	CatalogPollCount atomic.Uint64
	// FenceCount counts the incarnations that this coordinator fenced.
	FenceCount                        atomic.Uint64
	RecoveredRegionCount              atomic.Uint64
	MoveCount, SplitCount, MergeCount atomic.Uint64
}

// GetCounters returns the counters, which keep changing.
func (c *Coordinator) GetCounters() *Counters { return &c.counters }

// SampleMetrics reports the coordinator's counters. The leader also reports the
// state of the cluster.
func (c *Coordinator) SampleMetrics(emit metrics.Emit) {
	counters := c.GetCounters()
	emit("coordinator_client_requests_total", counters.ClientRequestCount.Load(), "Data and location requests sent here by mistake.")
	emit("coordinator_admin_requests_total", counters.AdminRequestCount.Load(), "Administrative requests.")
	emit("coordinator_catalog_polls_total", counters.CatalogPollCount.Load(), "Catalog polls from servers.")
	emit("fences_total", counters.FenceCount.Load(), "Incarnations fenced by this coordinator.")
	emit("recovered_regions_total", counters.RecoveredRegionCount.Load(), "Regions reassigned after a failure.")
	emit("moves_total", counters.MoveCount.Load(), "Completed region moves.")
	emit("splits_total", counters.SplitCount.Load(), "Completed region splits.")
	emit("merges_total", counters.MergeCount.Load(), "Completed region merges.")
	emit("catalog_version", uint64(c.GetCatalog().GetVersion()), "Version of the catalog replica.")
	if _, err := c.getLeader(); err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	status, err := c.GetStatus(ctx)
	if err != nil {
		return // The absence of the gauges is itself an alert.
	}
	var downCount, impairedCount uint64
	emitNode := func(role, name string, isLive bool) {
		var value uint64
		if isLive {
			value = 1
		}
		emit("cluster_node_live", value, "1 for a live server or a coordinator that the leader reaches, otherwise 0.",
			metrics.Label{Name: "role", Value: role}, metrics.Label{Name: "node", Value: name})
	}
	for _, coordinator := range status.Coordinators {
		emitNode("coordinator", coordinator.Name, coordinator.Reachable)
	}
	for _, server := range status.Servers {
		emitNode("server", server.Server.Name, server.Server.Live)
		if !server.Server.Live {
			downCount++
		} else if server.Impairment != "" {
			impairedCount++
		}
	}
	emit("cluster_servers", uint64(len(status.Servers)), "Registered servers.")
	emit("cluster_down_servers", downCount, "Servers without a live incarnation.")
	emit("cluster_impaired_servers", impairedCount, "Live servers that cannot make progress.")
	emit("cluster_regions", status.RegionCount, "Regions of all tables.")
	emit("cluster_unavailable_regions", status.UnavailableRegionCount, "Regions that cannot be read or cannot be written.")
	emit("cluster_cuts", uint64(len(status.Cuts)), "Groups of failed links that the status names.")
	emit("cluster_clock_warnings", uint64(len(status.ClockWarnings)), "Clock warnings of the status, a freeze of expiry included.")
	emit("cluster_under_replicated", status.UnderReplicatedCount, "Files and log segments with under three copies.")
	emit("cluster_under_replicated_bytes", status.Repair.GetRemainingBytes(), "Size of the files with under three copies.")
	for _, consumer := range status.Consumers {
		emit("cluster_consumer_lag_seconds", uint64(consumer.LagMilliseconds/1000), "Age of the oldest change that a named consumer may lack, rounded down.",
			metrics.Label{Name: metrics.TableLabel, Value: consumer.Table}, metrics.Label{Name: metrics.ConsumerLabel, Value: consumer.Name})
	}
	emit("cluster_rack_violations", status.RackViolationCount, "Files and log segments in fewer racks than possible.")
	emit("cluster_metastore_bytes", status.MetastoreBytes, "Size of the etcd database.")
}
