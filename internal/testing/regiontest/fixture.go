// Package regiontest runs regions over in-memory files, logs and manifests, for
// tests and benchmarks.
package regiontest

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/storedfile"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

// ErrFenced rejects the commit of a region's former owner.
var ErrFenced = errors.New("owner is fenced")

// Fixture stands in for a server and the metastore. Its methods must not be
// called concurrently; those of its regions may.
type Fixture struct {
	// Engine and Log are those of the current incarnation.
	Engine *region.Engine
	Log    *Log
	// Files is nil if the configuration named another store.
	Files *Files

	config region.Config
	logs   Logs
	lastID uint64
	// successor is nil until it is needed.
	current, successor *server

	mutex        sync.Mutex
	manifests    map[uint64]*pb.Manifest
	beforeCommit func(context.Context) error
}

// Region is an open region and its route.
type Region struct {
	*region.Region
	Route *pb.Route
	Feed  *region.Feed
	// PromotionError is nil if the region was opened from a standby.
	PromotionError error
}

// Clock is a regionclock.Source that takes its time from a wall clock.
type Clock struct {
	clock.Clock
	IsExpiryFrozen atomic.Bool
	// MaxLag is a time.Duration.
	MaxLag atomic.Int64
	// CheckpointTime is zero if the start of a hold is unknown.
	CheckpointTime atomic.Int64
}

// ReadTime implements regionclock.Source.
func (c *Clock) ReadTime() (int64, bool) { return c.GetMicroseconds(), c.IsExpiryFrozen.Load() }

// GetCheckpointTime implements regionclock.Source.
func (c *Clock) GetCheckpointTime() int64 { return c.CheckpointTime.Load() }

// GetErrorBounds implements regionclock.Source.
func (c *Clock) GetErrorBounds() (maxLag, maxLead time.Duration) {
	return time.Duration(c.MaxLag.Load()), 0
}

// NewFixture starts an engine. Unset fields of config default to 256 MiB,
// in-memory files, the system clock and no log output.
func NewFixture(config region.Config) *Fixture {
	f := &Fixture{logs: Logs{}, manifests: map[uint64]*pb.Manifest{}}
	if config.Files == nil {
		f.Files = &Files{}
		config.Files = f.Files
	}
	config.MemoryBytes = cmp.Or(config.MemoryBytes, 256<<20)
	config.Clock = cmp.Or[regionclock.Source](config.Clock, &Clock{Clock: clock.System{}})
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	f.config = config
	f.startIncarnation()
	return f
}

// Close stops the engines.
func (f *Fixture) Close() {
	f.current.stop()
	if f.successor != nil {
		f.successor.stop()
	}
}

// SetCommitHook makes every commit call hook first and fail with its error.
func (f *Fixture) SetCommitHook(hook func(context.Context) error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.beforeCommit = hook
}

// CreateRegion opens a new, empty region.
func (f *Fixture) CreateRegion(keys row.Range, schema *pb.Schema) (*Region, error) {
	return f.assignRegion(f.newRoute(keys.Start, keys.End), &pb.Manifest{Schema: schema})
}

// Crash ends the incarnation and starts another. Of the unsynced records, the
// first survivorCount survive. Recover opens a region again.
func (f *Fixture) Crash(survivorCount int) {
	f.Log.Crash(survivorCount)
	f.current.stop()
	f.startIncarnation()
}

// Recover opens a closed region from its stored manifest and logs.
func (f *Fixture) Recover(closed *Region) (*Region, error) {
	f.mutex.Lock()
	manifest := f.manifests[closed.Route.RegionId]
	f.mutex.Unlock()
	return f.assignRegion(closed.Route, manifest)
}

// MoveRegion closes a region as for a planned move, and opens it with a new epoch.
func (f *Fixture) MoveRegion(moved *Region) (*Region, error) {
	manifest, err := moved.Quiesce(context.Background())
	if err != nil {
		return nil, err
	}
	moved.Close()
	return f.assignRegion(moved.Route, manifest)
}

// SplitRegion replaces parent by its halves below and from key.
func (f *Fixture) SplitRegion(parent *Region, key []byte) (left, right *Region, err error) {
	manifest, err := parent.Quiesce(context.Background())
	if err != nil {
		return nil, nil, err
	}
	f.removeRegion(parent)
	leftManifest, rightManifest := region.SplitManifest(manifest, key)
	left, leftErr := f.assignRegion(f.newRoute(parent.Route.StartKey, key), leftManifest)
	right, rightErr := f.assignRegion(f.newRoute(key, parent.Route.EndKey), rightManifest)
	return left, right, errors.Join(leftErr, rightErr)
}

