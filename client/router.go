package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/catalog"
	"github.com/kobalt-grid/regiondb/internal/pb"
	"github.com/kobalt-grid/regiondb/internal/rpc"
	"github.com/kobalt-grid/regiondb/internal/wire"
)

const (
	// pollAttemptTimeout detects a silent server behind a poll.
	pollAttemptTimeout = catalog.PollDuration + time.Second
	// pollTimeout ends a poll that no server answers. Requests that still wait
	// start another one.
	pollTimeout = 2 * pollAttemptTimeout
)

// router owns the connections and keeps the location cache current. It learns
// from three sources: loads of uncached ranges, redirects, and the poll.
type router struct {
	pool         *rpc.Pool
	seeds        []string
	ctx          context.Context // ends when the client closes
	cancel       context.CancelFunc
	cache        atomic.Pointer[locationCache]
	loadSlot     chan struct{} // admits one load at a time
	pollGroup    sync.WaitGroup
	requestCount atomic.Uint64
	// hasReachedCluster is set by the first successful call.
	hasReachedCluster atomic.Bool

	mutex sync.Mutex // serializes cache updates and guards the fields below
	// failureTimes holds the last failure or silence of each connection.
	failureTimes map[*rpc.Client]time.Time
	isPolling    bool
	// pollConnection carries the poll's current attempt, which cancelPoll ends.
	pollConnection *rpc.Client
	cancelPoll     context.CancelFunc
}

func newRouter(network Network, seeds []string) *router {
	r := &router{
		pool: rpc.NewPool(network), seeds: append([]string(nil), seeds...),
		loadSlot: make(chan struct{}, 1), failureTimes: map[*rpc.Client]time.Time{},
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.cache.Store(&locationCache{
		tables: map[string]cachedTable{}, servers: map[uint64]cachedServer{}, replaced: make(chan struct{}),
	})
	return r
}

func (r *router) closeConnections() {
	r.mutex.Lock()
	r.cancel()
	r.mutex.Unlock()
	r.pool.Close()
	r.pollGroup.Wait()
}

// updateCache publishes the result of update and wakes the waiting requests.
// An update that fails keeps the changes that it has made.
func (r *router) updateCache(update func(next *locationCache) error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.cache.Load()
	next := &locationCache{previous.tables, previous.servers, make(chan struct{})}
	err := update(next)
	r.cache.Store(next)
	close(previous.replaced)
	return err
}

// loadRoute returns the route of target after loading the batch around it,
// unless a concurrent load has done so.
func (r *router) loadRoute(ctx context.Context, tableName string, target wire.Target) (route, error) {
	select {
	case r.loadSlot <- struct{}{}:
		defer func() { <-r.loadSlot }()
	case <-ctx.Done():
		return route{}, newContextError(ctx, nil)
	}
	result, found := r.cache.Load().findRoute(tableName, target)
	if found {
		return result, nil
	}
	request := &pb.LoadRoutesRequest{
		Table: tableName, Key: append([]byte(nil), target.Key...), Before: target.Before,
		MinVersion: r.cache.Load().tables[tableName].version,
	}
	err := r.callAnyServer(ctx, lookupAttemptTimeout, func(ctx context.Context, connection *rpc.Client) error {
		r.requestCount.Add(1)
		update, err := wire.LoadRoutes.Call(ctx, connection, request)
		if err != nil {
			return err
		}
		return r.updateCache(func(next *locationCache) error {
			next.updateServers(update, true, r.pool)
			next.addTable(tableName, update)
			if err := next.updateTable(tableName, update, false); err != nil {
				return err
			}
			if result, found = next.findRoute(tableName, target); !found && len(update.Routes) > 0 {
				return fmt.Errorf("catalog version %d has no route for the key", update.Version)
			}
			return nil
		})
	})
	if err == nil && !found {
		err = ErrTableNotFound
	}
	return result, err
}

// applyRedirect learns from the answer to a request for tableID.
func (r *router) applyRedirect(tableName string, tableID uint64, update *pb.RouteUpdate) error {
	return r.updateCache(func(next *locationCache) error {
		if next.tables[tableName].id != tableID {
			return nil
		}
		next.updateServers(update, false, r.pool)
		return next.updateTable(tableName, update, false)
	})
}

// startPoll records that suspect, which may be nil, is failing or silent, and
// makes sure that a poll is in progress on another server. The end of a poll
// always replaces the cache.
func (r *router) startPoll(suspect *rpc.Client) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previousFailure := r.failureTimes[suspect]
	r.failureTimes[suspect] = time.Now()
	if r.isPolling {
		// A poll that chose a known suspect had no alternative, and stays.
		if r.cancelPoll != nil && r.pollConnection == suspect && time.Since(previousFailure) > suspicionDuration {
			r.cancelPoll()
		}
		return
	}
	sinceVersions := map[uint64]int64{}
	for _, table := range r.cache.Load().tables {
		if table.id != wire.SystemTableID {
			sinceVersions[table.id] = table.version
		}
	}
	if r.isPolling = len(sinceVersions) > 0 && r.ctx.Err() == nil; r.isPolling {
		r.pollGroup.Go(func() { r.runPoll(&pb.PollRoutesRequest{SinceVersions: sinceVersions}) })
	}
}

func (r *router) runPoll(request *pb.PollRoutesRequest) {
	ctx, cancel := context.WithTimeout(r.ctx, pollTimeout)
	defer cancel()
	err := r.callAnyServer(ctx, pollAttemptTimeout, func(ctx context.Context, connection *rpc.Client) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		r.mutex.Lock()
		r.pollConnection, r.cancelPoll = connection, cancel
		r.mutex.Unlock()
		r.requestCount.Add(1)
		update, err := wire.PollRoutes.Call(ctx, connection, request)
		if err != nil {
			return err
		}
		return r.updateCache(func(next *locationCache) error {
			next.updateServers(update, true, r.pool)
			for name, table := range next.tables {
				if since, found := request.SinceVersions[table.id]; found {
					if err := next.updateTable(name, update, since <= table.version); err != nil {
						return err
					}
				}
			}
			r.isPolling = false
			return nil
		})
	})
	if err != nil {
		<-ctx.Done() // A permanent refusal must not make the waiters poll in a loop.
		_ = r.updateCache(func(*locationCache) error {
			r.isPolling = false
			return nil
		})
	}
}
