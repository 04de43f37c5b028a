package coordinator

import (
	"time"

	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// A window of a region or a server lasts at least minLoadWindow, however often reports are
	// fetched. The first one of a region is shorter, so that the parts of a split can move soon.
	minLoadWindow, minFirstLoadWindow = 1500 * time.Millisecond, 750 * time.Millisecond
	// A write costs its owner about as much as getsPerWrite gets.
	getsPerWrite = 2
	// A server queues if requests wait for over maxQueueDelay, or if it refuses over maxRefusalRate a second.
	maxQueueDelay, maxRefusalRate = 100 * time.Millisecond, 10
)

// regionLoad holds the cost of a region's requests in its last two windows, in gets a second.
type regionLoad struct {
	// The current window began at startTime, with startCounts.
	startTime    time.Time
	startCounts  requestCounts
	windowCount  int
	previousRate float64
	// The rates of the latest window. scanCoreCount is the time of its scans as a fraction of its duration.
	readRate, writeRate, scannedRowRate, scanCoreCount float64
}

func (l regionLoad) getScanRate() float64 {
	return pb.GetScanCost(l.scannedRowRate, l.scanCoreCount*1e6)
}

func (l regionLoad) getRate() float64 { return l.readRate + getsPerWrite*l.writeRate + l.getScanRate() }

type requestCounts struct{ readCount, writeCount, scannedRowCount, scanMicroseconds uint64 }

// advanceWindow starts the first window if l is the zero value.
func (l regionLoad) advanceWindow(report *pb.RegionReport, now time.Time) regionLoad {
	elapsed := now.Sub(l.startTime)
	next := regionLoad{startTime: now, startCounts: requestCounts{report.ReadCount, report.WriteCount, report.ScannedRowCount, report.ScanMicroseconds}}
	if l.startTime.IsZero() {
		return next
	} else if elapsed < minFirstLoadWindow || l.windowCount > 0 && elapsed < minLoadWindow {
		return l
	}
	start := l.startCounts
	next.readRate, next.writeRate = getCountRate(start.readCount, report.ReadCount, elapsed), getCountRate(start.writeCount, report.WriteCount, elapsed)
	next.scannedRowRate = getCountRate(start.scannedRowCount, report.ScannedRowCount, elapsed)
	next.scanCoreCount = getCountRate(start.scanMicroseconds, report.ScanMicroseconds, elapsed) / 1e6
	next.previousRate, next.windowCount = next.getRate(), l.windowCount+1
	if l.windowCount > 0 {
		next.previousRate = l.getRate()
	}
	return next
}

// limitScanTimes scales the time of the scans down to the processor time of the server.
// They also wait for a processor or a disk, and that is no cost which a move would take along.
func (s *serverSample) limitScanTimes() {
	var scanCoreCount float64
	for _, region := range s.regions {
		scanCoreCount += region.load.scanCoreCount
	}
	busyCoreCount := s.saturation.latest.Utilization * s.saturation.latest.ProcessorCount
	if busyCoreCount == 0 || scanCoreCount <= busyCoreCount {
		return
	}
	for regionID, region := range s.regions {
		region.load.scanCoreCount *= busyCoreCount / scanCoreCount
		s.regions[regionID] = region
	}
}

func getCountRate(firstCount, lastCount uint64, elapsed time.Duration) float64 {
	return max(0, float64(lastCount)-float64(firstCount)) / elapsed.Seconds()
}

// saturationWindow holds a server's saturation in its last two windows.
type saturationWindow struct {
	// start is the report that began the current window.
	start            *pb.SaturationReport
	latest, previous planning.Saturation
}

// advanceWindow takes a nil report from release 0.5.0.
func (w saturationWindow) advanceWindow(report *pb.SaturationReport) saturationWindow {
	if w.start == nil || report == nil {
		return saturationWindow{start: report}
	}
	elapsed := time.Duration(report.UptimeMicroseconds-w.start.UptimeMicroseconds) * time.Microsecond
	if elapsed < minLoadWindow {
		return w
	}
	hasDelay := time.Duration(report.QueueDelayMicroseconds)*time.Microsecond > maxQueueDelay
	hasRefusals := getCountRate(w.start.RefusalCount, report.RefusalCount, elapsed) > maxRefusalRate
	latest := planning.Saturation{ProcessorCount: float64(report.ProcessorCount), IsQueueing: hasDelay || hasRefusals, IsDelaying: hasDelay && !hasRefusals}
	if report.ProcessorCount > 0 {
		latest.Utilization = getCountRate(w.start.BusyMicroseconds, report.BusyMicroseconds, elapsed) / 1e6 / latest.ProcessorCount
	}
	return saturationWindow{report, latest, w.latest}
}

// getSustained returns what holds for both windows.
func (w saturationWindow) getSustained() planning.Saturation {
	return planning.Saturation{
		Utilization: min(w.latest.Utilization, w.previous.Utilization), PeakUtilization: max(w.latest.Utilization, w.previous.Utilization),
		ProcessorCount: w.latest.ProcessorCount, IsQueueing: w.latest.IsQueueing && w.previous.IsQueueing, IsDelaying: w.latest.IsDelaying && w.previous.IsDelaying,
	}
}
