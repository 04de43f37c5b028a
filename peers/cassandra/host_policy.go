package main

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"time"

	gocql "github.com/apache/cassandra-gocql-driver/v2"
)

const (
	// silenceThreshold is the duration without any response after which a coordinator is avoided.
	silenceThreshold = 3 * time.Millisecond
	// avoidanceDuration is the interval at which requests probe a silent coordinator.
	avoidanceDuration = 250 * time.Millisecond
)

// silenceTracker is a gocql.QueryObserver. It gives gocql the slow replica avoidance of Cassandra's
// Java driver, without which a silent node delays a sixth of all requests until gossip convicts it.
type silenceTracker struct {
	mutex  sync.Mutex
	states map[netip.Addr]hostState
}

type hostState struct{ lastResponseTime, avoidedUntil time.Time }

func getAddress(host *gocql.HostInfo) netip.Addr {
	address, _ := netip.AddrFromSlice(host.ConnectAddress().To4())
	return address
}

// ObserveQuery sees context.Canceled for an execution that a speculative one has overtaken.
func (t *silenceTracker) ObserveQuery(_ context.Context, query gocql.ObservedQuery) {
	address := getAddress(query.Host)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.states[address]
	if query.Err == nil {
		state.lastResponseTime = query.End
	} else if errors.Is(query.Err, context.Canceled) && query.End.Sub(query.Start) >= silenceThreshold && state.lastResponseTime.Before(query.End.Add(-silenceThreshold)) {
		state.avoidedUntil = query.End.Add(avoidanceDuration)
	}
	t.states[address] = state
}

func (t *silenceTracker) isAvoided(host *gocql.HostInfo) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Now().Before(t.states[getAddress(host)].avoidedUntil)
}

// avoidingPolicy skips at most one host of a query plan that tracker avoids.
type avoidingPolicy struct {
	gocql.HostSelectionPolicy
	tracker *silenceTracker
}

func (p avoidingPolicy) Pick(statement gocql.ExecutableStatement) gocql.NextHost {
	getNextHost, hasSkipped := p.HostSelectionPolicy.Pick(statement), false
	return func() gocql.SelectedHost {
		host := getNextHost()
		if host != nil && !hasSkipped && p.tracker.isAvoided(host.Info()) {
			host, hasSkipped = getNextHost(), true
		}
		return host
	}
}
