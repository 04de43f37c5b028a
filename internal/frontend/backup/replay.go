package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/frontend/pointintime"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// replay takes a backup to an instant.
type replay struct {
	store objectstore.Store
	// The replayed changes follow after, the backup's cursor for the restored keys, and end covers them.
	after, end client.ChangeCursor
	instant    int64
	// expiryFreezes are those of the last segment.
	expiryFreezes []client.TimeRange
	// maxExpiryTime is that of the last segment in a restore of the latest state, and else zero.
	maxExpiryTime int64
	// requestedKeys are the restored keys if instant is a requested one, and else nil.
	requestedKeys *client.Range
	// definition is that of a requested instant, and else the newest one.
	definition                             *tableDefinition
	hasUnknownGrants, hasUnknownAttributes bool
	// lacksDefinition is set if the last segment has none, as those of release 0.4.0 do.
	lacksDefinition bool
	path            []*segment
}

// planReplay returns the backup from which a restore starts, which is selected or an earlier
// one of its source, and nil if no change follows.
func planReplay(ctx context.Context, store objectstore.Store, selected *pb.BackupManifest, options RestoreOptions) (*pb.BackupManifest, *replay, error) {
	if !idPattern.MatchString(options.ID) {
		options.ID = "" // A SOURCE has only chosen selected.
	}
	if options.ID != "" && options.At.IsZero() {
		return selected, nil, nil
	}
	tree, err := listSegments(ctx, store)
	if err != nil {
		return nil, nil, err
	}
	covered := tree.findCoverage(selected)
	switch {
	case !options.At.IsZero():
		if covered, err = findInstant(ctx, store, tree, selected, options); err == nil {
			covered, err = omitDamagedEnd(ctx, store, tree, covered, options.At.UnixMicro())
		}
		if err != nil {
			return nil, nil, err
		}
	case covered.hasGap:
		return nil, nil, fmt.Errorf("objects of %s in %v are missing, so the latest instant cannot be restored; choose an earlier one from `regiondb backups list` with --at, or pass --backup %s",
			segmentDirectory, store, formatID(selected))
	case covered.last == nil || covered.last.endTime < covered.cursor.GetWatermark():
		return selected, nil, nil
	}
	planned := &replay{store: store, after: covered.cursor.Clip(options.Keys)}
	if !options.At.IsZero() {
		planned.requestedKeys = &options.Keys
	}
	if err := planned.selectEnd(ctx, covered, options.At); err != nil || planned.path == nil {
		return covered.manifest, nil, err
	}
	return covered.manifest, planned, nil
}

// findInstant returns the newest backup of selected's source that covers options.At.
func findInstant(ctx context.Context, store objectstore.Store, tree segmentTree, selected *pb.BackupManifest, options RestoreOptions) (coverage, error) {
	manifests, err := listManifests(ctx, store, completeDirectory)
	if err != nil {
		return coverage{}, err
	}
	instant := options.At.UnixMicro()
	lastID := formatID(&pb.BackupManifest{UnixMicroseconds: instant, ClusterId: selected.ClusterId, Table: selected.Table})
	for _, stored := range slices.Backward(manifests) {
		if stored.source != formatSource(selected.ClusterId, selected.Table.Name) || stored.id > lastID || options.ID != "" && stored.id != options.ID {
			continue
		}
		manifest, err := readManifest(ctx, store, stored.Object)
		if err != nil {
			return coverage{}, err
		}
		covered := tree.findCoverage(manifest)
		if firstTime, lastTime, isCovered := covered.getTimes(); isCovered && firstTime <= instant && instant <= lastTime {
			return covered, nil
		}
	}
	return coverage{}, fmt.Errorf("restore to %s: %w by %v; `regiondb backups list` shows the times that `backup --follow` has covered",
		consumer.FormatTime(instant), pointintime.ErrNotCovered, store)
}

// omitDamagedEnd returns covered without its last segments while they are damaged, and instant does not need them.
func omitDamagedEnd(ctx context.Context, store objectstore.Store, tree segmentTree, covered coverage, instant int64) (coverage, error) {
	for {
		_, _, err := readSegment(ctx, store, covered.last)
		if rpc.GetCode(err) != rpc.CodeCorrupt {
			return covered, err
		}
		tree = tree.removeSegments(func(s *segment) bool { return s.id == covered.last.id })
		covered = tree.findCoverage(covered.manifest)
		if _, lastTime, isCovered := covered.getTimes(); !isCovered || lastTime < instant {
			return covered, fmt.Errorf("%w; choose an earlier instant with --at", err)
		}
	}
}

