package server

import (
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// getSaturationReport tells the balancer and the status how close the server is to its capacity.
func (s *Server) getSaturationReport() *pb.SaturationReport {
	report := &pb.SaturationReport{UptimeMicroseconds: clock.GetUptime().Microseconds()}
	if s.config.GetCPUTime != nil {
		report.BusyMicroseconds, report.ProcessorCount = uint64(s.config.GetCPUTime().Microseconds()), uint32(processors.GetMaxCount())
	}
	return report
}
