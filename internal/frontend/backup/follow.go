package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// A segment is written after segmentInterval, or once it has maxSegmentBytes before compression.
	segmentInterval = 3 * time.Second
	maxSegmentBytes = 16 << 20
)

// FollowOptions configure Follow.
type FollowOptions struct {
	// Options apply to the backups, not to the segments.
	Options
	Monitor *consumer.Monitor
	// BackupInterval is the age of the newest backup at which another is taken.
	BackupInterval time.Duration
}

// follower is the state of one Follow.
type follower struct {
	FollowOptions
	cluster   *client.Client
	store     objectstore.Store
	tableName string
	history   *consumer.HistoryGuard

	// next is the unwritten segment, of which header and entries are the content.
	next    segment
	header  segmentHeader
	entries []byte
	// uncheckedNames are those of the segments that isPathBroken has not seen after a child was written.
	uncheckedNames []string
	// hasOwnBase is set if selectStart has taken a backup, so that its files are verified.
	hasOwnBase bool
	// damagedSegments has the names of the segments that verifySegments has found damaged.
	damagedSegments sync.Map
	// mayHaveGap makes isPathBroken list the segments.
	mayHaveGap atomic.Bool
	// schemaVersion is that of the last written header.
	schemaVersion atomic.Uint64
	// clusterTime is the last answer of a coordinator leader, or nil.
	clusterTime atomic.Pointer[consumer.ClusterTime]
	// hasLeader is set if the last call of fetchClusterTime succeeded.
	hasLeader atomic.Bool
}

// Follow stores the changes of tableName that follow its newest backup in store, until ctx ends
// or no retry can help. It takes a backup if there is none, at intervals, after a change of families,
// and when expiry becomes frozen.
func Follow(ctx context.Context, cluster *client.Client, tableName string, store objectstore.Store, options FollowOptions) error {
	store = objectstore.RequireMounts(store)
	// A wrong address fails here, where a later outage is waited for.
	table, err := describeFollowedTable(ctx, cluster, tableName)
	if err == nil {
		err = checkDestination(ctx, store)
	}
	f := &follower{FollowOptions: options, cluster: cluster, store: store, tableName: tableName, history: consumer.NewHistoryGuard(cluster)}
	if err == nil {
		err = f.Monitor.RetryTransient(ctx, func() error {
			clusterID, err := extension.GetClusterID(cluster.Table(tableName), ctx)
			if err != nil {
				return err
			}
			return checkSourceHistory(ctx, cluster, store, formatSource(clusterID, tableName))
		})
	}
	var base *pb.BackupManifest
	if err == nil {
		base, err = f.retrySelectStart(ctx, table.ID)
	}
	if err == nil {
		f.fetchClusterTime(ctx)
		defer clock.StartRepeating(ctx, segmentInterval, f.fetchClusterTime)()
		backupContext, stopBackups := context.WithCancel(ctx)
		var backups sync.WaitGroup
		isVerified := f.hasOwnBase
		backups.Go(func() { f.repeatBackups(backupContext, base, isVerified) })
		err = f.copyWithoutGaps(ctx, table.ID)
		stopBackups()
		backups.Wait()
	}
	if consumer.IsGap(err) {
		return fmt.Errorf("%w; %v cannot be continued without a gap: run this command once without --follow, and then again with it; if that backup is refused, use another location", err, store)
	}
	return err
}

// fetchClusterTime ignores a failure, because the segments go on without a leader. Meanwhile
// they have the steps that the regions report.
func (f *follower) fetchClusterTime(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, segmentInterval)
	defer cancel()
	now, err := consumer.GetClusterTime(ctx, f.cluster, f.tableName)
	if err == nil {
		f.clusterTime.Store(&now)
	}
	f.hasLeader.Store(err == nil)
}

func describeFollowedTable(ctx context.Context, cluster *client.Client, tableName string) (client.TableInfo, error) {
	table, err := cluster.Table(tableName).Describe(ctx)
	if err == nil && table.ChangeRetention == 0 {
		err = fmt.Errorf("table %q has no change retention; set one that outlasts any interruption, such as: regiondb table alter %[1]s --change-retention 3d", tableName)
	}
	return table, err
}

