// Package report defines the benchmark report, builds it from the results of a
// trial and prints it. docs/benchmarking.md defines the terms in its fields.
package report

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/measure"
)

const formatVersion = 1

// Report covers the measured window, unless a field says otherwise.
type Report struct {
	FormatVersion   int     `json:"format_version"`
	Workload        string  `json:"workload"`
	IsEcho          bool    `json:"echo"`
	RateScale       float64 `json:"rate_scale"`
	DurationSeconds float64 `json:"duration_seconds"`
	// LoadSeconds is the time of the preload, without the aging.
	LoadSeconds float64 `json:"load_seconds"`

	// WrongCount includes warm-ups, the trials of a search and the final scan.
	WrongCount    int64 `json:"wrong_count"`
	FailedCount   int64 `json:"failed_count"`
	ReadCount     int64 `json:"read_count"`
	SlowReadCount int64 `json:"slow_read_count"`
	// Reads accumulates the single-row read operations.
	Reads      Latency               `json:"reads"`
	Operations map[string]*Operation `json:"operations"`
	Faults     []Fault               `json:"faults"`
	// Calm accumulates the requests of all Servers.
	Calm CalmRequests `json:"calm"`
	// Servers is in descending order of ExcessSlowReadCount.
	Servers []Server `json:"servers"`
	Bursts  Bursts   `json:"bursts"`
	Stalls  Stalls   `json:"stalls"`

	// CoordinatorClientRequestCount counts connections and writes from clients to a coordinator.
	CoordinatorClientRequestCount int64 `json:"coordinator_client_request_count"`
	FalseFailoverCount            int   `json:"false_failover_count"`
	// ReroutedScanCounts counts the scans that changed regions after their first page.
	ReroutedScanCounts driver.Reroutes `json:"rerouted_scan_counts"`

	// ServerCPUSeconds includes the coordinators of a local cluster.
	ServerCPUSeconds  float64 `json:"server_cpu_seconds"`
	ClientCPUSeconds  float64 `json:"client_cpu_seconds"`
	GatewayCPUSeconds float64 `json:"gateway_cpu_seconds,omitempty"`
	ServerPeakRSSMiB  float64 `json:"server_peak_rss_mib"`
	Storage           Storage `json:"storage"`
	// ServerCounters holds the increase of every cumulative counter.
	ServerCounters driver.Counters `json:"server_counters"`

	GeneratorCount              int     `json:"generator_count"`
	GeneratorLagP99Milliseconds float64 `json:"generator_lag_p99_ms"`
	IsGeneratorLimited          bool    `json:"generator_limited"`
	// StolenCPUSeconds is the time that a hypervisor withheld from the benchmark's machine.
	StolenCPUSeconds float64 `json:"stolen_cpu_seconds"`

	Preload   Preload   `json:"preload"`
	FinalScan FinalScan `json:"final_scan"`
	// Search lists the trials of a search for the highest rate.
	Search []SearchTrial `json:"search,omitempty"`
	// Notes state what a reader must know to interpret the figures.
	Notes           []string `json:"notes"`
	WrongExamples   []string `json:"wrong_examples,omitempty"`
	FailureExamples []string `json:"failure_examples,omitempty"`

	// Timeline holds one entry per second for each operation.
	Timeline map[string][]Second `json:"timeline"`

	// operationNames keeps the order of the workload file.
	operationNames []string
}

// Latency holds percentiles with and without the windows of disruptions.
type Latency struct {
	All  measure.Percentiles `json:"all"`
	Calm measure.Percentiles `json:"calm"`
}

// Operation is the result of one stream of traffic.
type Operation struct {
	OfferedRate float64 `json:"offered_rate"`
	// AchievedRate counts the requests that succeeded within the window.
	AchievedRate   float64 `json:"achieved_rate"`
	ScheduledCount int64   `json:"scheduled_count"`
	RowCount       int64   `json:"row_count"`
	WrongCount     int64   `json:"wrong_count"`
	FailedCount    int64   `json:"failed_count"`
	Latency
}

// Second is one entry of an operation's timeline.
type Second struct {
	Second    int   `json:"second"`
	Rate      int64 `json:"rate"`
	SlowCount int64 `json:"slow_count"`
	measure.Percentiles
}

