package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/storedfile"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// resolutionInterval is the time between the reads that resolve an abandoned commit.
const resolutionInterval = time.Second

// commitManifest is the region's region.ManifestCommitter.
func (o *ownedRegion) commitManifest(ctx context.Context, manifest *pb.Manifest) error {
	return o.commitManifestIf(ctx, manifest)
}

// commitManifestIf fails with region.ErrIngestionAborted unless conditions hold.
func (o *ownedRegion) commitManifestIf(ctx context.Context, manifest *pb.Manifest, conditions ...*metastore.Condition) error {
	n := o.owner
	revision, err := n.server.metastore.CommitManifestAndRoute(ctx, n.id, manifest, o.derivedRoute.Load(), o.manifestRevision.Load(), conditions...)
	if errors.Is(err, metastore.ErrRejected) {
		return fmt.Errorf("%w: %w", err, region.ErrIngestionAborted)
	}
	if err == nil {
		o.manifestRevision.Store(revision)
		o.derivedRoute.Store(nil)
	} else if ctx.Err() == nil {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.startTask(func() { o.resolveLoss(err) })
	} else {
		return &storedfile.PendingCommitError{Cause: err, Resolution: o.watchManifestRevision()}
	}
	return err
}

// watchManifestRevision returns a context that ends when the stored manifest has left the
// revision that the region's last commit requires. The end of the incarnation does not end it.
func (o *ownedRegion) watchManifestRevision() context.Context {
	n, revision := o.owner, o.manifestRevision.Load()
	resolution, resolve := context.WithCancel(context.Background())
	watchRevision := func() {
		for clock.Sleep(n.ctx, resolutionInterval) {
			if stored, err := n.server.metastore.GetRegions(n.ctx, []uint64{o.route.RegionId}); err == nil && stored[0].ManifestRevision != revision {
				resolve()
				return
			}
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.startTask(watchRevision)
	return resolution
}

// resolveLoss reacts to a metastore write that says that the region is lost.
// If the metastore still names this incarnation, the only way to reopen the
// region is to end the incarnation, so that its log can be replayed.
func (o *ownedRegion) resolveLoss(cause error) {
	n := o.owner
	if errors.Is(cause, metastore.ErrConflict) {
		stored, err := n.server.metastore.GetRegions(n.ctx, []uint64{o.route.RegionId})
		if err == nil && stored[0].Route.GetEpoch() != o.route.Epoch {
			n.removeRegions(o)
			return
		}
	}
	n.abort(fmt.Errorf("update region %d: %w", o.route.RegionId, cause))
}
