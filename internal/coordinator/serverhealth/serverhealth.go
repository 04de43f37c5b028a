// Package serverhealth decides which servers lose their regions. It performs no I/O.
//
// All evidence about a server gives it one State, and Decide maps the states to actions
// under one limit, the share of the machines that are not healthy. When many fail at once,
// the cause is more often shared than theirs, and taking their regions would spread it.
//
//	State     Within the limit              Beyond it
//	Stopped   fence                         fence
//	Silent    fence                         fence after SilenceConfirmation
//	Impaired  drain, and then fence         the same after impairmentConfirmation
//	Slow      demote and fence              displace a much faster demoted server
//
// No decision affects safety: a fence may come at any time.
package serverhealth

import (
	"cmp"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

const (
	// SilenceConfirmation is how long a silence beyond the limit must last.
	SilenceConfirmation = time.Second
	// impairmentConfirmation is how long an impairment beyond the limit must last, while three
	// machines stay healthy. A shared cause would have reached them by then.
	impairmentConfirmation = 10 * time.Second
	// An impaired server is drained after drainDelay, and fenced if that takes drainTimeout.
	drainDelay, drainTimeout = time.Second, 3 * time.Second
	// recoveryPeriod is how long a fenced server counts against the limit, even if it is back.
	recoveryPeriod = 5 * time.Second
	// High latency is weak evidence, so its limit is one machine in slowLimitDivisor, or minSlowLimit.
	slowLimitDivisor, minSlowLimit = 10, 2
	// highLatencyLifetime is how long an observation of high latency counts.
	highLatencyLifetime = 500 * time.Millisecond
	// SevereLatency is where only demoted machines count against that limit, and a server displaces
	// one of them whose latency is displacementFactor times lower. An idle machine looks fast, so with a lower
	// value the slow servers would displace each other without end.
	SevereLatency      = 250 * time.Millisecond
	displacementFactor = 2
)

// State is a server's health. A later one takes precedence.
type State int

// The states of a server.
const (
	Healthy State = iota
	// Recovering was fenced a moment ago.
	Recovering
	// Slow answers much later than its peers, without more work than they have.
	Slow
	// Impaired runs, but cannot write, read or reach the leader.
	Impaired
	// Silent does not renew its lease.
	Silent
	// Stopped has surrendered its lease, or its process has ended.
	Stopped
	// Absent has had no incarnation for longer, and is neither healthy nor a failure in progress.
	Absent
)

// Symptom is a sign of failure that has lasted from FirstTime to LastTime. Cause is empty for none.
type Symptom struct {
	Cause               string
	FirstTime, LastTime time.Time
}

// Observe returns s extended to now, or no symptom if cause is empty.
func (s Symptom) Observe(cause string, now time.Time) Symptom {
	switch {
	case cause == "":
		return Symptom{}
	case s.Cause == "":
		return Symptom{cause, now, now}
	}
	return Symptom{cause, s.FirstTime, now}
}

func (s Symptom) getDuration() time.Duration { return s.LastTime.Sub(s.FirstTime) }

// Evidence is what the leader knows of a server.
type Evidence struct {
	Server      *pb.Server
	RegionCount int
	// IsStopped is set with Silence.
	IsStopped                        bool
	Silence, Impairment, HighLatency Symptom
	// Latency is the mean at its last HighLatency, or in the last check of its probation. Zero is unknown.
	Latency time.Duration
	// ReportTime is that of its last report, and FenceTime that of its last fence by this leader.
	ReportTime, FenceTime time.Time
	// DrainTime is when the drain for its impairment began, or zero.
	DrainTime time.Time
}

// GetState returns the state at now.
func (e *Evidence) GetState(now time.Time) State {
	isRecovering := now.Sub(e.FenceTime) < recoveryPeriod
	switch {
	case !e.Server.Live && !isRecovering:
		return Absent
	case !e.Server.Live:
		return Recovering
	case e.IsStopped:
		return Stopped
	case e.Silence.Cause != "":
		return Silent
	case e.Impairment.Cause != "":
		return Impaired
	case now.Sub(e.HighLatency.LastTime) < highLatencyLifetime || e.Server.IsDemoted():
		return Slow
	case isRecovering:
		return Recovering
	}
	return Healthy
}

// Action is what the leader does to a server.
type Action int

// The actions of a decision.
const (
	// Drain moves its regions away, one by one.
	Drain Action = iota + 1
	// Fence ends its incarnation, which gives all its regions to their standbys.
	Fence
	// Evict demotes it, so that it gets no regions and no copies, and fences it if it has regions.
	Evict
	// Readmit ends its demotion, so that a slower server can be evicted.
	Readmit
)

// Decision is an action on a server, with its cause.
type Decision struct {
	Server *pb.Server
	Action Action
	Cause  string
}

// Decide returns the actions that are due. A slow server is demoted even while files lack
// copies: it goes on serving its own, and repair drops none before it has made a replacement.
func Decide(servers []*Evidence, now time.Time) (decisions []Decision) {
	// A slow server can replace an impaired one, so replacements counts it as healthy.
	cluster, replacements := newCensus(servers, Healthy, now), newCensus(servers, Slow, now)
	slowestFirst := slices.SortedStableFunc(slices.Values(servers), func(a, b *Evidence) int { return cmp.Compare(b.Latency, a.Latency) })
	for _, e := range slowestFirst {
		decision := Decision{Server: e.Server}
		switch e.GetState(now) {
		case Stopped:
			decision.Action, decision.Cause = Fence, e.Silence.Cause
		case Silent:
			if cluster.isFailureLocal(cluster.countHealthy(time.Time{})) || e.Silence.getDuration() >= SilenceConfirmation {
				decision.Action, decision.Cause = Fence, e.Silence.Cause
			}
		case Impaired:
			isConfirmed := e.Impairment.getDuration() >= impairmentConfirmation &&
				replacements.countHealthy(e.Impairment.FirstTime.Add(impairmentConfirmation/2)) >= placement.ReplicaCount
			if e.RegionCount > 0 && e.Impairment.getDuration() >= drainDelay && (isConfirmed || replacements.canReplace(e.Impairment.FirstTime)) {
				decision.Action, decision.Cause = Drain, "it is impaired: "+e.Impairment.Cause
				if !e.DrainTime.IsZero() && now.Sub(e.DrainTime) >= drainTimeout {
					decision.Action = Fence
				}
			}
		case Slow:
			switch isDemoted := e.Server.IsDemoted(); {
			case !cluster.canReplace(time.Time{}) || isDemoted && e.RegionCount == 0:
			case isDemoted || cluster.admitDemotion(e):
				decision.Action, decision.Cause = Evict, cmp.Or(e.Server.DemotionCause, e.HighLatency.Cause)
			default:
				if displaced := findDisplacedServer(slowestFirst, e.Latency); displaced != nil {
					decision = Decision{displaced, Readmit, e.Server.Name + " is slower, because " + e.HighLatency.Cause}
				}
			}
		}
		if decision.Action != 0 {
			decisions = append(decisions, decision)
		}
	}
	return decisions
}

// findDisplacedServer returns the fastest demoted server if one with latency may displace it, and otherwise nil.
func findDisplacedServer(slowestFirst []*Evidence, latency time.Duration) *pb.Server {
	for _, e := range slices.Backward(slowestFirst) {
		if e.Server.Live && e.Server.IsDemoted() && e.Latency > 0 && latency >= max(SevereLatency, displacementFactor*e.Latency) {
			return e.Server
		}
	}
	return nil
}

// census divides the machines that are not absent into healthy and failing ones.
type census struct {
	// reportTimes holds the latest report of each machine with a healthy server.
	reportTimes map[string]time.Time
	// failingRacks has the key "" for the servers without a rack.
	failingMachines, failingRacks map[string]bool
	// excludedMachines are the failing ones, except those that are slow and not yet demoted.
	excludedMachines map[string]bool
	// demotedMachines are those of them with a demoted server.
	demotedMachines map[string]bool
}

// newCensus counts a server in acceptedState as healthy too.
func newCensus(servers []*Evidence, acceptedState State, now time.Time) census {
	c := census{map[string]time.Time{}, map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string]bool{}}
	for _, e := range servers {
		switch machine, state := e.Server.MachineId, e.GetState(now); state {
		case Absent:
		case Healthy, acceptedState:
			if latest, isKnown := c.reportTimes[machine]; !isKnown || e.ReportTime.After(latest) {
				c.reportTimes[machine] = e.ReportTime
			}
		default:
			c.failingMachines[machine], c.failingRacks[e.Server.Rack] = true, true
			if state != Slow || e.Server.IsDemoted() {
				c.excludedMachines[machine] = true
			}
			if e.Server.IsDemoted() {
				c.demotedMachines[machine] = true
			}
		}
	}
	for machine := range c.reportTimes {
		delete(c.failingMachines, machine)
	}
	return c
}

