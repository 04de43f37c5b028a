package server

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/base/metrics"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// requestMetrics are the request path's own measurements.
type requestMetrics struct {
	registry, tableRegistry *prometheus.Registry
	// latencies has the histograms below by operation.
	latencies map[string]*metrics.LatencyHistogram

	getLatency, shortScanLatency, scanLatency, writeLatency *metrics.LatencyHistogram
	redirects, refusals                                     prometheus.Counter
}

func newMetrics(server *Server) *requestMetrics {
	registry, latencies := metrics.NewRegistry(server.sampleComponents), map[string]*metrics.LatencyHistogram{}
	for _, operation := range []string{"get", "short_scan", "scan", "write"} {
		latencies[operation] = metrics.NewLatencyHistogram("request_duration_seconds",
			"Time that a get, scan page or row write takes in the server, with its wait in the queue, whether or not it succeeds. A long wait in the client adds up to 0.2 s.",
			metrics.Label{Name: "operation", Value: operation})
		registry.MustRegister(latencies[operation])
	}
	m := &requestMetrics{
		registry:         registry,
		latencies:        latencies,
		tableRegistry:    metrics.NewPlainRegistry((&tableSampler{server: server}).sampleTables),
		getLatency:       latencies["get"],
		shortScanLatency: latencies["short_scan"],
		scanLatency:      latencies["scan"],
		writeLatency:     latencies["write"],
		redirects: prometheus.NewCounter(prometheus.CounterOpts{
			Name: metrics.Prefix + "redirects_total", Help: "Requests for a region of another server.",
		}),
		refusals: prometheus.NewCounter(prometheus.CounterOpts{
			Name: metrics.Prefix + "queue_refusals_total", Help: "Requests refused because the request queue was full.",
		}),
	}
	m.registry.MustRegister(m.redirects, m.refusals)
	return m
}

// observeLatency counts a request that began at startTime, or earlier in the queue, and ended
// with err. It omits an attempt that starts again from the queue or with more memory.
func (c *caller) observeLatency(latency *metrics.LatencyHistogram, startTime time.Time, err error) {
	if err == nil || !errors.Is(err, region.ErrWouldBlock) && !errors.Is(err, admission.ErrExhausted) {
		latency.ObserveLatency(c.clientDelay + time.Since(cmp.Or(c.queueTime, startTime)))
	}
}

// GetMetrics returns the server's Prometheus metrics.
func (s *Server) GetMetrics() prometheus.Gatherer {
	return prometheus.Gatherers{s.metrics.registry, s.metrics.tableRegistry}
}

// gatherLatencies returns the request duration histograms by operation.
func (m *requestMetrics) gatherLatencies() map[string]*pb.LatencyHistogram {
	latencies := map[string]*pb.LatencyHistogram{}
	for operation, histogram := range m.latencies {
		latencies[operation] = &pb.LatencyHistogram{BucketCounts: histogram.ListBucketCounts()}
	}
	return latencies
}

// GetRemainingLease returns the time until the lease lapses, unless it is renewed.
func (s *Server) GetRemainingLease() time.Duration { return s.current.Load().lease.GetRemainingTime() }

// HoldsLease reports whether the server may answer as incarnation at this instant.
func (s *Server) HoldsLease(incarnation uint64) bool {
	current := s.current.Load()
	return current.id == incarnation && current.lease.IsValid()
}

