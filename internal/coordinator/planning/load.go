package planning

import (
	"cmp"
	"math"
	"time"
)

// Rates are in gets a second, or their equivalent in other requests.
const (
	// A server is hot when its rate exceeds the mean by this factor and by minExcessRate.
	// Below that rate a move costs more than it gains.
	hotRateFactor = 1.5
	minExcessRate = 2000
	// The served rate of a saturated server cannot rise further, so it is hot from a lower factor:
	// busyRateFactor above busyUtilization, queueingRateFactor if requests queue, and any with both.
	busyUtilization    = 0.85
	busyRateFactor     = 1.2
	queueingRateFactor = 1.1
	// After minBusyDuration above busyUtilization, the mean of that period decides, from lastingRateFactor.
	minBusyDuration, lastingRateFactor = time.Minute, 1.13
	// demandFactor estimates the offered rate of a saturated server from the served one,
	// unless it has no queue, and is below fullUtilization or has long been busy: it then serves all that is offered.
	demandFactor, fullUtilization = 1.4, 0.93
	// The first relief after minBusyDuration above nearlyFullUtilization without a queue makes no such estimate either.
	nearlyFullUtilization = 0.9
	// The estimated excess is at most headroomFactor times the idle share of the cluster. A larger
	// one would fill the receivers until the next server is saturated.
	headroomFactor = 2
	// While most servers queue, a relief needs minIdleShare of the cluster's capacity to be idle.
	minIdleShare = 0.1
	// While at most one server in delayingDivisor queues, one that delays its requests is saturated at any rate and utilization.
	delayingDivisor = 10
	// minSustainedShare of the rate of a saturated server must have lasted for two intervals.
	minSustainedShare = 0.6
	// The saturation of a server that has given up or received load is outdated for this many report intervals.
	outdatedIntervalCount = 2.5
	// For hotMemory, a server that was hot receives no region to even out the counts.
	// Otherwise a load that comes and goes would empty and fill it each time.
	hotMemory = 10 * time.Minute
	// For capacityMemory, the rate that has saturated a server bounds what it receives.
	capacityMemory = 6 * time.Hour
	// That ends once a request takes 1/refutingCostFactor of the processor time that it took then.
	refutingCostFactor = 2
)

// loadLimit bounds the server that receives a move. Each is below what makes a server hot.
type loadLimit struct{ rateFactor, excessRate, utilization float64 }

var (
	reliefLimit   = loadLimit{1.1, minExcessRate / 4, 0.935}
	evennessLimit = loadLimit{1.3, minExcessRate / 2, 0.8}
)

// Saturation is what a server has reported in both of its last two intervals. It is zero for release 0.5.0.
type Saturation struct {
	// Utilization is the lower busy fraction of its ProcessorCount processors, and PeakUtilization the higher.
	Utilization, PeakUtilization, ProcessorCount float64
	// IsQueueing is set if requests wait long or are refused, and IsDelaying if they only wait.
	IsQueueing, IsDelaying bool
}

// measuredCapacity is the rate that a server served at time, when it was saturated, and its utilization then.
type measuredCapacity struct {
	rate, utilization float64
	time              time.Time
}

// isRefutedBy reports whether the server now serves far more, or needs far less of its processors for a request.
// One that was emptied during a transient shortage would never receive the rate that shows its recovery.
func (c measuredCapacity) isRefutedBy(sustainedRate float64, saturation Saturation) bool {
	return sustainedRate > hotRateFactor*c.rate ||
		saturation.ProcessorCount > 0 && sustainedRate*c.utilization > refutingCostFactor*c.rate*saturation.PeakUtilization
}

// serverLoad is the load of one server as the planned steps leave it.
type serverLoad struct {
	// rate is the served rate times scale, which is up to demandFactor for a server that cannot serve all.
	rate, scale, utilization float64
	// capacity is infinite unless it was measured.
	capacity           float64
	isHot, isSaturated bool
}

// clusterLoad describes the mean server.
type clusterLoad struct {
	meanRate float64
	// coresPerRate is the processor time of a request.
	coresPerRate float64
}

func (r *Region) getSustainedRate() float64 { return min(r.RequestRate-r.SweepRate, r.PreviousRate) }

