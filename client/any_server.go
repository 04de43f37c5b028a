package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

const (
	// lookupAttemptTimeout is the first timeout of a request that a healthy
	// server answers at once.
	lookupAttemptTimeout = time.Second
	// probeInterval paces the probes that tell a long request from a silent server.
	probeInterval = 400 * time.Millisecond
	// suspicionDuration is how long after a failure a server is chosen last.
	suspicionDuration = 10 * time.Second
	// maxLookupBackoff and maxRefusalBackoff bound the delays between attempts. The
	// second is long, because a refusal costs a busy server as much as a get.
	maxLookupBackoff  = 250 * time.Millisecond
	maxRefusalBackoff = 2 * time.Second
)

// listCandidates returns the connections for a request that any server can
// answer: live servers in random order, then seeds, then recent failures.
func (r *router) listCandidates() []*rpc.Client {
	ranks := map[*rpc.Client]int{}
	for _, seed := range r.seeds {
		ranks[r.pool.GetClient(seed)] = 1
	}
	servers := r.cache.Load().servers
	if siblingCache := r.network.lastCache.Load(); len(servers) == 0 && siblingCache != nil {
		for _, server := range siblingCache.servers {
			ranks[r.pool.GetClient(server.connection.GetAddress())] = 1
		}
	}
	for _, server := range servers {
		if server.isLive {
			ranks[server.connection] = 0
		} else {
			ranks[server.connection] = 2
		}
	}
	candidates := slices.Collect(maps.Keys(ranks))
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	slices.SortStableFunc(candidates, func(a, b *rpc.Client) int { return cmp.Compare(ranks[a], ranks[b]) })
	r.failedServers.SortPeers(candidates)
	return candidates
}

func (r *router) isSeed(connection *rpc.Client) bool {
	return slices.Contains(r.seeds, connection.GetAddress())
}

// moveSeedToFront moves the first seed of candidates, if there is one.
func (r *router) moveSeedToFront(candidates []*rpc.Client) {
	if index := slices.IndexFunc(candidates, r.isSeed); index > 0 {
		seed := candidates[index]
		copy(candidates[1:], candidates[:index])
		candidates[0] = seed
	}
}

// recordLookupFailure follows an attempt of callAnyServer, even the last one of its caller.
func (r *router) recordLookupFailure(connection *rpc.Client, err error) {
	r.failedServers.RecordFailure(connection)
	failure := rpc.GetFailure(err)
	if failure != rpc.FailureNone {
		r.prefersSeeds.Store(!r.isSeed(connection))
	}
	if failure == rpc.FailureTimeout || failure == rpc.FailureCanceled {
		r.watchdog.recordUnansweredLookup(connection, silence{})
	}
}

// callAnyServer runs attempt on one server after another until it succeeds or
// fails permanently. Each pass over the servers doubles attemptTimeout, and 0
// disables it. A client that has never reached the cluster gives up when every
// seed rejects the connection, because the cause is most likely its Config.
func (r *router) callAnyServer(ctx context.Context, attemptTimeout time.Duration, attempt func(context.Context, *rpc.Client) error) error {
	start := time.Now()
	for cause := error(nil); ; {
		var lastErr error
		isMisconfigured := !r.hasReachedCluster.Load() && r.network.lastCache.Load() == nil
		for candidates := r.listCandidates(); len(candidates) > 0; candidates = candidates[1:] {
			if r.prefersSeeds.Load() {
				r.moveSeedToFront(candidates)
			}
			connection, wasCanceled := candidates[0], ctx.Err() != nil
			lastErr = runAttempt(ctx, attemptTimeout, connection, attempt)
			if lastErr == nil || errors.Is(lastErr, ErrTableNotFound) || convertPermanentError(lastErr) != nil {
				r.hasReachedCluster.Store(true)
			} else if !wasCanceled {
				r.recordLookupFailure(connection, lastErr)
			}
			if lastErr == nil {
				return nil
			}
			cause = selectCause(cause, lastErr)
			if err := r.checkRetryable(ctx, cause); err != nil {
				return err
			}
			failure := rpc.GetFailure(lastErr)
			isMisconfigured = isMisconfigured &&
				(failure == rpc.FailureRefused || failure == rpc.FailureHandshake || failure == rpc.FailureUnreachable)
		}
		if isMisconfigured {
			return kindError{fmt.Errorf("no seed accepted a connection: %w", lastErr), ErrUnavailable}
		}
		if time.Since(start) >= attemptTimeout {
			attemptTimeout *= 2
		}
		select {
		case <-time.After(clock.ComputeBackoff(time.Since(start), maxLookupBackoff)):
		case <-ctx.Done():
			return newContextError(ctx, cause)
		}
	}
}

func runAttempt(ctx context.Context, timeout time.Duration, connection *rpc.Client, attempt func(context.Context, *rpc.Client) error) error {
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	return attempt(ctx, connection)
}

// probeServer returns nil if the server answers within timeout and follows the
// catalog.
func probeServer(ctx context.Context, connection *rpc.Client, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := connection.Call(ctx, rpc.MethodProbe, nil)
	return err
}

// callWhileResponsive runs call, and cancels it once the periodic isResponsive fails.
func callWhileResponsive(ctx context.Context, call func(context.Context) error, isResponsive func(context.Context) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	var probes sync.WaitGroup
	defer probes.Wait()
	defer cancel()
	probes.Go(func() {
		defer cancel()
		for isUsable := true; isUsable; {
			isUsable = clock.Sleep(ctx, probeInterval) && isResponsive(ctx)
		}
	})
	return call(ctx)
}

// checkRetryable returns the error that ends an operation after an attempt
// failed with attemptErr, or nil if it may try again.
func (r *router) checkRetryable(ctx context.Context, attemptErr error) error {
	if errors.Is(attemptErr, ErrTableNotFound) {
		return attemptErr
	}
	if err := convertPermanentError(attemptErr); err != nil {
		return err
	}
	if r.ctx.Err() != nil {
		return ErrClosed
	}
	if ctx.Err() != nil {
		return newContextError(ctx, attemptErr)
	}
	return nil
}
