package verify

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/testing/fault"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/checker"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/load"
)

// maxListedViolationCount bounds Report.Violations.
const maxListedViolationCount = 20

const reportFormatVersion = 1

// Report is the result of a run.
type Report struct {
	FormatVersion  int    `json:"format_version"`
	Seed           uint64 `json:"seed"`
	ViolationCount int    `json:"violation_count"`
	// OperationCount counts each row of a multi-get or a batch.
	OperationCount  int                     `json:"operation_count"`
	OperationCounts map[history.Kind]int    `json:"operation_counts"`
	OutcomeCounts   map[history.Outcome]int `json:"outcome_counts"`
	// FaultCounts includes the region actions that completed.
	FaultCounts                    map[string]int      `json:"fault_counts"`
	LongestUnavailableMilliseconds int64               `json:"longest_unavailable_ms"`
	Violations                     []checker.Violation `json:"violations,omitempty"`
	// Directory holds the history and the nodes' logs after a violation.
	Directory string `json:"directory,omitempty"`
	// Table is the table that the run left in an existing cluster.
	Table string `json:"table,omitempty"`
}

// buildReport also saves the history.
func buildReport(recorded *history.History, result checker.Result, options Options) (*Report, error) {
	report := &Report{
		FormatVersion: reportFormatVersion, Seed: options.Load.Seed, Table: options.Load.Table,
		ViolationCount: len(result.Violations), Violations: result.Violations[:min(len(result.Violations), maxListedViolationCount)],
		OperationCount: len(recorded.Operations), OperationCounts: map[history.Kind]int{}, OutcomeCounts: map[history.Outcome]int{},
		FaultCounts: map[string]int{}, LongestUnavailableMilliseconds: result.LongestUnavailable.Milliseconds(),
	}
	for index := range recorded.Operations {
		report.OperationCounts[recorded.Operations[index].Kind]++
		report.OutcomeCounts[recorded.Operations[index].Outcome]++
	}
	faultKinds := slices.Concat(fault.ListKindNames(), load.RegionActions, []string{eventUpgrade, eventRollback, eventFinalize, eventSecondFault, load.EventAcceptLoss})
	for _, event := range recorded.Events {
		if slices.Contains(faultKinds, event.Kind) {
			report.FaultCounts[event.Kind]++
		}
	}
	if report.ViolationCount > 0 {
		report.Directory = options.Directory
	}
	return report, writeHistory(recorded, options.Directory)
}

// WriteSummary writes the report as text.
func (r *Report) WriteSummary(output io.Writer) {
	fmt.Fprintf(output, "operations: %d (%s)\noutcomes: %s\nfaults: %s\nlongest unavailable: %d ms\nviolations: %d\n",
		r.OperationCount, formatCounts(r.OperationCounts), formatCounts(r.OutcomeCounts), formatCounts(r.FaultCounts),
		r.LongestUnavailableMilliseconds, r.ViolationCount)
	for _, violation := range r.Violations {
		fmt.Fprintf(output, "%s: %s\n", violation.Promise, violation.Message)
	}
	if r.Table != "" {
		fmt.Fprintf(output, "table %s remains in the cluster\n", r.Table)
	}
}

func formatCounts[Name ~string](counts map[Name]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", name, counts[name]))
	}
	return strings.Join(parts, ", ")
}