// CoalesceRegions replaces two adjacent regions by one. If it fails, both resume.
func (f *Fixture) CoalesceRegions(left, right *Region) (*Region, error) {
	defer left.Resume()
	defer right.Resume()
	leftManifest, leftErr := left.Quiesce(context.Background())
	rightManifest, rightErr := right.Quiesce(context.Background())
	if err := errors.Join(leftErr, rightErr); err != nil {
		return nil, err
	}
	manifest, err := region.CoalesceManifests(leftManifest, rightManifest)
	if err != nil {
		return nil, err
	}
	f.removeRegion(left)
	f.removeRegion(right)
	return f.assignRegion(f.newRoute(left.Route.StartKey, right.Route.EndKey), manifest)
}

// CollectGarbage deletes the log records and files that nothing claims to need.
func (f *Fixture) CollectGarbage() {
	f.Log.Truncate(f.Engine.GetOldestUnflushedPosition(f.Log.GetNextPosition()))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.Files != nil {
		f.Files.CollectGarbage(slices.Collect(maps.Values(f.manifests))...)
	}
}

func (f *Fixture) startIncarnation() {
	f.Engine, _ = f.GetSuccessor()
	f.current, f.successor, f.Log = f.successor, nil, &Log{}
	f.logs[uint64(len(f.logs)+1)] = f.Log
}

func (f *Fixture) newRoute(startKey, endKey []byte) *pb.Route {
	f.lastID++
	return &pb.Route{RegionId: f.lastID, StartKey: startKey, EndKey: endKey}
}

func (f *Fixture) removeRegion(removed *Region) {
	removed.Close()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.manifests, removed.Route.RegionId)
}

func (f *Fixture) assignRegion(route *pb.Route, manifest *pb.Manifest) (*Region, error) {
	route, manifest = proto.CloneOf(route), proto.CloneOf(manifest)
	route.Epoch, route.Incarnation = route.Epoch+1, uint64(len(f.logs))
	manifest.RegionId = route.RegionId
	manifest.Logs = append(manifest.Logs, &pb.LogSource{Incarnation: route.Incarnation, Epoch: route.Epoch})
	f.mutex.Lock()
	f.manifests[route.RegionId] = manifest
	f.mutex.Unlock()
	opened, promotionErr := f.current.standbys.Promote(context.Background(), route, manifest, f.logs.resumeLog)
	if promotionErr != nil {
		var err error
		opened, err = f.Engine.Open(context.Background(), route, manifest, f.logs)
		if err != nil {
			return nil, err
		}
	}
	return &Region{Region: opened, Route: route, PromotionError: promotionErr}, opened.Start(route.Epoch, manifest, f.Log, f.commitManifest)
}

func (f *Fixture) commitManifest(ctx context.Context, manifest *pb.Manifest) error {
	f.mutex.Lock()
	hook := f.beforeCommit
	f.mutex.Unlock()
	if hook != nil {
		if err := hook(ctx); err != nil && ctx.Err() != nil {
			return &storedfile.PendingCommitError{Cause: err, Resolution: context.Background()}
		} else if err != nil {
			return err
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	stored := f.manifests[manifest.RegionId]
	if stored == nil || !proto.Equal(stored.Logs[len(stored.Logs)-1], manifest.Logs[len(manifest.Logs)-1]) {
		return ErrFenced
	}
	f.manifests[manifest.RegionId] = manifest
	return nil
}

// Apply is Mutate that waits for the reply.
func (r *Region) Apply(id row.RequestID, key []byte, mutation *row.Mutation) (result row.Result, err error) {
	replied := make(chan struct{})
	r.Mutate(id, key, mutation, func(replyResult row.Result, replyErr error) {
		result, err = replyResult, replyErr
		close(replied)
	})
	<-replied
	return result, err
}

// ApplyDeleteRange is DeleteRange that waits for the reply.
func (r *Region) ApplyDeleteRange(id row.RequestID, keys row.Range) (endKey []byte, err error) {
	replied := make(chan struct{})
	r.DeleteRange(id, keys, change.DeletionCheck{}, nil, func(replyEndKey []byte, replyErr error) {
		endKey, err = replyEndKey, replyErr
		close(replied)
	})
	<-replied
	return endKey, err
}
