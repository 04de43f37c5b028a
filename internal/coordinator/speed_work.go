package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// This file decides whether a server's own work explains its latency. It performs no I/O.

const (
	// A server is busy if it uses busyUtilization of its processors, or if it does busyFactor
	// times the work of its peers and at least one of the minimum rates.
	busyUtilization           = 0.6
	busyFactor                = 2
	minBusyCoreCount          = 0.5
	minBusyRequestsPerSecond  = 1000
	minBusyDiskBytesPerSecond = 16 << 20
	// A server that writes files at bulkWriteBytesPerSecond is busy whatever its peers do,
	// because a bulk load saturates all servers, each at other moments.
	bulkWriteBytesPerSecond = 8 << 20
	// The same holds for the handshakes of a cold start of the clients.
	coldStartConnectionsPerSecond = 40

	// On a saturated machine, the network stack and the hypervisor take up to two thirds of the
	// processor time. So saturatedUtilization is busy too, if it is over minSaturatedCoreCount.
	saturatedUtilization  = 1.0 / 3
	minSaturatedCoreCount = 1.2

	// A server with busyWaitingThreadCount threads in the kernel's run queue is busy if its
	// peers wait starvedFactor times as long as they run, or if it runs waitingBusyFactor times
	// as long as they do. With spare cores, threads wait about as long as they run.
	starvedFactor          = 2.5
	waitingBusyFactor      = 1.5
	busyWaitingThreadCount = 0.5
)

// measurement is one server's result in one round of probes.
type measurement struct {
	latency time.Duration
	// The rates of its work during the round.
	utilization, coreCount, requestsPerSecond, diskBytesPerSecond, writtenBytesPerSecond, connectionsPerSecond float64
	// waitingThreadCount is the mean number of its threads in the kernel's run queue.
	waitingThreadCount float64
}

// newMeasurement has no rates if first and last are the same reply, or nil.
func newMeasurement(latency time.Duration, first, last *pb.ProbeServerResponse) measurement {
	if first == last {
		return measurement{latency: latency}
	}
	elapsed := time.Duration(last.UptimeNanoseconds - first.UptimeNanoseconds)
	getRate := func(firstCount, lastCount uint64) float64 {
		return (float64(lastCount) - float64(firstCount)) / elapsed.Seconds()
	}
	coreCount := getRate(first.CpuMicroseconds, last.CpuMicroseconds) / 1e6
	return measurement{
		latency: latency, utilization: coreCount / float64(last.ProcessorCount), coreCount: coreCount,
		requestsPerSecond: getRate(first.RequestCount, last.RequestCount), diskBytesPerSecond: getRate(first.DiskBytes, last.DiskBytes),
		writtenBytesPerSecond: getRate(first.WrittenBytes, last.WrittenBytes),
		connectionsPerSecond:  getRate(first.AcceptedConnectionCount, last.AcceptedConnectionCount),
		waitingThreadCount:    getRate(first.RunDelayMicroseconds, last.RunDelayMicroseconds) / 1e6,
	}
}

// combinePeers returns the median of each field, so that one other slow peer hides nothing.
func combinePeers(peers []measurement) measurement {
	var latencies []time.Duration
	var coreCounts, requestRates, diskRates, waitingThreadCounts []float64
	for _, peer := range peers {
		latencies, coreCounts = append(latencies, peer.latency), append(coreCounts, peer.coreCount)
		requestRates, diskRates = append(requestRates, peer.requestsPerSecond), append(diskRates, peer.diskBytesPerSecond)
		waitingThreadCounts = append(waitingThreadCounts, peer.waitingThreadCount)
	}
	return measurement{
		latency: findMedian(latencies), coreCount: findMedian(coreCounts), waitingThreadCount: findMedian(waitingThreadCounts),
		requestsPerSecond: findMedian(requestRates), diskBytesPerSecond: findMedian(diskRates),
	}
}

// isBusy reports whether its own work explains the server's latency. Evicting it
// would only pass that work on.
func (m measurement) isBusy(peers measurement) bool {
	return m.utilization > busyUtilization || m.utilization > saturatedUtilization && m.coreCount > minSaturatedCoreCount ||
		m.writtenBytesPerSecond > bulkWriteBytesPerSecond || m.connectionsPerSecond > coldStartConnectionsPerSecond ||
		m.waitingThreadCount > busyWaitingThreadCount && (m.sharesStarvation(peers) || m.coreCount > waitingBusyFactor*peers.coreCount) ||
		m.coreCount > max(busyFactor*peers.coreCount, minBusyCoreCount) ||
		m.requestsPerSecond > max(busyFactor*peers.requestsPerSecond, minBusyRequestsPerSecond) && m.coreCount >= peers.coreCount ||
		m.diskBytesPerSecond > max(busyFactor*peers.diskBytesPerSecond, minBusyDiskBytesPerSecond)
}

// sharesStarvation reports whether the peers lack cores, and the server waits at most slowFactor times as long for each second that it runs.
func (m measurement) sharesStarvation(peers measurement) bool {
	return peers.waitingThreadCount > max(starvedFactor*peers.coreCount, busyWaitingThreadCount/2) &&
		m.waitingThreadCount*peers.coreCount <= slowFactor*peers.waitingThreadCount*m.coreCount
}

// findMedian sorts values, and returns the upper median, or zero if there is none.
func findMedian[Value cmp.Ordered](values []Value) (median Value) {
	if len(values) == 0 {
		return median
	}
	slices.Sort(values)
	return values[len(values)/2]
}
