package region

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/storedfile"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

// LogReader reads the recovered logs of earlier owners.
type LogReader interface {
	// Replay calls apply for the region's records after afterSequence, in order.
	// It calls withhold instead for those that have too few copies to be read.
	Replay(ctx context.Context, source *pb.LogSource, regionID, afterSequence uint64, apply, withhold func(sequence uint64, payload []byte) error) error
	// HasLostRecords reports whether an operator accepted the loss of a part of the log.
	HasLostRecords(ctx context.Context, source *pb.LogSource) (bool, error)
	// HasUnconfirmedEnd reports whether a server that was declared gone may have had later records.
	HasUnconfirmedEnd(ctx context.Context, source *pb.LogSource) (bool, error)
}

// Open loads the region of route and replays the logs of manifest, except that
// of route's own incarnation and epoch. It changes nothing outside this
// process, so the result may be discarded with Close. The region serves reads
// at once, and writes after Start.
func (e *Engine) Open(ctx context.Context, route *pb.Route, manifest *pb.Manifest, logs LogReader) (*Region, error) {
	r, err := e.openFiles(route, removeOwnLog(manifest, route), &e.memory.memtables, nil)
	if err != nil {
		return nil, err
	}
	if err := r.finishOpening(ctx, logs); err != nil {
		r.Close()
		return nil, fmt.Errorf("open region %d: %w", r.id, err)
	}
	return r, nil
}

// removeOwnLog returns a copy of manifest with only the logs that route's owner inherits.
func removeOwnLog(manifest *pb.Manifest, route *pb.Route) *pb.Manifest {
	manifest = proto.CloneOf(manifest)
	manifest.Logs = ListInheritedLogs(manifest, route)
	return manifest
}

// ListInheritedLogs returns the logs that Open replays.
func ListInheritedLogs(manifest *pb.Manifest, route *pb.Route) []*pb.LogSource {
	return slices.DeleteFunc(slices.Clone(manifest.Logs), func(source *pb.LogSource) bool {
		return source.Incarnation == route.Incarnation && source.Epoch == route.Epoch
	})
}

// openFiles returns a region that holds the flushed records, and whose buffers are
// charged to bufferAccount. parent, unless nil, is a quiesced region with all request ids of the files.
func (e *Engine) openFiles(route *pb.Route, manifest *pb.Manifest, bufferAccount *atomic.Int64, parent *Region) (*Region, error) {
	if manifest.GetSchema() == nil {
		return nil, fmt.Errorf("open region %d: the manifest has no schema", route.RegionId)
	}
	r := &Region{
		engine: e, id: route.RegionId, tableID: route.TableId, keys: row.Range{Start: route.StartKey, End: route.EndKey},
		pauseLock: make(cancelableLock, 1), measurementLock: make(cancelableLock, 1), flushLock: make(cancelableLock, 1), commitLock: make(cancelableLock, 1),
		manifest: manifest, epoch: route.Epoch, bufferAccount: bufferAccount,
		sequence: manifest.FlushedSequence, clock: regionclock.NewClock(e.config.Clock, manifest),
		writeLoad:  writeLoad{engine: e, regionID: route.RegionId},
		requestIDs: dedup.Table{Horizon: dedup.GetHorizon(manifest)},
	}
	r.lifetime, r.endLifetime = context.WithCancel(e.lifetime)
	r.onDurable = r.completeRecord
	r.compactor.region, r.compactor.lock = r, make(cancelableLock, 1)
	r.expiry.region = r
	r.changeClock.AdoptLog(manifest.ChangeLog)
	r.sources.Store(e.newSourceSet(manifest, r.newWriteBuffer(), nil, nil))
	var err error
	if parent != nil {
		err = r.inheritRequests(parent)
	} else {
		err = r.loadRequests(r.sources.Load().files, &e.requestSets)
	}
	if err != nil {
		r.Close()
		return nil, fmt.Errorf("open region %d: %w", r.id, err)
	}
	return r, nil
}

func (r *Region) inheritRequests(parent *Region) error {
	parent.mutex.Lock()
	defer parent.mutex.Unlock()
	if parent.state != stateQuiesced {
		return fmt.Errorf("inherit the request ids of region %d: it is not quiesced: %w", parent.id, ErrUnavailable)
	}
	r.requestIDs = parent.requestIDs.Clone()
	return nil
}