// Fault is the effect of one fault.
type Fault struct {
	Action         string   `json:"action"`
	AtSeconds      float64  `json:"at_seconds"`
	Nodes          []string `json:"nodes,omitempty"`
	Count          int      `json:"count"`
	CompletedCount int      `json:"completed_count"`
	Errors         []string `json:"errors,omitempty"`

	// ResidentMiB and UnflushedLogMiB describe the server just before a node fault.
	ResidentMiB     float64 `json:"resident_mib"`
	UnflushedLogMiB float64 `json:"unflushed_log_mib"`
	// PriorServerCPUSeconds is the part of the report's ServerCPUSeconds that precedes the fault.
	PriorServerCPUSeconds float64 `json:"prior_server_cpu_seconds"`
	// AffectedSlowReadCount covers the faulted nodes' regions until the end of the
	// window or of the fault, whichever is later.
	AffectedSlowReadCount int64 `json:"affected_slow_read_count"`

	ReadUnavailableMilliseconds   float64 `json:"read_unavailable_ms"`
	WriteUnavailableMilliseconds  float64 `json:"write_unavailable_ms"`
	UnaffectedReadP99Milliseconds float64 `json:"unaffected_read_p99_ms"`
	// AffectedReadMaxMilliseconds leaves the stalls of other servers out of ReadUnavailableMilliseconds.
	AffectedReadMaxMilliseconds float64 `json:"affected_read_max_ms"`
	// StallMilliseconds is the longest stall of any server in the window.
	StallMilliseconds int64 `json:"stall_ms"`
	// AffectedReadRate is the rate of single-row reads on the faulted nodes.
	AffectedReadRate float64 `json:"affected_read_rate"`
	// CatalogRequestCount counts the route loads and polls that servers received in the window.
	CatalogRequestCount int64 `json:"catalog_request_count"`
	Maintenance
	Repair *Repair `json:"repair,omitempty"`
}

// Storage describes the work of the storage engine.
type Storage struct {
	FlushCount           int64   `json:"flush_count"`
	CompactionCount      int64   `json:"compaction_count"`
	SourcesMergedPerRead float64 `json:"sources_merged_per_read"`
	DiskReadBytes        int64   `json:"disk_read_bytes"`
	IsPageCacheExcluded  bool    `json:"page_cache_excluded"`
	// StoredBytes is one copy of all tables at the end of the window.
	StoredBytes int64 `json:"stored_bytes"`
}

// Preload describes the table before the warm-up.
type Preload struct {
	// RowCount and LogicalBytes leave out the backlog.
	RowCount     int64   `json:"row_count"`
	LogicalBytes int64   `json:"logical_bytes"`
	Seconds      float64 `json:"seconds"`
	// The fewest and the most files in a region.
	MinFileCount int `json:"min_file_count"`
	MaxFileCount int `json:"max_file_count"`
}

// FinalScan is the comparison of the table with the acknowledged writes.
type FinalScan struct {
	RowCount   int64   `json:"row_count"`
	WrongCount int64   `json:"wrong_count"`
	Seconds    float64 `json:"seconds"`
}

// SearchTrial is one step of a search for the highest rate.
type SearchTrial struct {
	RateScale           float64 `json:"rate_scale"`
	AchievedRate        float64 `json:"achieved_rate"`
	ReadP99Milliseconds float64 `json:"read_p99_ms"`
	ServerCPUSeconds    float64 `json:"server_cpu_seconds"`
	IsGeneratorLimited  bool    `json:"generator_limited"`
	IsHeld              bool    `json:"held"`
}

// AddNote appends a note.
func (r *Report) AddNote(format string, arguments ...any) {
	r.Notes = append(r.Notes, fmt.Sprintf(format, arguments...))
}

// GetTotalRates sums the rates of the scheduled and of the successful requests.
func (r *Report) GetTotalRates() (scheduledRate, achievedRate float64) {
	for _, operation := range r.Operations {
		scheduledRate += float64(operation.ScheduledCount) / r.DurationSeconds
		achievedRate += operation.AchievedRate
	}
	return scheduledRate, achievedRate
}

// WriteFile stores the report as JSON.
func (r *Report) WriteFile(path string) error {
	content, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return fmt.Errorf("encode report: %w", err)
	}
	return os.WriteFile(path, append(content, '\n'), 0o644)
}
