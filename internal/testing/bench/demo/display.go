package demo

import (
	"fmt"
	"io"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/measure"
)

// The bar of a latency grows by barWidthPerDecade for each factor of ten above
// barOriginMilliseconds.
const (
	barOriginMilliseconds = 0.1
	barWidthPerDecade     = 6
)

const progressHeader = " time  reads/s  writes/s  failed  wrong  read p50   read p99"

// Display prints the events of the demo, and one line with a latency bar for
// each second. It implements bench.Observer.
type Display struct {
	Output io.Writer

	mutex           sync.Mutex
	isHeaderPrinted bool
}

// ShowEvent prints a phase or a fault.
func (d *Display) ShowEvent(message string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	fmt.Fprintln(d.Output, "==>", message)
}

// ShowProgress prints one second of the measurement.
func (d *Display) ShowProgress(at time.Duration, progress measure.Progress) {
	if at <= 0 {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isHeaderPrinted {
		d.isHeaderPrinted = true
		fmt.Fprintln(d.Output, progressHeader)
	}
	latency := progress.ReadLatency.GetPercentiles()
	barWidth := barWidthPerDecade * math.Log10(max(1, latency.P99Milliseconds/barOriginMilliseconds))
	fmt.Fprintf(d.Output, "%3.0f s %8d %9d %7d %6d %6.2f ms %7.1f ms %s\n", at.Seconds(), progress.ReadCount, progress.WriteCount,
		progress.FailedCount, progress.WrongCount, latency.P50Milliseconds, latency.P99Milliseconds, strings.Repeat("█", int(barWidth)))
}