func (s *Server) sampleComponents(emit metrics.Emit) {
	n := s.current.Load()
	engine, files, segments, log := s.engine.GetCounters(), s.files.GetCounters(), s.segments.GetCounters(), n.log.GetCounters()
	catalog := s.catalogService.GetCounters()
	requests, work := s.config.Budget.Requests.GetCounters(), s.config.Budget.Work.GetCounters()
	var underReplicatedFileCount uint64
	for _, owned := range n.index.Load().sorted {
		underReplicatedFileCount += n.repairer.CountUnderReplicatedFiles(owned.GetManifest())
	}

	emit("incarnation", n.id, "Id of the current incarnation.")
	emit("lease_remaining_milliseconds", uint64(s.GetRemainingLease().Milliseconds()), "Time until the lease lapses.")
	emit("lease_waits_total", s.leases.GetWaitCount(), "Requests and health checks that waited for a lapsed lease.")
	emit("silence_timeout_milliseconds", uint64(s.leases.GetSilenceTimeout().Milliseconds()),
		"Silence after which the log's replicas accuse this server. It rises on a noisy network or a starved machine.")
	emit("regions", uint64(len(n.index.Load().sorted)), "Open regions.")
	emit("client_connections", uint64(s.clientServer.GetConnectionCount()), "Open connections on the client port.")
	emit("request_memory_bytes", requests.ReservedBytes+work.ReservedBytes, "Memory reserved by requests and unsent replies.")
	emit("request_memory_peak_bytes", requests.PeakBytes+work.PeakBytes, "Sum of the peaks of that memory in each size class.")
	emit("request_memory_waiters", requests.WaiterCount+work.WaiterCount, "Requests that wait for memory.")
	emit("request_memory_refusals_total", requests.RefusalCount+work.RefusalCount, "Requests refused after a wait for memory.")
	emit("catalog_version", uint64(s.catalog.GetSnapshot().GetVersion()), "Version of the catalog replica.")
	emit("catalog_requests_total", catalog.LoadCount+catalog.PollCount, "Location loads and polls from clients.")
	emit("reads_total", engine.ReadCount, "Gets and scan pages.")
	emit("merged_sources_total", engine.MergedSourceCount, "Memtables and files that reads merged.")
	emit("skipped_entries_total", engine.SkippedEntryCount, "Deleted and overwritten entries that reads passed.")
	emit("writes_total", engine.WriteCount, "Row mutations and range deletes.")
	emit("duplicate_writes_total", engine.DuplicateWriteCount, "Retried writes answered from their first outcome.")
	emit("refused_writes_total", engine.RefusedWriteCount, "Writes refused with a retryable error.")
	emit("flushes_total", engine.FlushCount, "Completed flushes.")
	emit("flush_failures_total", engine.FlushFailureCount, "Failed flushes.")
	emit("flushed_bytes_total", engine.FlushedBytes, "File bytes written by flushes.")
	emit("compactions_total", engine.CompactionCount, "Completed compactions.")
	emit("compaction_failures_total", engine.CompactionFailureCount, "Failed compactions.")
	emit("compacted_bytes_total", engine.CompactedBytes, "File bytes written by compactions.")
	emit("compaction_debt_bytes", engine.CompactionDebtBytes, "File bytes that await compaction.")
	emit("memtable_bytes", engine.MemtableBytes, "Memory held by memtables.")
	emit("job_memory_bytes", engine.JobBytes, "Memory held by flushes and compactions.")
	emit("pinned_memtable_bytes", engine.RetiredBytes, "Memory of flushed memtables that reads still hold.")
	emit("standbys", uint64(s.standbys.GetCount()), "Standbys of other servers' regions.")
	emit("standby_bytes", engine.StandbyBytes, "Memory held by standbys, and by records that await one.")
	emit("standby_promotions_total", s.promotionCount.Load(), "Regions that were opened from a standby.")
	emit("regions_with_standby", uint64(n.feeder.countFollowedRegions()), "Open regions that a standby follows.")
	emit("request_id_bytes", engine.RequestBytes, "Memory held by the ids of applied writes.")
	emit("files", engine.FileCount, "Files of the open regions.")
	emit("file_bytes", engine.FileBytes, "Size of one copy of the open regions' files.")
	emit("cache_bytes", engine.Cache.UsedBytes, "Memory held by the block cache.")
	emit("cache_evicted_bytes_total", engine.Cache.EvictedBytes, "Bytes evicted from the block cache.")
	emit("cache_hits_total", engine.Cache.HitCount, "Block cache hits.")
	emit("cache_misses_total", engine.Cache.MissCount, "Block cache misses.")
	emit("file_reads_total", files.DiskReadCount, "Reads of local files.")
	emit("file_read_bytes_total", files.DiskReadBytes, "Bytes read from local files.")
	emit("file_written_bytes_total", files.DiskWrittenBytes, "Bytes written to local files, peers' copies included.")
	emit("file_copied_bytes_total", files.CopiedBytes, "File bytes copied for substitution, repair and relocation.")
	emit("remote_file_reads_total", files.RemoteReadCount, "Reads of a peer's copy of a file.")
	emit("damaged_copies_total", files.DamagedCopyCount+segments.DamagedExtentCount, "Corrupt files and log extents found.")
	emit("under_replicated_files", underReplicatedFileCount, "Files of the open regions with under three copies.")
	emit("under_replicated_segments", uint64(n.log.GetHealth().UnderReplicatedCount), "Log segments with under three copies.")
	emit("log_bytes", log.RetainedBytes, "Log that is not flushed yet.")
	emit("log_appended_bytes_total", log.AppendedBytes, "Bytes appended to the current incarnation's log.")
	emit("log_repaired_bytes_total", log.RepairedBytes, "Bytes copied to restore replicas of the current incarnation's log.")
	emit("log_batches_total", log.BatchCount, "Group commits of the current incarnation's log.")
	emit("log_switches_total", log.SwitchCount, "Switches of the current incarnation's log to a spare segment.")
	emit("journal_syncs_total", segments.SyncCount, "Syncs of the journal that holds the local log replicas.")
	emit("journal_bytes", segments.DiskBytes, "Size of the journal.")
	backgroundRate, backgroundBytes := s.background.GetCounters()
	emit("background_bytes_per_second", backgroundRate, "Current rate of the budget for background work.")
	emit("background_bytes_total", backgroundBytes, "Bytes charged to that budget.")
	emit("disk_free_bytes", uint64(s.files.GetSpace().FreeBytes), "Free space on the data directory's disk.")
	emit("disk_capacity_bytes", uint64(s.files.GetSpace().CapacityBytes), "Size of the data directory's disk.")
}

// getCounters gives benchmarks the metrics over the client port, by Prometheus
// name. A histogram yields NAME_sum:LABEL and NAME_count:LABEL.
func (s *Server) getCounters(context.Context, *pb.Empty) (*pb.ServerCounters, error) {
	families, err := s.metrics.registry.Gather()
	if err != nil {
		return nil, err
	}
	values := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.Metric {
			var suffix string
			for _, label := range metric.Label {
				suffix += ":" + label.GetValue()
			}
			if histogram := metric.Histogram; histogram != nil {
				values[family.GetName()+"_sum"+suffix] = histogram.GetSampleSum()
				values[family.GetName()+"_count"+suffix] = float64(histogram.GetSampleCount())
			} else {
				values[family.GetName()+suffix] = metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
	}
	return &pb.ServerCounters{Values: values}, nil
}