// measureLoads compares the rate that has lasted on each server with the higher of the mean's
// last two. So neither a burst nor the order of the reports, when a load starts or ends, makes a server hot.
func (b *balancePass) measureLoads() {
	sustainedRates, displacedRates := make([]float64, len(b.servers)), make([]float64, len(b.servers))
	var peakMean, servedRate, busyCoreCount, meanUtilization, saturatedUtilizationSum float64
	var saturatedCount int
	for index, server := range b.servers {
		var previousRate float64
		for _, region := range server.owned {
			server.rate, previousRate = server.rate+region.RequestRate, previousRate+region.PreviousRate
			sustainedRates[index] += region.getSustainedRate()
			if region.HomeID != region.OwnerID {
				displacedRates[index] += region.getSustainedRate()
			}
		}
		peakMean += max(server.rate, previousRate) / float64(len(b.servers))
		servedRate, busyCoreCount = servedRate+server.rate, busyCoreCount+server.Saturation.Utilization*server.Saturation.ProcessorCount
		server.scale, meanUtilization = 1, meanUtilization+server.Saturation.Utilization/float64(len(b.servers))
		if server.Saturation.IsQueueing {
			saturatedCount, saturatedUtilizationSum = saturatedCount+1, saturatedUtilizationSum+server.Saturation.Utilization
		}
	}
	// If most servers queue and the others have little idle time, moves would only take more of the capacity.
	lacksCapacity := 2*saturatedCount > len(b.servers) && meanUtilization >= (1-minIdleShare)*saturatedUtilizationSum/float64(saturatedCount)
	b.coresPerRate = busyCoreCount / max(servedRate, minExcessRate)
	for index, server := range b.servers {
		sustainedRate := sustainedRates[index]
		if server.Saturation.ProcessorCount > 0 { // Its reports do not show the regions that it has just received.
			server.utilization = max(server.Saturation.PeakUtilization, server.rate*b.coresPerRate/server.Saturation.ProcessorCount)
		}
		wasLongNearlyFull := b.busyPeriods[server.Id].isLongNearlyFull(b.Time)
		isLastinglyBusy := b.trackBusyPeriod(server, servedRate/float64(len(b.servers)))
		isAtCapacity := sustainedRate > getSaturatedFactor(server.Saturation, meanUtilization)*peakMean || isLastinglyBusy
		// Time that its host withholds lowers both its rate and its utilization. That usually ends, so it is no measure of its capacity.
		isStarved := !isAtCapacity && server.Saturation.IsDelaying && saturatedCount <= max(1, len(b.servers)/delayingDivisor)
		server.isSaturated = !lacksCapacity && sustainedRate > max(minExcessRate, minSustainedShare*server.rate) &&
			(isAtCapacity || isStarved) && !b.isSaturationOutdated(server)
		// Regions that are to return leave by themselves, so only saturation is a reason to move others in their place.
		server.isHot = server.isSaturated || sustainedRate-displacedRates[index] > max(hotRateFactor*peakMean, peakMean+minExcessRate)
		if server.isSaturated && !wasLongNearlyFull && (server.Saturation.IsQueueing || server.Saturation.PeakUtilization > fullUtilization && !isLastinglyBusy) {
			server.scale = min(demandFactor, 1+headroomFactor*(1-meanUtilization))
		}
		// A split disturbs the load, and has been useless unless its parts move.
		if atSplit, hasSplit := b.splitLoads[server.Id]; hasSplit && len(server.owned) > 0 {
			server.isHot, server.isSaturated, server.scale = true, atSplit.isSaturated, atSplit.scale
		}
		if server.isSaturated {
			if !isStarved {
				b.capacities[server.Id] = measuredCapacity{max(server.rate, b.splitLoads[server.Id].rate/server.scale), server.Saturation.Utilization, b.Time}
			}
			server.rate *= server.scale
		} else if capacity := b.capacities[server.Id]; b.Time.Sub(capacity.time) > capacityMemory || capacity.isRefutedBy(sustainedRate, server.Saturation) {
			delete(b.capacities, server.Id)
		}
		server.capacity = cmp.Or(b.capacities[server.Id].rate, math.Inf(1))
		if server.isHot {
			b.hotTimes[server.Id] = b.Time
		}
		b.meanRate += server.rate / float64(len(b.servers))
	}
}

