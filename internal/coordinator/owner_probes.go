package coordinator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/lease"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// ownerReplyTimeout is how long a planned owner may be silent before the plan replaces it, and
	// how long its reply counts.
	ownerReplyTimeout = time.Second
	// ownerReplyDelay is how long the owners that have replied wait for the others.
	ownerReplyDelay = 20 * time.Millisecond
)

// ownerProbes checks that the planned owners of one reassignment are reachable. A route to a server
// that is cut off adds its log to the manifest, whose recovery may wait for the whole cut.
type ownerProbes struct {
	tasks   *taskGroup
	caller  *serverCaller
	replied syncutil.Broadcast

	mutex sync.Mutex
	// probes is keyed by incarnation.
	probes map[uint64]*ownerProbe
}

type ownerProbe struct {
	isCalling bool
	// waitStart is the time of the first call since replyTime, or zero.
	waitStart, replyTime time.Time
}

func newOwnerProbes(tasks *taskGroup, caller *serverCaller) *ownerProbes {
	return &ownerProbes{tasks: tasks, caller: caller, probes: map[uint64]*ownerProbe{}}
}

// startProbes calls the owners without a recent reply, and the earlier ones that have not replied.
func (p *ownerProbes) startProbes(owners map[uint64]bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for incarnation := range owners {
		if p.probes[incarnation] == nil {
			p.probes[incarnation] = &ownerProbe{}
		}
		if probe := p.probes[incarnation]; probe.waitStart.IsZero() && time.Since(probe.replyTime) >= ownerReplyTimeout/2 {
			probe.waitStart = time.Now()
		}
	}
	for _, incarnation := range slices.Sorted(maps.Keys(p.probes)) {
		if probe := p.probes[incarnation]; !probe.waitStart.IsZero() && !probe.isCalling {
			probe.isCalling = true
			p.tasks.goroutines.Go(func() { p.callOwner(incarnation, probe) })
		}
	}
}

func (p *ownerProbes) callOwner(incarnation uint64, probe *ownerProbe) {
	ctx, cancel := context.WithTimeout(p.tasks.ctx, unreachableTimeout)
	defer cancel()
	identity, err := callServer(ctx, p.caller, incarnation, lease.ProbeProcess.Call, &pb.Empty{})
	owner, _ := p.caller.tracker.getLiveServer(incarnation)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if probe.isCalling = false; err == nil && identity.ProcessId == owner.GetProcessId() {
		probe.waitStart, probe.replyTime = time.Time{}, time.Now()
		p.replied.NotifyAll()
	}
}

func (p *ownerProbes) hasReplied(incarnation uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.probes[incarnation].replyTime) < ownerReplyTimeout
}

// waitForReplies returns when every owner of planned has a recent reply or is fenced, or after timeout.
func (p *ownerProbes) waitForReplies(ctx context.Context, planned []metastore.Region, timeout time.Duration) {
	owners := collectOwners(planned)
	p.startProbes(owners)
	ctx, cancel := context.WithTimeout(ctx, min(timeout, ownerReplyTimeout/2)) // The other replies must still count.
	defer cancel()
	for _, owner := range slices.Sorted(maps.Keys(owners)) {
		if server, unfenced := p.caller.tracker.getLiveServer(owner); server != nil {
			waitContext, cancelWait := syncutil.LinkContexts(ctx, unfenced)
			_ = p.replied.WaitUntil(waitContext, func() bool { return p.hasReplied(owner) }) // The others are assigned by a later attempt.
			cancelWait()
		}
	}
}

// collectOwners returns the incarnations that the routes of regions name.
func collectOwners(regions []metastore.Region) map[uint64]bool {
	owners := map[uint64]bool{}
	for _, region := range regions {
		owners[region.Route.Incarnation] = true
	}
	return owners
}

// listSilentOwners returns the incarnations that have not replied within ownerReplyTimeout.
func (p *ownerProbes) listSilentOwners() (incarnations []uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for incarnation, probe := range p.probes {
		if !probe.waitStart.IsZero() && time.Since(probe.waitStart) >= ownerReplyTimeout {
			incarnations = append(incarnations, incarnation)
		}
	}
	return incarnations
}
