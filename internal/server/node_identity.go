package server

import (
	"encoding/json"
	"io"
	"math"
	"path/filepath"
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

// clusterIdentity holds the cluster ids with which the ports and the connections start. Zero means unknown.
type clusterIdentity struct {
	// stored is that of the data directory, so a server that awaits its coordinators already refuses other clusters.
	stored atomic.Uint64
	// joined is set once the coordinators have the same id. Until then the server
	// calls any, so that a wrong data directory fails its start.
	joined atomic.Uint64
	// history is nil until it has read the metastore. Its stored position may be that of a reverted cluster.
	history atomic.Pointer[metastore.HistoryGuard]
}

func (c *clusterIdentity) getEpochID() uint64 {
	if history := c.history.Load(); history != nil {
		return history.GetPosition().EpochID
	}
	return 0
}

func (c *clusterIdentity) recordJoin(clusterID uint64) {
	c.stored.Store(clusterID)
	c.joined.Store(clusterID)
}

// loadStoredClusterID leaves any error to claimDirectories.
func (s *Server) loadStoredClusterID() {
	file, err := s.config.FS.OpenReadOnlyFile(filepath.Join(s.config.DataDirectory, identityFileName))
	if err != nil {
		return
	}
	defer file.Close()
	var stored identity
	if json.NewDecoder(io.NewSectionReader(file, 0, math.MaxInt64)).Decode(&stored) == nil {
		s.clusterIdentity.stored.Store(stored.ClusterID)
	}
}

// identifyPort makes port, whose advertised address is address, refuse the callers that expect another node.
func (s *Server) identifyPort(port *rpc.Server, address string) {
	port.SetNodeSource(func() rpc.Node {
		clusterTime, _ := s.clusterTime.ReadTime()
		return rpc.Node{
			ClusterID: s.clusterIdentity.stored.Load(), Kind: rpc.KindServer, Name: s.config.Record.Name, Address: address, ClusterMicroseconds: clusterTime,
			EpochID: s.clusterIdentity.getEpochID(),
		}
	})
}