// busyPeriod is the time in which a server has been above busyUtilization without a relief.
type busyPeriod struct {
	startTime time.Time
	// These are the sums over its passes, of its rate and of the mean server's.
	rateSum, meanRateSum float64
	// nearlyFullTime is the start of its latest passes above nearlyFullUtilization without a queue, or zero.
	nearlyFullTime time.Time
}

// isLongNearlyFull reports whether a queue at now is likely to be noise. An estimate of the demand
// would then empty a quarter of the server, and fill the receivers until noise gives one of them a queue.
func (p busyPeriod) isLongNearlyFull(now time.Time) bool {
	return !p.nearlyFullTime.IsZero() && now.Sub(p.nearlyFullTime) >= minBusyDuration
}

// trackBusyPeriod reports whether server has been busy for minBusyDuration, at lastingRateFactor times the mean rate.
// Noise would carry such a server over busyRateFactor at some random time, perhaps hours later.
func (b *balancePass) trackBusyPeriod(server *balanceServer, meanRate float64) bool {
	period := b.busyPeriods[server.Id]
	if server.Saturation.PeakUtilization <= busyUtilization || b.isSaturationOutdated(server) {
		delete(b.busyPeriods, server.Id)
		return false
	}
	period = busyPeriod{cmp.Or(period.startTime, b.Time), period.rateSum + server.rate, period.meanRateSum + meanRate, cmp.Or(period.nearlyFullTime, b.Time)}
	if server.Saturation.PeakUtilization <= nearlyFullUtilization || server.Saturation.IsQueueing {
		period.nearlyFullTime = time.Time{}
	}
	b.busyPeriods[server.Id] = period
	return b.Time.Sub(period.startTime) >= minBusyDuration && period.rateSum > lastingRateFactor*period.meanRateSum
}

// getSaturatedFactor returns the multiple of the mean rate above which requests explain saturation.
func getSaturatedFactor(saturation Saturation, meanUtilization float64) float64 {
	switch isBusy := saturation.Utilization > busyUtilization; {
	case isBusy && saturation.IsQueueing: // It may be a smaller machine.
		return 0
	case saturation.IsQueueing && saturation.Utilization > busyRateFactor*meanUtilization && saturation.Utilization*saturation.ProcessorCount > idleCoreCount:
		return 0 // The network stack and the hypervisor may have the rest of its processors.
	case saturation.IsQueueing:
		return queueingRateFactor
	case isBusy:
		return busyRateFactor
	}
	return math.Inf(1)
}

func (b *balancePass) isSaturationOutdated(server *balanceServer) bool {
	return b.Time.Sub(b.reliefTimes[server.Id]).Seconds() < outdatedIntervalCount*b.ReportInterval.Seconds()
}

func (b *balancePass) getMaxRate(limit loadLimit) float64 {
	return max(limit.rateFactor*b.meanRate, b.meanRate+limit.excessRate)
}

// getProcessorRoom returns the rate that server can add below the utilization of limit.
func (b *balancePass) getProcessorRoom(server *balanceServer, limit loadLimit) float64 {
	room := limit.utilization*server.capacity - server.rate
	if server.Saturation.ProcessorCount == 0 || b.coresPerRate == 0 {
		return room
	}
	// Below minExcessRate, the processors are busy with other work, such as the copies that a new server receives.
	return min(room, max((limit.utilization-server.utilization)*server.Saturation.ProcessorCount/b.coresPerRate, minExcessRate-server.rate))
}

// getRoom returns the rate that server can add within limit. It is negative beyond it.
func (b *balancePass) getRoom(server *balanceServer, limit loadLimit) float64 {
	return min(b.getMaxRate(limit)-server.rate, b.getProcessorRoom(server, limit))
}

func (b *balancePass) transferLoad(region *Region, source, target *balanceServer) {
	rate := region.RequestRate * source.scale
	source.rate, target.rate = source.rate-rate, target.rate+rate
	if target.Saturation.ProcessorCount > 0 {
		target.utilization += rate * b.coresPerRate / target.Saturation.ProcessorCount
	}
}