// selectStart continues the newest backup from its last segment. Only a later backup excuses a gap.
func (f *follower) selectStart(ctx context.Context, tableID uint64) (*pb.BackupManifest, error) {
	base, err := f.findNewestBackup(ctx, tableID)
	if rpc.GetCode(err) == rpc.CodeCorrupt {
		f.Monitor.Logger.Error("the manifest of the newest backup is damaged; taking another", "error", err)
	} else if err != nil {
		return nil, err
	}
	if base != nil {
		covered, err := f.verifySegments(ctx, base)
		if err != nil {
			return nil, err
		}
		if last := covered.last; last != nil {
			if f.header, _, err = readSegment(ctx, f.store, last); err != nil {
				return nil, err
			}
			f.markWritten(last)
			if err := f.checkCursor(ctx); !consumer.IsGap(err) || last.watermark >= covered.cursor.GetWatermark() {
				return base, err
			}
			f.Monitor.Logger.Error("changes were not retained, so no instant between these times can be restored",
				"from", consumer.FormatTime(last.watermark), "until", consumer.FormatTime(base.UnixMicroseconds))
		}
		f.startTree(base)
		if err := f.checkCursor(ctx); !consumer.IsGap(err) || covered.last != nil || covered.hasGap {
			return base, err
		}
	}
	f.Monitor.Logger.Info("taking the first backup")
	created, err := Create(ctx, f.cluster, f.tableName, f.store, f.Options)
	if err != nil {
		return nil, err
	} else if _, hasCursor := getCursor(created.manifest); !hasCursor {
		return nil, fmt.Errorf("the change retention of table %q was removed", f.tableName)
	}
	f.hasOwnBase = true
	f.startTree(created.manifest)
	return created.manifest, nil
}

// findNewestBackup returns nil unless that backup has a cursor.
func (f *follower) findNewestBackup(ctx context.Context, tableID uint64) (*pb.BackupManifest, error) {
	clusterID, err := extension.GetClusterID(f.cluster.Table(f.tableName), ctx)
	if err != nil {
		return nil, err
	}
	manifests, err := listManifests(ctx, f.store, completeDirectory)
	for _, stored := range slices.Backward(manifests) {
		if err == nil && stored.source == formatSource(clusterID, f.tableName) {
			manifest, err := readManifest(ctx, f.store, stored.Object)
			if err != nil {
				return nil, err
			} else if manifest.Table.Id != tableID {
				return nil, fmt.Errorf("backup %s is of a table %q that was dropped: %w", stored.id, f.tableName, client.ErrDiscontinuity)
			} else if cursor, _ := getCursor(manifest); cursor.ClusterID == clusterID {
				return manifest, nil
			}
			break
		}
	}
	return nil, err
}

// startTree makes the next segment one without a parent, which starts at one time for all keys.
func (f *follower) startTree(base *pb.BackupManifest) {
	cursor, _ := getCursor(base)
	startTime := cursor.GetWatermark()
	for index := range cursor.Positions {
		cursor.Positions[index].Time = startTime
	}
	f.header = segmentHeader{Cursor: cursor, HistoryPosition: consumer.HistoryPosition{EpochID: base.HistoryPosition.GetEpochId(), Revision: base.HistoryPosition.GetRevision()}}
	f.next = segment{sourceHash: hashSource(formatID(base)), tableID: cursor.TableID, startTime: startTime}
	f.Monitor.SetWatermark(startTime)
}

// markWritten makes the next segment the child of last, whose header is f.header.
func (f *follower) markWritten(last *segment) {
	f.next = segment{sourceHash: last.sourceHash, tableID: last.tableID, depth: last.depth + 1, startTime: last.endTime, parentID: last.id}
	f.entries, f.uncheckedNames = f.entries[:0], append(f.uncheckedNames, last.formatName())
	f.schemaVersion.Store(f.header.SchemaVersion)
	f.Monitor.SetWatermark(last.watermark)
}

func (f *follower) checkCursor(ctx context.Context) error {
	for _, err := range f.cluster.Table(f.tableName).ReadChanges(ctx, f.header.Cursor, client.ChangeOptions{}) {
		return err
	}
	return nil
}

// copyChanges goes on from f.header and f.entries, also after its own failure.
func (f *follower) copyChanges(ctx context.Context) error {
	var writeTime time.Time
	if len(f.entries) > 0 {
		f.recordDefinition(ctx)
		if err := f.writeSegment(ctx); err != nil {
			return err
		}
	}
	hasUnwrittenBatch := false
	for batch, err := range f.cluster.Table(f.tableName).ReadChanges(ctx, f.header.Cursor, client.ChangeOptions{Follow: true, Consumer: f.Monitor.Name}) {
		if err != nil {
			if hasUnwrittenBatch {
				f.recordDefinition(context.WithoutCancel(ctx))
				runCleanup(ctx, f.writeSegment) // The cluster may be lost for good.
			}
			return err
		}
		f.addBatch(batch)
		if hasUnwrittenBatch = time.Since(writeTime) < segmentInterval && len(f.entries) < maxSegmentBytes; !hasUnwrittenBatch {
			writeTime = time.Now()
			f.recordDefinition(ctx)
			if err := f.writeSegment(ctx); err != nil {
				return err
			} else if f.isPathBroken(ctx) {
				return errBrokenPath
			}
		}
	}
	return nil
}

