package report

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// Print writes the report, without its timeline, as text.
func (r *Report) Print(output io.Writer) {
	fmt.Fprintf(output, "\n%s: %g s at rate scale %.3g\n\n", r.Workload, r.DurationSeconds, r.RateScale)
	r.printOperations(output)
	r.printSearch(output)
	r.printEchoComparison(output)
	for _, fault := range r.Faults {
		subject := strings.Join(fault.Nodes, ", ")
		if subject == "" || workload.Action(fault.Action) == workload.RollingRestart {
			subject = fmt.Sprintf("%d of %d", fault.CompletedCount, fault.Count)
		}
		fmt.Fprintf(output, "%s (%s) at %.1f s: longest read %.0f ms, stall %d ms, longest write %.0f ms, unaffected read p99 %.2f ms, %d catalog requests\n",
			fault.Action, subject, fault.AtSeconds, fault.ReadUnavailableMilliseconds, fault.StallMilliseconds, fault.WriteUnavailableMilliseconds,
			fault.UnaffectedReadP99Milliseconds, fault.CatalogRequestCount)
		r.printMaintenance(output, &fault)
		fault.Repair.printSummary(output)
		if fault.ResidentMiB > 0 && workload.Action(fault.Action).IsNodeFailure() {
			fmt.Fprintf(output, "  %d slow reads of its regions, the longest %.0f ms; it had %.0f MiB resident and %.0f MiB of unflushed log\n",
				fault.AffectedSlowReadCount, fault.AffectedReadMaxMilliseconds, fault.ResidentMiB, fault.UnflushedLogMiB)
		}
	}
	if counts := r.ReroutedScanCounts; counts != (driver.Reroutes{}) {
		fmt.Fprintf(output, "rerouted scans: %d by move, %d by split, %d by merge, %d by failure\n", counts.Move, counts.Split, counts.Merge, counts.Failure)
	}
	fmt.Fprintf(output, "servers: %.2f cores, peak RSS %.0f MiB, %d false failovers\n",
		r.ServerCPUSeconds/r.DurationSeconds, r.ServerPeakRSSMiB, r.FalseFailoverCount)
	fmt.Fprintf(output, "generators: %d, %.2f cores, lag p99 %.2f ms\n", r.GeneratorCount, r.ClientCPUSeconds/r.DurationSeconds, r.GeneratorLagP99Milliseconds)
	if r.GatewayCPUSeconds > 0 {
		fmt.Fprintf(output, "gateways: %.2f cores\n", r.GatewayCPUSeconds/r.DurationSeconds)
	}
	if !r.IsEcho {
		fmt.Fprintf(output, "storage: %d to %d files per region at the start, %d flushes, %d compactions, %.2f sources per read, %s read from disk\n",
			r.Preload.MinFileCount, r.Preload.MaxFileCount, r.Storage.FlushCount, r.Storage.CompactionCount,
			r.Storage.SourcesMergedPerRead, humanize.IBytes(uint64(r.Storage.DiskReadBytes)))
		fmt.Fprintf(output, "final scan: %s rows, %d wrong\n", humanize.Comma(r.FinalScan.RowCount), r.FinalScan.WrongCount)
	}
	printLines(output, "note", r.Notes)
	printLines(output, "failed", r.FailureExamples)
	printLines(output, "wrong", r.WrongExamples)
	r.Bursts.printSummary(output)
	fmt.Fprintf(output, "\n%s of %s single-row reads slow (calm p99 %.2f ms), %d operations failed, %d replies wrong\n",
		humanize.Comma(r.SlowReadCount), humanize.Comma(r.ReadCount), r.Reads.Calm.P99Milliseconds, r.FailedCount, r.WrongCount)
}

func printLines(output io.Writer, label string, lines []string) {
	for _, line := range lines {
		fmt.Fprintf(output, "%s: %s\n", label, line)
	}
}

func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
}

func (r *Report) printOperations(output io.Writer) {
	table := newTable(output)
	fmt.Fprintln(table, "operation\toffered/s\tachieved/s\tfailed\twrong\tcalm ms: p50\tp99\tp99.9\tall ms: p99\tmax\t")
	for _, name := range r.operationNames {
		o := r.Operations[name]
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%d\t%d\t%.2f\t%.2f\t%.2f\t%.2f\t%.0f\t\n", name, o.OfferedRate, o.AchievedRate, o.FailedCount, o.WrongCount,
			o.Calm.P50Milliseconds, o.Calm.P99Milliseconds, o.Calm.P999Milliseconds, o.All.P99Milliseconds, o.All.MaxMilliseconds)
	}
	table.Flush()
	fmt.Fprintln(output)
}

func (r *Report) printSearch(output io.Writer) {
	if len(r.Search) == 0 {
		return
	}
	table := newTable(output)
	fmt.Fprintln(table, "rate scale\tachieved/s\tread p99 ms\tserver cores\tgenerator limited\theld\t")
	for _, trial := range r.Search {
		fmt.Fprintf(table, "%.3g\t%.0f\t%.2f\t%.2f\t%t\t%t\t\n", trial.RateScale, trial.AchievedRate, trial.ReadP99Milliseconds,
			trial.ServerCPUSeconds/r.DurationSeconds, trial.IsGeneratorLimited, trial.IsHeld)
	}
	table.Flush()
	fmt.Fprintln(output)
}
