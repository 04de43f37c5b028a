package server

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/filestore"
)

const partRefreshTimeout = 10 * time.Second

// partRepairer repairs the files of the snapshot parts that the coordinators list for this
// server. It needs no ownership: of two repairers of a part, one loses the swap.
type partRepairer struct {
	owner *incarnation
	// repairer is separate from that of the regions, which never waits for a listing.
	repairer *filestore.Repairer
	// parts is the last listing, by id. It is replaced, never modified.
	parts atomic.Pointer[map[uint64]*repairedPart]
}

// repairedPart is a snapshot part as a filestore.Region.
type repairedPart struct {
	owner  *incarnation
	stored atomic.Pointer[metastore.SnapshotPart]
}

func newPartRepairer(owner *incarnation) *partRepairer {
	r := &partRepairer{owner: owner}
	r.parts.Store(new(map[uint64]*repairedPart))
	r.repairer = filestore.NewRepairer(owner.server.files, r.listParts)
	return r
}

// listParts returns the parts of the last listing if no coordinator answers.
func (r *partRepairer) listParts() (parts []filestore.Region) {
	if err := r.refreshParts(); err != nil {
		r.owner.server.logger.Debug("list the snapshot parts to repair", "error", err)
	}
	listed := *r.parts.Load()
	for _, partID := range slices.Sorted(maps.Keys(listed)) {
		parts = append(parts, listed[partID])
	}
	return parts
}

func (r *partRepairer) refreshParts() error {
	s := r.owner.server
	ctx, cancel := context.WithTimeout(r.owner.ctx, partRefreshTimeout)
	defer cancel()
	revisions, err := s.coordinators.ListRepairParts(ctx, s.serverID, s.catalog.GetSnapshot().GetVersion())
	if err != nil {
		return err
	}
	parts := make(map[uint64]*repairedPart, len(revisions))
	var changedIDs []uint64
	for partID, revision := range revisions {
		if known := (*r.parts.Load())[partID]; known != nil && known.stored.Load().Revision >= revision {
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
		parts[stored.GetID()] = &repairedPart{owner: r.owner}
		parts[stored.GetID()].stored.Store(&stored)
	}
	r.parts.Store(&parts)
	return nil
}

func (p *repairedPart) GetManifest() *pb.Manifest { return p.stored.Load().Manifest }

func (p *repairedPart) UpdateManifest(ctx context.Context, update func(*pb.Manifest)) error {
	updated, err := p.owner.server.metastore.UpdatePart(ctx, p.owner.id, *p.stored.Load(), update)
	if err == nil {
		p.stored.Store(&updated)
	}
	return err
}
