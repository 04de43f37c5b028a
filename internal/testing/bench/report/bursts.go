package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/monitor"
)

// The bursts in the JSON and in the text of a report are the largest ones.
const (
	maxBurstCount     = 200
	printedBurstCount = 6
)

// burstCounters are the counters that may explain a burst, in the order of their columns.
var burstCounters = []driver.Counter{
	driver.CollectionCount, driver.PauseMilliseconds, driver.SchedulingDelayMilliseconds,
	driver.RunDelayMilliseconds, driver.PageFaultCount, driver.FlushCount,
}

// Bursts attributes the calm slow reads to processes.
type Bursts struct {
	// These count the reads in the bursts of one server, of one generator, and in all others.
	ServerReadCount       int64 `json:"server_read_count"`
	GeneratorReadCount    int64 `json:"generator_read_count"`
	UnattributedReadCount int64 `json:"unattributed_read_count"`
	// ServerMean and GeneratorMean are the increases of one such process in a second.
	ServerMean    driver.Counters `json:"server_mean"`
	GeneratorMean driver.Counters `json:"generator_mean"`
	Largest       []Burst         `json:"largest"`
}

// Burst is a run of calm slow reads without a gap of 10 ms.
type Burst struct {
	AtSeconds            float64 `json:"at_seconds"`
	DurationMilliseconds int64   `json:"duration_ms"`
	SlowReadCount        int64   `json:"slow_read_count"`
	MaxMilliseconds      int64   `json:"max_ms"`
	// Process is the server or generator that has most of the reads, if exactly one of them does.
	Process string `json:"process,omitempty"`
	// Counters holds the increases of Process, or else of a mean server, in the seconds of the burst.
	Counters driver.Counters `json:"counters"`
}

func (r *Report) addBursts(trial *Trial) {
	servers := slices.Collect(maps.Keys(trial.Summary.Servers))
	var generators []string
	if len(trial.GeneratorHistory) > 0 {
		generators = slices.Collect(maps.Keys(trial.GeneratorHistory[0].Increases))
	}
	duration := trial.Workload.DurationSeconds.ToDuration()
	b := &r.Bursts
	b.ServerMean = getMeanIncreases(trial.History, 0, duration, servers, duration.Seconds())
	b.GeneratorMean = getMeanIncreases(trial.GeneratorHistory, 0, duration, generators, duration.Seconds())
	for _, burst := range trial.Summary.SlowReads.ListBursts() {
		process, history, names, readCount := "", trial.History, servers, &b.UnattributedReadCount
		// With a single process of one kind, every burst has its name.
		hasServer, hasGenerator := burst.Server != "" && len(servers) > 1, burst.Generator != "" && len(generators) > 1
		if hasServer && !hasGenerator {
			process, names, readCount = burst.Server, []string{burst.Server}, &b.ServerReadCount
		} else if hasGenerator && !hasServer {
			process, history, names, readCount = burst.Generator, trial.GeneratorHistory, []string{burst.Generator}, &b.GeneratorReadCount
		}
		*readCount += burst.Count
		b.Largest = append(b.Largest, Burst{
			burst.Start.Seconds(), (burst.End - burst.Start).Milliseconds(), burst.Count, burst.MaxLatency.Milliseconds(),
			process, getMeanIncreases(history, burst.Start, burst.End+burst.MaxLatency, names, 1),
		})
	}
	slices.SortStableFunc(b.Largest, func(left, right Burst) int { return cmp.Compare(right.SlowReadCount, left.SlowReadCount) })
	b.Largest = b.Largest[:min(len(b.Largest), maxBurstCount)]
}

// getMeanIncreases returns the increases of burstCounters for one of names, divided by divisor.
func getMeanIncreases(history monitor.History, start, end time.Duration, names []string, divisor float64) driver.Counters {
	totals, means := history.GetIncreases(start, end, names...), driver.Counters{}
	for _, counter := range burstCounters {
		means[counter] = totals[counter] / divisor / float64(max(1, len(names)))
	}
	return means
}

func (b *Bursts) printSummary(output io.Writer) {
	if len(b.Largest) == 0 {
		return
	}
	fmt.Fprintf(output, "\ncalm slow reads: %d in bursts of one server, %d of one generator, %d in others\n",
		b.ServerReadCount, b.GeneratorReadCount, b.UnattributedReadCount)
	table := newTable(output)
	printCounters := func(counters driver.Counters) {
		for _, counter := range burstCounters {
			if value := counters[counter]; value < 10 {
				fmt.Fprintf(table, "%.2g\t", value)
			} else {
				fmt.Fprintf(table, "%.0f\t", value)
			}
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintln(table, "at s\treads\tmax ms\tprocess\tGCs\tms: paused\trunnable\trun queue\tfaults\tflushes\t")
	for _, burst := range b.Largest[:min(len(b.Largest), printedBurstCount)] {
		fmt.Fprintf(table, "%.2f\t%d\t%d\t%s\t", burst.AtSeconds, burst.SlowReadCount, burst.MaxMilliseconds, cmp.Or(burst.Process, "all"))
		printCounters(burst.Counters)
	}
	fmt.Fprint(table, "mean\t\t\tserver\t")
	printCounters(b.ServerMean)
	fmt.Fprint(table, "mean\t\t\tgenerator\t")
	printCounters(b.GeneratorMean)
	table.Flush()
}