var errBrokenPath = errors.New("the location has lost a segment after the newest backup")

// copyWithoutGaps resumes from the last segment that continues the newest backup whenever a later one is lost.
func (f *follower) copyWithoutGaps(ctx context.Context, tableID uint64) error {
	for {
		err := f.Monitor.RetryTransient(ctx, func() error { return f.copyChanges(ctx) })
		if !errors.Is(err, errBrokenPath) {
			return err
		}
		f.Monitor.Logger.Error("copying changes again", "error", err)
		if _, err := f.retrySelectStart(ctx, tableID); err != nil {
			return err
		}
	}
}

func (f *follower) retrySelectStart(ctx context.Context, tableID uint64) (base *pb.BackupManifest, err error) {
	err = f.Monitor.RetryTransient(ctx, func() (err error) {
		base, err = f.selectStart(ctx, tableID)
		return err
	})
	return base, err
}

// isPathBroken reports whether the segments after the newest backup have a gap, as after a write to
// an unmounted volume. It lists them only if it cannot open a parent, or after mayHaveGap. The next call repeats a failed check.
func (f *follower) isPathBroken(ctx context.Context) (hasGap bool) {
	for ; len(f.uncheckedNames) > 1; f.uncheckedNames = f.uncheckedNames[1:] {
		if object, err := f.store.OpenObject(ctx, f.uncheckedNames[0]); err != nil || object.Close() != nil {
			break
		}
	}
	if !f.mayHaveGap.Swap(false) && len(f.uncheckedNames) <= 1 {
		return false
	}
	base, err := f.findNewestBackup(ctx, f.next.tableID)
	if err == nil && base != nil { // Otherwise repeatBackups takes one.
		var covered coverage
		covered, err = f.findIntactCoverage(ctx, base)
		hasGap = err == nil && covered.hasGap
	}
	if err == nil {
		f.uncheckedNames = f.uncheckedNames[len(f.uncheckedNames)-1:]
	}
	return hasGap
}

func (f *follower) addBatch(batch *client.ChangeBatch) {
	f.history.RecordBatch(&f.header.HistoryPosition, f.tableName, batch)
	for _, entries := range extension.GetEncodedChanges(batch) {
		f.entries = append(f.entries, entries...)
	}
	for index := range batch.Changes {
		f.header.SchemaVersion = max(f.header.SchemaVersion, batch.Changes[index].SchemaVersion)
	}
	f.header.Cursor, f.header.ClockSteps = batch.Cursor, consumer.UniteTimeRanges(append(f.header.ClockSteps, batch.ClockSteps...))
}

// writeSegment uses a new name in each attempt. One that fails late leaves a branch of one segment.
func (f *follower) writeSegment(ctx context.Context) error {
	f.header.ExpiryBound = consumer.ExpiryBound{}
	if f.hasLeader.Load() && f.header.Cursor.GetWatermark()-f.clusterTime.Load().UnixMicroseconds > pb.MaxClockLead.Microseconds() {
		if f.fetchClusterTime(ctx); f.hasLeader.Load() { // Only a time that follows the changes bounds their TTL clocks.
			f.header.ExpiryBound = f.clusterTime.Load().ExpiryBound
		}
	}
	if now := f.clusterTime.Load(); now != nil {
		f.header.ClockSteps = consumer.UniteTimeRanges(append(f.header.ClockSteps, now.ClockSteps...))
		f.header.SkippedTimes = consumer.UniteTimeRanges(append(f.header.SkippedTimes, now.SkippedTimes...))
		f.header.ExpiryFreezes = now.ExpiryFreezes
	}
	if err := f.history.RenewPosition(ctx, &f.header.HistoryPosition); err != nil {
		return describeOtherHistory(err, "the last segment")
	}
	content, err := encodeSegment(f.header, f.entries)
	if err != nil {
		return err
	}
	written := f.next
	written.watermark, written.endTime = f.header.Cursor.GetWatermark(), f.header.Cursor.GetLastTime()
	err = retryTransient(ctx, func() error {
		written.id = rand.Uint64() | 1
		return putChecksummed(ctx, f.store, written.formatName(), content)
	})
	if err == nil {
		f.markWritten(&written)
	}
	return err
}
