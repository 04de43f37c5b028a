package server

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	saturationInterval = time.Second
	// Fewer than minWaitCount waits in an interval count as if the others had been zero.
	minWaitCount = 10
)

// saturationMeter follows the requests that wait in a queue of the server or of a client. It is safe for concurrent use.
type saturationMeter struct {
	refusalCount atomic.Uint64
	// The pages of begun scans go first, so in one mean their short waits would hide those of new requests.
	newRequests, begunRequests waitMeter
}

// waitMeter averages waits by interval.
type waitMeter struct {
	mutex sync.Mutex
	// current began at startTime, and previous an interval earlier.
	startTime         time.Time
	current, previous waitSum
}

type waitSum struct {
	duration time.Duration
	count    int
}

func (m *waitMeter) rotateLocked() {
	if elapsed := time.Since(m.startTime); elapsed >= 2*saturationInterval {
		m.startTime, m.previous, m.current = time.Now(), waitSum{}, waitSum{}
	} else if elapsed >= saturationInterval {
		m.startTime, m.previous, m.current = m.startTime.Add(saturationInterval), m.current, waitSum{}
	}
}

func (m *waitMeter) recordWait(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.rotateLocked()
	m.current.duration += duration
	m.current.count++
}

// getQueueDelay returns the mean wait of the last complete interval.
func (m *waitMeter) getQueueDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.rotateLocked()
	return m.previous.duration / time.Duration(max(m.previous.count, minWaitCount))
}

// countRefusal follows the refusal of a request because of the server's load.
func (s *Server) countRefusal() {
	s.metrics.refusals.Inc()
	s.saturation.refusalCount.Add(1)
	s.saturation.newRequests.recordWait(rpc.MinReportedDelay)
}

// getSaturationReport tells the balancer and the status how close the server is to its capacity.
func (s *Server) getSaturationReport() *pb.SaturationReport {
	// Thousands of clients each have too few calls in the sockets to notice a backlog.
	queueDelay := max(s.saturation.newRequests.getQueueDelay(), s.saturation.begunRequests.getQueueDelay(), s.clientServer.GetReadDelay())
	report := &pb.SaturationReport{
		UptimeMicroseconds:     clock.GetUptime().Microseconds(),
		QueueDelayMicroseconds: uint64(queueDelay.Microseconds()),
		RefusalCount:           s.saturation.refusalCount.Load(),
	}
	if s.config.GetCPUTime != nil {
		report.BusyMicroseconds, report.ProcessorCount = uint64(s.config.GetCPUTime().Microseconds()), uint32(processors.GetMaxCount())
	}
	return report
}