// loadRequests and finishOpening run before the region is shared, so they need no mutex.
// pool is nil if the region has most of the ids already.
func (r *Region) loadRequests(files []*file, pool *dedup.SetPool) error {
	for _, listed := range files {
		err := r.loadFileRequests(listed, pool)
		if errors.Is(err, storedfile.ErrNoIntactCopy) {
			// No copy has the ids, so their retries are refused. The region's other blocks stay readable.
			r.engine.config.Logger.Warn("the request ids of a file are lost", "region", r.id, "error", err)
			r.requestIDs.RaiseFloor(listed.reference.NewestRequestTime)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (r *Region) loadFileRequests(listed *file, pool *dedup.SetPool) error {
	horizon := dedup.GetHorizon(r.manifest)
	return listed.useRequestBlock(r.lifetime, horizon.GetStorageFloor(), func(data []byte) error {
		clusterTime, _ := r.engine.config.Clock.ReadTime()
		return r.requestIDs.LoadEntries(pool, func(visit func(dedup.Entry)) error {
			return dedup.DecodeBlock(data, horizon.GetStorageFloor(), horizon.SkipForgotten(clusterTime, visit))
		})
	})
}

// finishOpening replays the inherited logs, and adds the region to the engine.
func (r *Region) finishOpening(ctx context.Context, logs LogReader) error {
	for _, source := range r.manifest.Logs {
		err := r.replayLog(ctx, logs, source)
		if err == nil {
			err = r.detectUnconfirmedEnd(ctx, logs, source)
		}
		if err != nil {
			return fmt.Errorf("replay log of incarnation=%d, epoch=%d: %w", source.Incarnation, source.Epoch, err)
		}
	}
	r.clock.ApplyRecord(r.clock.GetLastTime().RaiseExpiryLimit(r.manifest))
	r.durable.PublishTime(r.clock.GetLastTime())
	r.changeClock.MarkDurable(r.changeClock.GetTime())
	if err := r.detectLostChanges(ctx, logs); err != nil {
		return err
	}
	r.inheritedSequence = r.sequence
	return r.engine.addRegion(r)
}

func (r *Region) replayLog(ctx context.Context, logs LogReader, source *pb.LogSource) error {
	var combiner merge.Combiner
	var replayed record
	previousSequence := r.sequence
	var gapErr error
	err := logs.Replay(ctx, source, r.id, previousSequence, func(sequence uint64, payload []byte) error {
		if sequence != r.sequence+1 {
			err := fmt.Errorf("record has sequence=%d, expected %d", sequence, r.sequence+1)
			if sequence <= r.sequence {
				return err
			}
			// The end of an earlier log is missing only if an operator accepted its loss.
			if r.sequence != previousSequence || source == r.manifest.Logs[0] {
				gapErr = err
			} else {
				r.engine.config.Logger.Warn("records of an earlier log are lost", "region", r.id, "first", r.sequence+1, "last", sequence-1)
			}
		}
		if err := replayed.decodePayload(payload); err != nil {
			return fmt.Errorf("record with sequence=%d: %w", sequence, err)
		}
		r.applyRecord(sequence, &replayed, &combiner)
		return nil
	}, func(_ uint64, payload []byte) error { return r.undecided.addRecord(source.Incarnation, payload) })
	r.undecided.uniteRanges()
	if err != nil || gapErr == nil {
		return errors.Join(gapErr, err)
	}
	if hasLostRecords, err := logs.HasLostRecords(ctx, source); !hasLostRecords {
		return errors.Join(gapErr, err)
	}
	r.engine.config.Logger.Warn("records of a log are lost", "region", r.id, "gap", gapErr)
	return nil
}

// hasSameContent reports whether started, less its last log, describes the
// same rows as opened.
func hasSameContent(opened, started *pb.Manifest) bool {
	return opened.FlushedSequence == started.FlushedSequence && opened.Schema.Version == started.Schema.GetVersion() &&
		opened.TimestampMark == started.TimestampMark &&
		slices.EqualFunc(opened.Logs, started.Logs[:len(started.Logs)-1], func(left, right *pb.LogSource) bool {
			return proto.Equal(left, right)
		}) &&
		slices.EqualFunc(opened.Files, started.Files, func(left, right *pb.FileReference) bool {
			return left.File.Incarnation == right.File.Incarnation && left.File.Number == right.File.Number
		})
}