// selectEnd reads the last segment, because a clock step is known only after the instants in it.
// It selects no path if the backup is later than the segments.
func (r *replay) selectEnd(ctx context.Context, covered coverage, requested time.Time) error {
	header, _, err := readSegment(ctx, r.store, covered.last)
	if rpc.GetCode(err) == rpc.CodeCorrupt && covered.last.parent != nil {
		return fmt.Errorf("%w; --at %s restores the state before that segment", err, consumer.FormatTime(covered.last.parent.watermark))
	} else if err != nil {
		return err
	}
	r.instant, r.maxExpiryTime = covered.last.watermark, header.ExpiryBound.GetMaxExpiryTime(covered.manifest.Parts[0])
	if !requested.IsZero() {
		r.instant, r.maxExpiryTime = requested.UnixMicro(), 0
	}
	r.expiryFreezes = header.ExpiryFreezes
	stepErr := pointintime.CheckClockSteps(header.ClockSteps, r.instant)
	if !requested.IsZero() {
		stepErr = cmp.Or(stepErr, pointintime.CheckSkippedTimes(header.SkippedTimes, r.instant))
	} else if stepErr == nil { // A region notices a step slightly after another one's watermark.
		stepErr = pointintime.CheckClockSteps(header.ClockSteps, r.instant+pb.TimeStepTolerance.Microseconds())
	}
	switch _, _, isCovered := covered.getTimes(); {
	case stepErr != nil && !requested.IsZero():
		return stepErr
	case stepErr != nil:
		// The watermark stands still during a step, so the latest state has every complete write.
		r.end, r.path = header.Cursor, covered.listPath(math.MaxInt64)
		for index := range r.end.Positions {
			r.end.Positions[index].Index = 0
		}
	case isCovered:
		r.end, r.path = client.NewChangeCursor(client.Range{}, r.instant), covered.listPath(r.instant)
	default:
		return nil
	}
	r.definition, r.lacksDefinition = header.Definition, header.Definition == nil
	if r.lacksDefinition || header.Definition.Watermark < covered.cursor.GetWatermark() {
		r.definition = newDefinition(covered.manifest.Table, 0)
	}
	if requested.IsZero() {
		return nil
	}
	return r.selectExactDefinition(ctx, covered)
}

// verifySegments reports every segment of the path that is damaged or unreadable.
func (r *replay) verifySegments(ctx context.Context, progress *Progress) (failures error) {
	for _, stored := range r.path {
		single := *r
		single.path, single.requestedKeys = []*segment{stored}, nil
		for _, err := range single.readChanges(ctx, progress) {
			failures = errors.Join(failures, err)
		}
		if errors.Is(failures, client.ErrUnavailable) || ctx.Err() != nil {
			break
		}
	}
	return failures
}

// readChanges yields the changes that the backup lacks, up to the end.
func (r *replay) readChanges(ctx context.Context, progress *Progress) iter.Seq2[[]client.Change, error] {
	isCounted := make([]atomic.Bool, len(r.path)) // A replay may read a segment twice.
	return consumer.ReadAhead(ctx, func(ctx context.Context) iter.Seq2[[]client.Change, error] {
		return func(yield func([]client.Change, error) bool) {
			familyReports := consumer.FamilyReports{}
			for index, stored := range r.path {
				_, entries, err := readSegment(ctx, r.store, stored)
				for err == nil && len(entries) > 0 {
					var changes []client.Change
					changes, entries, err = r.cutChanges(entries)
					if familyReports.AddChanges(changes); err == nil && !yield(changes, nil) {
						return
					}
				}
				if err != nil {
					yield(nil, err)
					return
				}
				if !isCounted[index].Swap(true) {
					progress.CopiedBytes.Add(stored.SizeBytes)
				}
			}
			if r.requestedKeys != nil {
				if err := pointintime.CheckFamilyReports(familyReports, *r.requestedKeys); err != nil {
					yield(nil, err)
				}
			}
		}
	})
}

// cutChanges decodes a part of entries, because that takes ten times their memory.
func (r *replay) cutChanges(entries []byte) (selected []client.Change, rest []byte, err error) {
	const maxChangeCount = 1 << 14
	var entry change.Entry
	rest = entries
	for count := 0; count < maxChangeCount && len(rest) > 0 && err == nil; count++ {
		rest, err = entry.Decode(rest)
	}
	if err == nil {
		selected, err = extension.DecodeChanges(entries[:len(entries)-len(rest)])
	}
	return r.selectChanges(selected), rest, err
}

func (r *replay) selectChanges(changes []client.Change) []client.Change {
	changes, _ = r.end.SplitChanges(changes)
	_, changes = r.after.SplitChanges(changes)
	return changes
}