// countHealthy counts the machines that were healthy at since or later.
func (c census) countHealthy(since time.Time) (machineCount int) {
	for _, reportTime := range c.reportTimes {
		if !reportTime.Before(since) {
			machineCount++
		}
	}
	return machineCount
}

// isFailureLocal is the limit: healthyCount machines are the majority, or all the others are
// failing in one rack.
func (c census) isFailureLocal(healthyCount int) bool {
	isOneRack := len(c.failingRacks) == 1 && !c.failingRacks[""] && healthyCount == len(c.reportTimes) && healthyCount > 0
	return isOneRack || 2*healthyCount > len(c.reportTimes)+len(c.failingMachines)
}

// canReplace reports whether other servers can do better than one that has failed since then.
func (c census) canReplace(since time.Time) bool {
	healthyCount := c.countHealthy(since)
	return healthyCount >= placement.ReplicaCount && c.isFailureLocal(healthyCount)
}

// admitDemotion counts the machine of e as demoted, if the limit allows that.
func (c census) admitDemotion(e *Evidence) bool {
	limit := max(minSlowLimit, (len(c.reportTimes)+len(c.failingMachines))/slowLimitDivisor)
	machine, countedMachines := e.Server.MachineId, c.excludedMachines
	if e.Latency >= SevereLatency {
		countedMachines = c.demotedMachines
	}
	if len(countedMachines) >= limit && !countedMachines[machine] {
		return false
	}
	c.excludedMachines[machine], c.demotedMachines[machine] = true, true
	return true
}
