package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/suspects"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// router owns the connections and keeps the location cache current. It learns
// from three sources: loads of uncached ranges, redirects, and the poll.
type router struct {
	network *clusterNetwork
	pool    *rpc.Pool
	seeds   []string
	ctx     context.Context // ends when the client closes
	cancel  context.CancelFunc
	cache   atomic.Pointer[locationCache]
	// loads maps the name of each table that is being loaded to a channel that is closed afterwards.
	loads        sync.Map
	watchdog     watchdog
	poller       poller
	requestCount atomic.Uint64
	// hasReachedCluster is set by the first call that a server completes or refuses permanently.
	hasReachedCluster atomic.Bool
	// prefersSeeds is set from the failure of a cached address until that of a seed, or the next list of servers.
	prefersSeeds atomic.Bool

	// failedServers have failed or stalled a request, and slowServers have had a late or missing reply.
	failedServers, slowServers *suspects.Table[*rpc.Client]

	mutex sync.Mutex // serializes cache updates
}

func (r *router) initialize(network *clusterNetwork, seeds []string, timeout time.Duration) {
	r.network, r.pool, r.seeds = network, rpc.NewPool(network), slices.Clone(seeds)
	r.failedServers, r.slowServers = suspects.NewTable[*rpc.Client](suspicionDuration), suspects.NewTable[*rpc.Client](slowServerDuration)
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.cache.Store(&locationCache{
		tables: map[string]cachedTable{}, servers: map[uint64]cachedServer{}, replaced: make(chan struct{}),
	})
	r.watchdog.router, r.watchdog.timeout, r.watchdog.silences = r, timeout, map[*rpc.Client]silence{}
	r.watchdog.timer = time.AfterFunc(time.Hour, r.watchdog.checkCalls)
	r.watchdog.timer.Stop()
	r.poller.initialize(r)
}

func (r *router) closeConnections() {
	r.cancel()
	r.pool.Close()
	r.poller.waitUntilStopped()
}

// updateCache publishes the result of update and wakes the waiting requests.
// An update that fails keeps the changes that it has made.
func (r *router) updateCache(update func(next *locationCache) error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.cache.Load()
	next := *previous
	next.replaced, next.sharesTables = make(chan struct{}), true
	err := update(&next)
	r.cache.Store(&next)
	if len(next.servers) > 0 {
		r.network.lastCache.Store(&next)
	}
	close(previous.replaced)
	r.watchdog.recordNewCache()
	return err
}

// loadRoute returns the route of target after loading the batch around it,
// unless a concurrent load has done so.
func (r *router) loadRoute(ctx context.Context, tableName string, target clientrpc.Target) (route, error) {
	endLoad, err := r.beginLoad(ctx, tableName)
	if err != nil {
		return route{}, err
	}
	defer endLoad()
	for {
		if result, found := r.cache.Load().findRoute(tableName, target); found {
			return result, nil
		}
		if err := r.loadRoutesAround(ctx, tableName, target); err != nil {
			return route{}, err
		}
	}
}

// refreshRoutes makes one attempt to load the batch around key again. After a failure, the cache stays as it is.
func (r *router) refreshRoutes(ctx context.Context, tableName string, key []byte) {
	ctx, cancel := context.WithTimeout(ctx, lookupAttemptTimeout)
	defer cancel()
	if endLoad, err := r.beginLoad(ctx, tableName); err == nil {
		defer endLoad()
		_ = r.loadRoutesAround(ctx, tableName, clientrpc.Target{Key: key})
	}
}

// loadRoutesAround follows beginLoad.
func (r *router) loadRoutesAround(ctx context.Context, tableName string, target clientrpc.Target) error {
	cached := r.cache.Load().tables[tableName]
	err := r.loadBatch(ctx, &pb.LoadRoutesRequest{
		Table: tableName, Key: bytes.Clone(target.Key), Before: target.Before, MinVersion: cached.version, ClusterId: r.network.GetClusterID(),
	})
	if err == nil && r.cache.Load().tables[tableName].id != cached.id {
		r.poller.endPoll() // It lacks the new table.
	}
	return err
}

// beginLoad admits one load per table at a time. That of a missing table waits for the coordinators.
func (r *router) beginLoad(ctx context.Context, tableName string) (endLoad func(), _ error) {
	for ended := make(chan struct{}); ; {
		other, isLoading := r.loads.LoadOrStore(tableName, ended)
		if !isLoading {
			return func() {
				r.loads.Delete(tableName)
				close(ended)
			}, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, newContextError(ctx, nil)
		}
	}
}

// loadBatch lets an attempt continue after its timeout, beside the next one. In a
// cold start every new connection is slow, and the oldest attempt is the nearest to its end.
func (r *router) loadBatch(ctx context.Context, request *pb.LoadRoutesRequest) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	updates := make(chan *pb.RouteUpdate)
	return r.callAnyServer(ctx, lookupAttemptTimeout, func(attemptContext context.Context, connection *rpc.Client) error {
		failure := make(chan error, 1)
		r.requestCount.Add(1)
		go func() {
			start := time.Now()
			update, err := clientrpc.LoadRoutes.Call(ctx, connection, request)
			if err != nil {
				failure <- err
				return
			}
			r.poller.recordRoundTrip(time.Since(start))
			select {
			case updates <- update:
			case <-ctx.Done():
			}
		}()
		select {
		case update := <-updates:
			return r.applyBatch(request, update)
		case err := <-failure:
			return err
		case <-attemptContext.Done():
			return &rpc.TransportError{Address: connection.GetAddress(), Failure: rpc.FailureTimeout, Err: attemptContext.Err()}
		}
	})
}

func (r *router) applyBatch(request *pb.LoadRoutesRequest, update *pb.RouteUpdate) error {
	if err := r.network.adoptCluster(update.ClusterId); err != nil {
		return err
	}
	if clusterversion.Version(update.ClusterVersion) < clusterversion.Oldest {
		return rpc.Errorf(rpc.CodeInvalid, "the cluster runs below cluster version 3; %s", clusterversion.UpgradeStep)
	}
	r.prefersSeeds.Store(false)
	return r.updateCache(func(next *locationCache) error {
		next.clusterID = update.ClusterId
		next.updateServers(update, true, r.pool)
		next.addTable(request.Table, update)
		if err := next.updateTable(request.Table, update, false); err != nil {
			return err
		}
		switch _, found := next.findRoute(request.Table, clientrpc.Target{Key: request.Key, Before: request.Before}); {
		case found:
			return nil
		case len(update.Routes) == 0:
			return ErrTableNotFound
		default:
			return fmt.Errorf("catalog version %d has no route for the key", update.Version)
		}
	})
}

// applyRedirect learns from the answer to a request for target.
func (r *router) applyRedirect(tableName string, target *clientrpc.Target, update *pb.RouteUpdate) error {
	return r.updateCache(func(next *locationCache) error {
		if next.tables[tableName].id != target.TableID {
			return nil
		}
		next.updateServers(update, false, r.pool)
		return next.updateTable(tableName, update, update.HasAllChanges && target.RouteVersion <= next.tables[tableName].version)
	})
}
