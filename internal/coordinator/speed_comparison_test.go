package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestSaturatedMachineIsBusy(t *testing.T) {
	testCases := []struct {
		name           string
		coreCount      float64
		processorCount uint32
		isBusy         bool
	}{
		{"the network stack takes half of the machine", 1.9, 4, true},
		{"the hypervisor takes a further quarter", 1.45, 4, true},
		{"one saturated processor", 0.9, 1, true},
		{"normal load", 0.9, 2, false},
		{"normal load after a takeover", 1.25, 4, false},
	}
	for _, testCase := range testCases {
		own := newMeasurement(time.Second, &pb.ProbeServerResponse{}, &pb.ProbeServerResponse{
			UptimeNanoseconds: int64(time.Second), CpuMicroseconds: uint64(testCase.coreCount * 1e6), ProcessorCount: testCase.processorCount,
		})
		require.Equal(t, testCase.isBusy, own.isBusy(measurement{coreCount: testCase.coreCount}), testCase.name)
	}
}

func TestServerInABulkLoadIsBusyAmongEquallyLoadedPeers(t *testing.T) {
	const diskBytes = 25 << 20
	for writtenBytes, isBusy := range map[uint64]bool{diskBytes: true, 2 << 20: false} {
		own := newMeasurement(time.Second, &pb.ProbeServerResponse{}, &pb.ProbeServerResponse{
			UptimeNanoseconds: int64(time.Second), CpuMicroseconds: 900_000, ProcessorCount: 2, DiskBytes: diskBytes, WrittenBytes: writtenBytes,
		})
		require.Equal(t, isBusy, own.isBusy(own), "writtenBytes=%d", writtenBytes)
	}
}

func TestServerThatWaitsForCoresIsBusyUnlessOnlyItsMachineIsStarved(t *testing.T) {
	measureWaiting := func(threadCount, coreCount float64) measurement {
		return newMeasurement(time.Second, &pb.ProbeServerResponse{}, &pb.ProbeServerResponse{
			UptimeNanoseconds: int64(time.Second), CpuMicroseconds: uint64(coreCount * 1e6), ProcessorCount: 2, RunDelayMicroseconds: uint64(threadCount * 1e6),
		})
	}
	testCases := []struct {
		name                                          string
		ownThreadCount, peerThreadCount, ownCoreCount float64
		isBusy                                        bool
	}{
		{"all servers share too few cores", 2.5, 1.6, 0.3, true},
		{"a throttled server beside peers that also lack cores", 6, 1.6, 0.16, false},
		{"a throttled server on a machine with spare cores", 0.9, 0.6, 0.26, false},
		{"a slow link to a server with the usual load", 0.7, 0.6, 0.55, false},
		{"handshakes saturate a small machine", 1.2, 0.1, 0.9, true},
		{"another program starves one machine", 2.5, 0.02, 0.3, false},
		{"a server with spare cores beside overloaded peers", 0.1, 2, 0.6, false},
	}
	for _, testCase := range testCases {
		peers := combinePeers([]measurement{measureWaiting(testCase.peerThreadCount, 0.5)})
		require.Equal(t, testCase.isBusy, measureWaiting(testCase.ownThreadCount, testCase.ownCoreCount).isBusy(peers), testCase.name)
	}
}

func TestServerInAColdStartIsBusyAmongEquallyLoadedPeers(t *testing.T) {
	for acceptedCount, isBusy := range map[uint64]bool{400: true, 5: false} {
		own := newMeasurement(time.Second, &pb.ProbeServerResponse{}, &pb.ProbeServerResponse{
			UptimeNanoseconds: int64(time.Second), CpuMicroseconds: 900_000, ProcessorCount: 2, AcceptedConnectionCount: acceptedCount,
		})
		require.Equal(t, isBusy, own.isBusy(own), "acceptedCount=%d", acceptedCount)
	}
}

func TestHalfOfASlowResponseStartsAComparison(t *testing.T) {
	for _, peerLatency := range []time.Duration{0, time.Millisecond, 60 * time.Millisecond} {
		var monitor speedMonitor
		monitor.peerLatencies.Set(slowResponses, peerLatency, time.Hour)
		require.Equal(t, slowResponses.getThreshold(peerLatency, slowFactor)/2, monitor.getProbeThreshold(slowResponses))
	}
}

func TestRequestsMakeNoServerBusyThatRunsLessThanItsPeers(t *testing.T) {
	peers := measurement{coreCount: 0.5, requestsPerSecond: 5000}
	for coreCount, isBusy := range map[float64]bool{0.2: false, 0.7: true} {
		require.Equal(t, isBusy, measurement{coreCount: coreCount, requestsPerSecond: 12_000}.isBusy(peers), "coreCount=%v", coreCount)
	}
}

func TestThreeStallsSufficeOnlyFarAboveThePeers(t *testing.T) {
	const stall = 150 * time.Millisecond
	for peerLatency, expected := range map[time.Duration]bool{5 * time.Millisecond: true, 28 * time.Millisecond: false} {
		c := comparison{metric: slowResponses, triggerLatency: stall}
		isSlow, _ := c.addRound(probeRound{own: probeSeries{samples: []probeSample{{stall, stall}, {stall, stall}}}, peers: measurement{latency: peerLatency}})
		require.Equal(t, expected, isSlow, "peerLatency=%v", peerLatency)
	}
}

func TestLateProbesNeedAMeanFarAboveThePeers(t *testing.T) {
	const stall, pause = 90 * time.Millisecond, 110 * time.Millisecond
	for peerLatency, expected := range map[time.Duration]bool{5 * time.Millisecond: true, 20 * time.Millisecond: false} {
		c := comparison{metric: slowResponses}
		samples := slices.Repeat([]probeSample{{0, pause}, {stall, stall}}, 6)
		isSlow, _ := c.addRound(probeRound{own: probeSeries{samples: samples}, peers: measurement{latency: peerLatency}})
		require.Equal(t, expected, isSlow, "peerLatency=%v", peerLatency)
	}
}
