package overlay

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

const (
	tickInterval = 250 * time.Millisecond
	// A link is stalled when a write has had no answer for this many ticks.
	stalledTickCount = 4
	// The interval between the checks of a failed link doubles from
	// minCheckInterval to maxCheckInterval, or to checkSpacing times the number
	// of servers, because all of them may be searching for one dead coordinator.
	minCheckInterval = 500 * time.Millisecond
	maxCheckInterval = 4 * time.Second
	checkSpacing     = 20 * time.Millisecond
	// Checks cost handshakes, and overload stalls many links at once, so they could sustain it. A link therefore
	// needs a further tick of silence for each serversPerStalledTick servers. See journal/bug-H2901-searches-sustain-overload.md.
	serversPerStalledTick = 125
)

// State says how a node reaches a peer.
type State uint32

// The states of a link.
const (
	// StateDirect: no failure is known.
	StateDirect State = iota
	// StateRelayed: the direct link has failed, and other nodes relay the connections.
	StateRelayed
	// StateUnreachable: no path was found, and the peer is silent.
	StateUnreachable
	// StateRefused: no path was found, and the peer's machine refuses connections.
	StateRefused
)

// route is one period in which a link uses the same relays.
type route struct {
	relays []string
	// ctx ends when another route replaces this one.
	ctx    context.Context
	cancel context.CancelFunc
}

func newRoute(relays []string) *route {
	ctx, cancel := context.WithCancel(context.Background())
	return &route{relays, ctx, cancel}
}

// link is what all connections to one address share.
type link struct {
	address string
	route   atomic.Pointer[route]
	state   atomic.Uint32
	// silence is zero if bytes have arrived since the last write, and otherwise
	// one more than the ticks since the first unanswered write.
	silence atomic.Int32
	// hasAnswered is set if a stall has ended since the start of the last check.
	hasAnswered atomic.Bool

	// The fields below belong to the check in progress while isChecking is set,
	// and otherwise to monitorLinks.
	isChecking    atomic.Bool
	checkBackoff  clock.Backoff
	nextCheckTime time.Time
	// isRelayTried holds the addresses of the current pass over the servers.
	isRelayTried map[string]bool
	// hasReachedRelay describes the last search, and hasProbedEveryServer the current failure.
	hasReachedRelay, hasProbedEveryServer bool
}

func newLink(address string) *link {
	l := &link{address: address, checkBackoff: clock.Backoff{Min: minCheckInterval}, isRelayTried: map[string]bool{}}
	l.route.Store(newRoute(nil))
	return l
}

func (l *link) getState() State { return State(l.state.Load()) }

func (l *link) recordWrite() { l.silence.CompareAndSwap(0, 1) }

func (l *link) recordAnswer() {
	if previous := l.silence.Swap(0); previous > stalledTickCount {
		l.hasAnswered.Store(true)
	}
}

func (l *link) isStalled() bool { return l.silence.Load() > stalledTickCount }

// addTick reports whether the link is stalled. A paused node misses ticks, so its
// own pause stalls no link.
func (l *link) addTick(minTickCount int32) bool {
	silence := l.silence.Load()
	return silence > 0 && l.silence.CompareAndSwap(silence, silence+1) && silence >= minTickCount
}

// isCheckDue reports whether a working route has stalled, or a failed direct link
// has waited for its interval.
func (l *link) isCheckDue(isStalled bool) bool {
	state := l.getState()
	return (isStalled && state <= StateRelayed) || (state != StateDirect && time.Now().After(l.nextCheckTime))
}

// monitorLinks starts the checks that are due, until ctx ends.
func (n *Network) monitorLinks(ctx context.Context) {
	var nextSweepTime time.Time
	for clock.WaitForTick(ctx, tickInterval) {
		links, minTickCount := n.listLinks(), int32(stalledTickCount+len(n.config.ListServers())/serversPerStalledTick)
		// Links fail together. While one is relayed, the idle ones are checked before their next use.
		isSweeping := time.Now().After(nextSweepTime) && slices.ContainsFunc(links, func(l *link) bool { return l.getState() == StateRelayed })
		if isSweeping {
			nextSweepTime = time.Now().Add(n.getMaxCheckInterval())
		}
		for _, link := range links {
			if isSweeping {
				link.recordWrite()
			}
			isIdle := !link.isChecking.Load()
			if isIdle {
				link.hasAnswered.Store(false)
			}
			isStalled := link.addTick(minTickCount)
			if isIdle && link.isCheckDue(isStalled) && !n.isOverloaded() {
				link.isChecking.Store(true)
				n.goroutines.Go(func() { n.checkLink(ctx, link, isStalled) })
			}
		}
	}
}

