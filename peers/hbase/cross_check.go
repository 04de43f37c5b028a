package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
	"github.com/kobalt-grid/regiondb/peers/hbase/cluster"
)

// crossCheckedCluster runs HBase's Java client on the table before it closes.
type crossCheckedCluster struct {
	*cluster.Cluster
	ctx      context.Context
	workload *workload.Workload
}

func (c crossCheckedCluster) sumCPUSeconds() (cpuSeconds float64) {
	for _, counters := range c.GetCounters(c.ctx) {
		cpuSeconds += counters[driver.CPUSeconds]
	}
	return cpuSeconds
}

func (c crossCheckedCluster) Close() error {
	w := c.workload
	// The window lies inside the Java client's measurement if it starts within startupAllowance.
	const startupAllowance = 5 * time.Second
	windowStart, windowEnd := w.WarmupSeconds.ToDuration()+startupAllowance, (w.WarmupSeconds + w.DurationSeconds).ToDuration()
	defer time.AfterFunc(windowStart, func() {
		initialCPUSeconds, window := c.sumCPUSeconds(), windowEnd-windowStart
		time.Sleep(window)
		fmt.Printf("Java client: servers %.2f cores\n", (c.sumCPUSeconds()-initialCPUSeconds)/window.Seconds())
	}).Stop()
	var arguments []string
	for _, value := range []any{w.GetTotalRate(), w.WarmupSeconds, w.DurationSeconds, w.Data.Meters, w.Data.ReadingsPerMeter, w.Data.IntervalSeconds, w.Data.Columns} {
		arguments = append(arguments, fmt.Sprint(value))
	}
	return errors.Join(c.RunJavaClient(c.ctx, os.Stdout, arguments...), c.Cluster.Close())
}
