package client

import (
	"maps"

	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// locationCache is one immutable state of what a client knows of the catalog.
// Its update methods run on an unpublished copy, and replace the maps that they
// change.
type locationCache struct {
	// clusterID is 0 until the first load.
	clusterID uint64
	tables    map[string]cachedTable
	// sharesTables is set while tables is the map of the previous state.
	sharesTables bool
	servers      map[uint64]cachedServer
	// serversVersion is a catalog version all of whose changes are in servers.
	serversVersion int64
	// clusterVersion is the highest of any update.
	clusterVersion clusterversion.Version
	// replaced is closed when the client has a newer state.
	replaced chan struct{}
}

type cachedTable struct {
	id uint64
	// version is a catalog version all of whose changes are in the loaded ranges.
	// A redirect that lacks some changes adds newer routes without advancing it.
	version   int64
	locations catalog.Locations
}

type cachedServer struct {
	name       string
	connection *rpc.Client
	isLive     bool
	version    int64 // of the catalog that reported the fields above
}

// route is the destination of one attempt.
type route struct {
	target   clientrpc.Target
	location catalog.Location
	// server has no connection if the owner has left the cluster.
	server cachedServer
}

// findRoute returns the cached route for the Key and Before of target.
func (c *locationCache) findRoute(tableName string, target clientrpc.Target) (result route, found bool) {
	table, found := c.tables[tableName]
	if !found {
		return result, false
	}
	location, found := table.locations.FindLocation(target.Key, target.Before)
	target.ClusterID, target.TableID, target.RouteVersion = c.clusterID, table.id, max(location.GetVersion(), table.version)
	return route{target, location, c.servers[location.ServerID]}, found
}

// isRerouted reports whether the cache no longer has the route.
func (c *locationCache) isRerouted(tableName string, previous *route) bool {
	current, _ := c.findRoute(tableName, previous.target)
	return current.location != previous.location
}

// isLive reports whether connection is that of a live server.
func (c *locationCache) isLive(connection *rpc.Client) bool {
	for _, server := range c.servers {
		if server.connection == connection && server.isLive {
			return true
		}
	}
	return false
}

// isFailed reports whether connection is that of a server that is not live, and of no live one.
func (c *locationCache) isFailed(connection *rpc.Client) bool {
	for _, server := range c.servers {
		if server.connection == connection {
			return !c.isLive(connection)
		}
	}
	return false
}

// unshareTables returns tables for a change. It copies the map once for each state.
func (c *locationCache) unshareTables() map[string]cachedTable {
	if c.sharesTables {
		c.tables, c.sharesTables = maps.Clone(c.tables), false
	}
	return c.tables
}

// addTable begins to cache the table in the reply to a load.
func (c *locationCache) addTable(name string, update *pb.RouteUpdate) {
	for tableID := range update.Routes {
		if c.tables[name].id != tableID {
			c.unshareTables()[name] = cachedTable{tableID, update.Version, catalog.Locations{}}
		}
	}
}

func (c *locationCache) evictTable(name string) { delete(c.unshareTables(), name) }

// updateTable applies the answer to a request about the cached table with name.
// If the sender knows no such table and its catalog is not older than the
// cache, the table is evicted, and its next use looks the name up again.
func (c *locationCache) updateTable(name string, update *pb.RouteUpdate, isCompleteDelta bool) error {
	return c.updateTableWith(catalog.Locations.Update, name, update, isCompleteDelta)
}

func (c *locationCache) updateTableWith(
	updateLocations func(catalog.Locations, []byte) (catalog.Locations, error), name string, update *pb.RouteUpdate, isCompleteDelta bool,
) error {
	table := c.tables[name]
	packed, found := update.Routes[table.id]
	if !found {
		if update.Version >= table.version {
			c.evictTable(name)
		}
		return nil
	}
	locations, err := updateLocations(table.locations, packed)
	if err != nil {
		return err
	}
	table.locations = locations
	if isCompleteDelta {
		table.version = max(table.version, update.Version)
	}
	c.unshareTables()[name] = table
	return nil
}

// mergeDeferredRoutes completes applyPoll.
func (c *locationCache) mergeDeferredRoutes() error {
	for name, table := range c.tables {
		if table.locations.HasDeferred() {
			table.locations = table.locations.MergeDeferred()
			c.unshareTables()[name] = table
		}
	}
	return nil
}

// updateServers applies the servers of update. If that list is complete and no
// delta, the servers that it lacks have left the cluster.
func (c *locationCache) updateServers(update *pb.RouteUpdate, isComplete bool, pool *rpc.Pool) {
	c.clusterVersion = max(c.clusterVersion, clusterversion.Version(update.ClusterVersion))
	servers := maps.Clone(c.servers)
	for _, server := range update.Servers {
		if servers[server.Id].version <= update.Version {
			servers[server.Id] = cachedServer{server.Name, pool.GetClient(server.ClientAddress), server.Live, update.Version}
		}
	}
	if isComplete {
		c.serversVersion = update.Version
	}
	if isComplete && !update.HasServerDelta {
		maps.DeleteFunc(servers, func(_ uint64, server cachedServer) bool { return server.version < update.Version })
	}
	c.servers = servers
}
