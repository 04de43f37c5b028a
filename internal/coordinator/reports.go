package coordinator

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// A server is polled every minReportInterval, or less often so that the
	// leader fetches at most one report per reportSpacing.
	minReportInterval = 2 * time.Second
	reportSpacing     = 10 * time.Millisecond
	reportTimeout     = time.Second
	// rateTimeConstant is the time constant of the smoothed request rates.
	rateTimeConstant = 10 * time.Second
	// maxConcurrentCallCount bounds one operation's calls to all servers.
	maxConcurrentCallCount = 256
)

// serverSample is an immutable digest of a server's latest report.
type serverSample struct {
	// report has no regions; they are in the map.
	report  *pb.ServerReport
	regions map[uint64]regionSample
	time    time.Time
	// revision is the mirror's revision before the report was requested.
	revision int64
	// requestRate is the cost of its regions' requests in their latest windows, in gets a second.
	requestRate float64
	// operationRate counts gets, scan pages and row writes per second.
	operationRate float64
	traffic       trafficWindow
	// repairRate is in bytes per second, smoothed over about minReportInterval.
	repairRate float64
	saturation saturationWindow
	// hotKeyRegionIDs lists the regions whose report has a hottest key.
	hotKeyRegionIDs []uint64
	// closedRegions holds, by id, the assigned regions that were not open.
	closedRegions map[uint64]closedRegion
}

// closedRegion has been closed at epoch in every report since firstTime.
type closedRegion struct {
	epoch     uint64
	firstTime time.Time
}

type regionSample struct {
	*pb.RegionReport
	// These are smoothed.
	operationRate, scannedRowRate float64
	load                          regionLoad
	// firstSeen is the time of the first report at this epoch.
	firstSeen time.Time
}

// buildSample digests report. owned lists the server's regions before the
// report was requested, and previous, which may be nil, is its last sample.
func buildSample(report *pb.ServerReport, owned []metastore.Region, previous *serverSample, now time.Time) *serverSample {
	sample := &serverSample{report: report, regions: make(map[uint64]regionSample, len(report.Regions)), closedRegions: map[uint64]closedRegion{}, time: now}
	if previous != nil {
		sample.traffic, sample.repairRate, sample.saturation = previous.traffic, previous.repairRate, previous.saturation
		if elapsed := now.Sub(previous.time).Seconds(); elapsed > 0 {
			rate := max(0, float64(report.Repair.GetCopiedBytes())-float64(previous.report.Repair.GetCopiedBytes())) / elapsed
			sample.repairRate += min(1, elapsed/minReportInterval.Seconds()) * (rate - previous.repairRate)
		}
	}
	sample.traffic, sample.saturation = sample.traffic.advanceWindow(report.Latencies, now), sample.saturation.advanceWindow(report.Saturation)
	for _, region := range report.Regions {
		current := regionSample{RegionReport: region, firstSeen: now}
		if last := previous.getRegion(region.RegionId, region.Epoch); last.RegionReport != nil {
			current = last
			current.RegionReport = region
			if elapsed := now.Sub(previous.time); elapsed > 0 {
				// The plain average applies until the history spans the time constant.
				weight := max(1-math.Exp(-elapsed.Seconds()/rateTimeConstant.Seconds()), elapsed.Seconds()/now.Sub(last.firstSeen).Seconds())
				current.operationRate += weight * (getCountRate(last.ReadCount+last.WriteCount, region.ReadCount+region.WriteCount, elapsed) - last.operationRate)
				current.scannedRowRate += weight * (getCountRate(last.ScannedRowCount, region.ScannedRowCount, elapsed) - last.scannedRowRate)
			}
		}
		current.load = current.load.advanceWindow(region, now)
		if len(region.KeyDistribution.GetHottestKey()) > 0 {
			sample.hotKeyRegionIDs = append(sample.hotKeyRegionIDs, region.RegionId)
		}
		sample.regions[region.RegionId] = current
		sample.operationRate += current.operationRate
	}
	report.Regions = nil
	sample.limitScanTimes()
	for _, region := range sample.regions {
		sample.requestRate += region.load.getRate()
	}
	for _, region := range owned {
		if sample.getRegion(region.Route.RegionId, region.Route.Epoch).RegionReport == nil {
			closed := closedRegion{region.Route.Epoch, now}
			if previous != nil && previous.closedRegions[region.Route.RegionId].epoch == closed.epoch {
				closed.firstTime = cmp.Or(previous.closedRegions[region.Route.RegionId].firstTime, now)
			}
			sample.closedRegions[region.Route.RegionId] = closed
		}
	}
	return sample
}

