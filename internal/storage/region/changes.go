package region

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/changelog"
)

// This file connects a region's records and manifests to package changelog.

// watermarkInterval is the age of its last record at which a read of an idle region's changes
// logs the time. Only a durable record binds the next owner.
const watermarkInterval = 400 * time.Millisecond

func hasChangeLog(manifest *pb.Manifest) bool { return manifest.Schema.ChangeRetentionMicroseconds > 0 }

// ReadChanges returns a page of the changes that are durable now, which may be later than the
// view's read point. The region must contain query.Keys.Start.
func (v *View) ReadChanges(query change.Query, mayBlock bool) (change.Page, error) {
	r := v.region
	clusterTime, _ := r.engine.config.Clock.ReadTime()
	if clusterTime == 0 {
		return change.Page{}, fmt.Errorf("read the changes of region %d: %w", r.id, errNoClusterTime)
	}
	r.mutex.Lock()
	set := r.sources.Load()
	if set == nil {
		r.mutex.Unlock()
		return change.Page{}, fmt.Errorf("read the changes of region %d: %w", r.id, ErrClosed)
	}
	r.recordClockStep()
	lastTime := r.changeClock.GetTime()
	if hasChangeLog(set.manifest) && (clusterTime-lastTime > watermarkInterval.Microseconds() || lastTime < query.Until && query.Until <= clusterTime) {
		r.logTime(r.clock.GetWriteTime())
	}
	view := changelog.View{Keys: r.keys, Manifest: set.manifest, Clock: r.changeClock, MaxStampLead: r.commitWait, SourceClock: r.sourceClock, HasUndecidedTail: r.GetUndecidedLog() != 0}
	view.Sources = changelog.Sources{Store: r.engine.config.Files, Files: set.manifest.ChangeLog.GetFiles(), Memory: v.Memory, MayBlock: mayBlock}
	view.Buffers[0] = set.active.changes
	if set.frozen != nil {
		view.Buffers[1] = set.frozen.changes
	}
	r.mutex.Unlock()
	return view.ReadPage(query, clusterTime)
}

// recordClockStep logs the time after a backward step of cluster time, which the record then
// carries. The caller holds the mutex.
func (r *Region) recordClockStep() {
	if !hasChangeLog(r.manifest) {
		return
	}
	r.updateClockError()
	if now := r.clock.GetWriteTime(); r.changeClock.IsStepUnrecorded(r.changeClock.GetNextStamp(now.ClusterTime)) {
		r.logTime(now)
	}
}

// addChange keeps the effect of a record that has a change time.
func (b *writeBuffer) addChange(applied *record) {
	b.lastChangeTime = applied.change.Time
	entry := change.Entry{Position: change.Position{Time: applied.change.Time}, Kind: change.KindRow, Body: applied.body}
	if applied.kind == recordDeleteRange {
		entry.Kind = change.KindDeleteRange
	} else if regionClock := change.EncodeRegionClock(applied.Timestamp, entry.Time); regionClock != nil {
		entry.Body = slices.Concat(entry.Body, regionClock)
	}
	if applied.kind != recordNoChange {
		b.changes.AddEntry(&entry)
	}
}

// detectUnconfirmedEnd follows the replay of source.
func (r *Region) detectUnconfirmedEnd(ctx context.Context, logs LogReader, source *pb.LogSource) error {
	if !hasChangeLog(r.manifest) {
		return nil
	}
	isUnconfirmed, err := logs.HasUnconfirmedEnd(ctx, source)
	r.changeClock.IsEndUnconfirmed = r.changeClock.IsEndUnconfirmed || isUnconfirmed
	return err
}

// detectLostChanges follows the replay. It ends the cursors if an operator has accepted the loss
// of a file, or of a part of a log that may have had records of the region.
func (r *Region) detectLostChanges(ctx context.Context, logs LogReader) (err error) {
	hasLoss := r.manifest.ChangeLog.GetHasLostFile()
	for _, source := range r.manifest.Logs {
		if hasChangeLog(r.manifest) && !hasLoss && err == nil {
			hasLoss, err = logs.HasLostRecords(ctx, source)
		}
	}
	if !hasLoss && !r.changeClock.IsEndUnconfirmed || err != nil {
		return err
	}
	clusterTime, _ := r.engine.config.Clock.ReadTime()
	if clusterTime == 0 {
		return errNoClusterTime
	}
	if hasLoss {
		r.changeClock.RecordLoss(clusterTime)
	} else {
		r.changeClock.EndUnconfirmedTimes(clusterTime)
	}
	return nil
}

// ListUnconfirmedTimes returns the times between a last recovered record and the recovery, at which the region
// refuses a cursor. It omits those that precede the lifetime of the changes.
func (r *Region) ListUnconfirmedTimes() []row.TimeRange {
	clusterTime, _ := r.engine.config.Clock.ReadTime()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !hasChangeLog(r.manifest) {
		return nil
	}
	return r.changeClock.ListUnconfirmedTimes(changelog.GetDiscardTime(r.manifest, clusterTime))
}

// updateChangeLog completes manifest, which committed has derived from r.manifest. It returns
// the commitWait of a change that it adds.
func (r *Region) updateChangeLog(manifest *pb.Manifest, committed *manifestUpdate) (waitDuration time.Duration) {
	if !hasChangeLog(manifest) {
		if log := manifest.ChangeLog; log != nil { // A later retention must start above every cursor.
			manifest.ChangeLog = &pb.ChangeLog{TimeMark: log.TimeMark}
		}
		return 0
	}
	if manifest.ChangeLog == nil {
		manifest.ChangeLog = &pb.ChangeLog{}
	}
	log := manifest.ChangeLog
	clusterTime, isExpiryFrozen := r.engine.config.Clock.ReadTime()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch set := r.sources.Load(); {
	case committed.setsClock:
		r.updateClockError()
		waitDuration = r.commitWait
		r.changeClock.AddCommittedFile(log, committed.changes, clusterTime)
		if !hasChangeLog(r.manifest) {
			log.StartTime = log.TimeMark
		}
	case committed.isFlush && set != nil:
		log.TimeMark = max(log.TimeMark, set.frozen.lastChangeTime)
		changelog.ReplaceFiles(log, nil, committed.changes)
	}
	changelog.RetainChanges(log, r.manifest.Schema, manifest.Schema, clusterTime)
	if !isExpiryFrozen {
		changelog.DiscardFiles(log, changelog.GetDiscardTime(manifest, clusterTime))
	}
	r.changeClock.StoreInLog(log)
	return waitDuration
}
