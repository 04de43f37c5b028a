package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/filestore"
)

const custodyRefreshTimeout = 10 * time.Second

// custodian repairs the files of the snapshot parts that the coordinators list for this
// server. It needs no ownership: of two custodians of a part, one loses the swap.
type custodian struct {
	owner *incarnation
	// repairer is separate from that of the regions, which never waits for a listing.
	repairer *filestore.Repairer

	mutex sync.Mutex
	parts map[uint64]*custodyPart
}

// custodyPart is a snapshot part as a filestore.Region.
type custodyPart struct {
	owner  *incarnation
	stored atomic.Pointer[metastore.SnapshotPart]
}

func newCustodian(owner *incarnation) *custodian {
	c := &custodian{owner: owner, parts: map[uint64]*custodyPart{}}
	c.repairer = filestore.NewRepairer(owner.server.files, c.listParts)
	return c
}

// listParts returns the parts of the last listing if no coordinator answers.
func (c *custodian) listParts() (parts []filestore.Region) {
	if err := c.refreshParts(); err != nil {
		c.owner.server.logger.Debug("list the snapshot parts to repair", "error", err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, partID := range slices.Sorted(maps.Keys(c.parts)) {
		parts = append(parts, c.parts[partID])
	}
	return parts
}

func (c *custodian) refreshParts() error {
	s := c.owner.server
	ctx, cancel := context.WithTimeout(c.owner.ctx, custodyRefreshTimeout)
	defer cancel()
	revisions, err := s.coordinators.ListCustody(ctx, s.serverID)
	if err != nil {
		return err
	}
	// Only this goroutine replaces c.parts, so it may read them without the mutex.
	parts := make(map[uint64]*custodyPart, len(revisions))
	var changedIDs []uint64
	for partID, revision := range revisions {
		if known := c.parts[partID]; known != nil && known.stored.Load().Revision >= revision {
			parts[partID] = known
		} else {
			changedIDs = append(changedIDs, partID)
		}
	}
	changed, err := s.metastore.GetParts(ctx, changedIDs)
	if err != nil {
		return err
	}
	for _, stored := range changed {
		parts[stored.GetID()] = &custodyPart{owner: c.owner}
		parts[stored.GetID()].stored.Store(&stored)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.parts = parts
	return nil
}

func (c *custodian) countUnderReplicatedFiles() (fileCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, part := range c.parts {
		fileCount += c.repairer.CountUnderReplicatedFiles(part.GetManifest())
	}
	return fileCount
}

func (p *custodyPart) GetManifest() *pb.Manifest { return p.stored.Load().Manifest }

func (p *custodyPart) UpdateManifest(ctx context.Context, update func(*pb.Manifest)) error {
	updated, err := p.owner.server.metastore.UpdatePart(ctx, p.owner.id, *p.stored.Load(), update)
	if err == nil {
		p.stored.Store(&updated)
	}
	return err
}