// getRegion returns the zero value unless the region was open at epoch. The
// receiver may be nil.
func (s *serverSample) getRegion(regionID, epoch uint64) regionSample {
	if s == nil || s.regions[regionID].GetEpoch() != epoch {
		return regionSample{}
	}
	return s.regions[regionID]
}

// sampler fetches the reports of the servers, and caches their digests.
type sampler struct {
	tracker *tracker
	caller  *serverCaller
	// latestSamples has an entry for each incarnation that has a record. That of a
	// fenced one supplies the request rates for its recovery.
	latestSamples syncutil.Map[uint64, *serverSample]
}

func (s *sampler) getReportInterval() time.Duration {
	return s.tracker.directory.ScaleInterval(minReportInterval, reportSpacing)
}

// getRecentSample returns nil if the server has missed a report.
func (s *sampler) getRecentSample(incarnation uint64) *serverSample {
	if sample := s.latestSamples.Get(incarnation); sample != nil && time.Since(sample.time) <= 2*s.getReportInterval() {
		return sample
	}
	return nil
}

// fetchSample requests a full report and caches its digest.
func (s *sampler) fetchSample(ctx context.Context, incarnation uint64) (*serverSample, error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	revision := s.tracker.getRevision()
	owned := s.tracker.listOwnedRegions(incarnation)
	report, err := s.caller.fetchReport(ctx, incarnation, &pb.ServerReportRequest{})
	if err != nil {
		return nil, err
	}
	sample := buildSample(report, owned, s.latestSamples.Get(incarnation), time.Now())
	sample.revision = revision
	s.latestSamples.Set(incarnation, sample)
	return sample, nil
}

// collectSamples returns a sample of each live incarnation that answers. It
// reuses a sample younger than maxAge that shows all current regions open.
func (s *sampler) collectSamples(ctx context.Context, maxAge time.Duration) map[uint64]*serverSample {
	samples := map[uint64]*serverSample{}
	var outdated []uint64
	s.tracker.viewCluster(func(c clusterView) {
		for incarnation, current := range c.liveIncarnations {
			sample := s.latestSamples.Get(incarnation)
			if sample != nil && time.Since(sample.time) < maxAge && sample.revision >= current.routeRevision && len(sample.closedRegions) == 0 {
				samples[incarnation] = sample
			} else {
				outdated = append(outdated, incarnation)
			}
		}
	})
	// A server that fails has no sample.
	fetched, _ := syncutil.CallEach(outdated, maxConcurrentCallCount, func(incarnation uint64) (*serverSample, error) { return s.fetchSample(ctx, incarnation) })
	for index, sample := range fetched {
		if sample != nil {
			samples[outdated[index]] = sample
		}
	}
	return samples
}

// listRatedRegions returns the regions of incarnation with their last rates.
func (s *sampler) listRatedRegions(incarnation uint64) (rated []planning.RatedRegion) {
	sample := s.latestSamples.Get(incarnation)
	for _, region := range s.tracker.listOwnedRegions(incarnation) {
		reported := sample.getRegion(region.Route.RegionId, region.Route.Epoch)
		rated = append(rated, planning.RatedRegion{Region: region, RequestRate: reported.load.getRate(), StandbyServerID: reported.GetStandbyServerId()})
	}
	return rated
}
