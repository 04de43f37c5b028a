package server

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// ProbePeers counts the other live servers of the catalog, and those that answer
// before ctx ends. It distinguishes an isolated server from stopped coordinators.
func (s *Server) ProbePeers(ctx context.Context) (reachableCount, peerCount int) {
	var replyCount atomic.Int64
	var probes sync.WaitGroup
	for _, peer := range s.GetCatalog().ListServers() {
		if peer.Live && peer.Id != s.serverID {
			peerCount++
			probes.Go(func() {
				if _, err := noderpc.ProbeServer.Call(ctx, s.feedPool.GetClient(peer.PeerAddress), &pb.ProbeServerRequest{}); err == nil {
					replyCount.Add(1)
				}
			})
		}
	}
	probes.Wait()
	return int(replyCount.Load()), peerCount
}
