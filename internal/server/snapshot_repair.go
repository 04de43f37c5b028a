package server

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/filestore"
)

const (
	partRefreshTimeout = 10 * time.Second
	// loadedPartCount bounds the whole manifests that a refresh holds at once.
	loadedPartCount = 32
)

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
	owner       *incarnation
	summary     atomic.Pointer[partSummary]
	placementID atomic.Uint64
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
	listed, err := s.coordinators.ListRepairParts(ctx, s.serverID, s.catalog.GetSnapshot().GetVersion())
	if err != nil {
		return err
	}
	parts := make(map[uint64]*repairedPart, len(listed.Revisions))
	var changedIDs []uint64
	for partID, revision := range listed.Revisions {
		known := (*r.parts.Load())[partID]
		if known != nil {
			parts[partID] = known
		}
		if known == nil || known.summary.Load().needsReload || known.summary.Load().revision < revision {
			changedIDs = append(changedIDs, partID)
		}
	}
	if len(changedIDs) > 0 {
		err = r.loadParts(ctx, changedIDs, parts)
	}
	for partID, part := range parts {
		part.placementID.Store(cmp.Or(listed.PlacementIds[partID], partID))
	}
	r.parts.Store(&parts) // After an error, the next refresh continues from here.
	return err
}

// loadParts replaces the elements of parts that have partIDs.
func (r *partRepairer) loadParts(ctx context.Context, partIDs []uint64, parts map[uint64]*repairedPart) error {
	shared := newSharedReferences(parts)
	for batch := range slices.Chunk(partIDs, loadedPartCount) {
		loaded, err := r.owner.server.metastore.GetParts(ctx, batch)
		if err != nil {
			return err
		}
		for _, partID := range batch {
			delete(parts, partID)
		}
		for _, stored := range loaded {
			parts[stored.GetID()] = &repairedPart{owner: r.owner}
			parts[stored.GetID()].summary.Store(shared.summarizePart(stored))
		}
	}
	return nil
}

func (p *repairedPart) GetManifest() *pb.Manifest { return p.summary.Load().manifest }

func (p *repairedPart) GetPlacementID() uint64 { return p.placementID.Load() }

func (p *repairedPart) UpdateManifest(ctx context.Context, update func(*pb.Manifest)) error {
	store, summary := p.owner.server.metastore, p.summary.Load()
	stored, err := store.GetParts(ctx, []uint64{summary.manifest.RegionId})
	if err != nil {
		return err
	}
	if len(stored) == 0 || stored[0].Revision != summary.revision {
		return fmt.Errorf("update snapshot part %d at revision=%d: %w", summary.manifest.RegionId, summary.revision, metastore.ErrConflict)
	}
	updated, err := store.UpdatePart(ctx, p.owner.id, stored[0], update)
	if err == nil {
		summary = sharedReferences{}.summarizePart(updated)
		summary.needsReload = true
		p.summary.Store(summary)
	}
	return err
}