func (n *Network) getMaxCheckInterval() time.Duration {
	return max(maxCheckInterval, time.Duration(len(n.config.ListServers()))*checkSpacing)
}

// checkLink updates the route and the state of link, and schedules its next check.
func (n *Network) checkLink(ctx context.Context, link *link, isStalled bool) {
	defer link.isChecking.Store(false)
	previous, maxInterval := link.route.Load(), n.getMaxCheckInterval()
	relays, state := n.selectRoute(ctx, link, previous.relays, isStalled)
	if ctx.Err() != nil {
		return
	}
	if !slices.Equal(relays, previous.relays) {
		n.config.Logger.Warn("the route to a peer changed", "peer", link.address, "relays", relays)
		link.route.Store(newRoute(relays))
		previous.cancel()
	}
	link.checkBackoff.Max = maxInterval
	if link.getState() != state {
		link.checkBackoff.Reset()
	}
	link.state.Store(uint32(state))
	link.hasProbedEveryServer = link.hasProbedEveryServer && state > StateRelayed && !n.config.isFenced(link.address)
	link.nextCheckTime = time.Now().Add(min(link.checkBackoff.TakeDelay(), maxInterval))
	// After several failed searches, only a new write or dial starts another. That for a fenced server is still due.
	if isStalled && (state <= StateRelayed || link.checkBackoff.HasReachedMax() && !n.config.isFenced(link.address)) {
		link.recordAnswer()
	}
}

// selectRoute returns the relays through which the peer is to be dialed, given the
// current ones. It searches only if link stays stalled while its route fails a probe.
func (n *Network) selectRoute(ctx context.Context, link *link, current []string, isStalled bool) (relays []string, state State) {
	address := link.address
	if !n.config.isMember(address) {
		return nil, StateDirect
	}
	if isStalled {
		// An overloaded peer answers late, and the handshakes of a search would add to its load.
		if _, err := n.probePath(ctx, current, address); err != nil && !link.hasAnswered.Load() {
			return n.replaceRoute(ctx, address, current, err)
		}
		if len(current) == 0 {
			return nil, StateDirect
		}
	}
	_, err := n.probePath(ctx, nil, address)
	if err != nil && len(current) > 0 {
		return current, StateRelayed
	}
	return nil, classifyProbe(nil, err)
}

// replaceRoute is selectRoute after a probe through current has failed with probeErr.
func (n *Network) replaceRoute(ctx context.Context, address string, current []string, probeErr error) (relays []string, state State) {
	link := n.getLink(address)
	// A peer whose machine accepts connections is usually overloaded or paused. Only behind a proxy can its link have failed.
	isPeerLate := len(current) == 0 && errors.Is(probeErr, errLateAnswer) && n.getTurnInterval() > 0
	if isPeerLate && !n.takeTurn(&n.nextLatePeerSearchTime) {
		return nil, link.getState()
	}
	relays, isFound, isStalled := n.searchInTurn(ctx, link)
	if !isStalled {
		return current, classifyProbe(current, nil)
	}
	// A dead server is normally fenced before the second search.
	if !isFound && link.getState() > StateRelayed && !isPeerLate {
		relays, isFound = n.probeEveryServer(ctx, link)
	}
	if !isFound {
		return nil, classifyProbe(current, probeErr)
	}
	// The peer may have resumed or restarted between the probe and the search.
	if _, err := n.probePath(ctx, current, address); err == nil {
		relays = current
	}
	return relays, classifyProbe(relays, nil)
}

// classifyProbe returns the state that a probe through relays has shown.
func classifyProbe(relays []string, err error) State {
	switch isDirect := len(relays) == 0; {
	case err == nil && isDirect:
		return StateDirect
	case err == nil:
		return StateRelayed
	case isDirect && (errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF)):
		return StateRefused
	default:
		return StateUnreachable
	}
}
