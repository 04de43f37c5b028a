package fault

import (
	"cmp"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/monitor"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

const (
	// detectionTime bounds the time from a server's failure to its fencing.
	detectionTime = 2 * time.Second
	// attributionSlack is how long after a fault's end it can explain a failover.
	attributionSlack = 10 * time.Second
)

// MatchExternalFailures completes the records of server failures that the
// operator injected: each takes as its nodes the servers that were fenced around
// its scheduled time. With useFailoverTimes it takes the next fenced servers
// whatever their time, and begins detectionTime before the first of them. An eviction
// for slowness matches only a throttle.
func MatchExternalFailures(records []Record, failovers []monitor.Failover, useFailoverTimes bool, initialRegions []driver.Region) {
	slices.SortStableFunc(records, func(left, right Record) int { return cmp.Compare(left.AtSeconds, right.AtSeconds) })
	for index := range records {
		record := &records[index]
		if record.Action == workload.RollingRestart {
			start, end := record.GetWindow()
			for ; len(failovers) > 0 && failovers[0].At < end; failovers = failovers[1:] {
				if next := failovers[0]; next.At >= start && !slices.Contains(record.Nodes, next.Server) {
					record.Nodes, record.Elapsed = append(record.Nodes, next.Server), next.At-start
				}
			}
			record.CompletedCount = len(record.Nodes)
		}
		if !record.Action.IsNodeFailure() || record.Target == workload.CoordinatorLeader {
			continue
		}
		start, end := record.GetWindow()
		for ; len(failovers) > 0 && len(record.Nodes) < record.Count && (useFailoverTimes || failovers[0].At < end); failovers = failovers[1:] {
			if !useFailoverTimes && failovers[0].At < start-detectionTime || failovers[0].IsEviction && record.Action != workload.Throttle {
				continue
			}
			if useFailoverTimes && len(record.Nodes) == 0 {
				record.AtSeconds = workload.Seconds(max(0, failovers[0].At-detectionTime).Seconds())
				if failovers[0].At < start {
					// The layout at the scheduled time already shows the new owners.
					record.regions = initialRegions
				}
			}
			record.Nodes = append(record.Nodes, failovers[0].Server)
		}
		record.CompletedCount = len(record.Nodes)
	}
}

// CountFalseFailovers counts the failovers that no fault on that server explains.
func CountFalseFailovers(records []Record, failovers []monitor.Failover) int {
	count := 0
	for _, failover := range failovers {
		isExplained := slices.ContainsFunc(records, func(record Record) bool {
			start := record.AtSeconds.ToDuration()
			return (record.Action.IsNodeFailure() || record.Action == workload.RollingRestart) && slices.Contains(record.Nodes, failover.Server) &&
				failover.At >= start-detectionTime && failover.At <= start+record.DurationSeconds.ToDuration()+attributionSlack
		})
		if !isExplained {
			count++
		}
	}
	return count
}
