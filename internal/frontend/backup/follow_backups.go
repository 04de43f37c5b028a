package backup

import (
	"context"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// backupRetryInterval follows the failure of a periodic backup.
	backupRetryInterval = time.Minute
	// presenceCheckInterval is the time between the checks that the location still has the newest backup.
	presenceCheckInterval = 10 * time.Second
	// gapCheckInterval is the time between the listings of all segments.
	gapCheckInterval = 5 * time.Minute
	// maxVerificationCount bounds how often the segments are read in one BackupInterval.
	maxVerificationCount = 12
)

// repeatBackups bounds what a restore replays, and lets a prune delete segments. Its failures
// do not interrupt the segments.
func (f *follower) repeatBackups(ctx context.Context, newest *pb.BackupManifest, isVerified bool) {
	lastTime, checkTime, gapCheckTime, verificationTime := time.Now(), time.Now(), time.Now(), time.Now()
	for isDamaged := !isVerified && f.isBackupDamaged(ctx, newest); clock.Sleep(ctx, time.Second); {
		// Change time includes the time before this process, but stands still during a clock step.
		cursor, _ := getCursor(newest)
		age := max(time.Since(lastTime), time.UnixMicro(f.Monitor.GetWatermark()).Sub(time.UnixMicro(cursor.GetLastTime())))
		isDue := isDamaged || age >= f.BackupInterval || f.schemaVersion.Load() > newest.Table.Schema.Version || f.precedesExpiryFreeze(newest)
		if !isDue && time.Since(checkTime) >= presenceCheckInterval {
			isDue, checkTime = f.isBackupMissing(ctx, newest), time.Now()
		}
		if !isDue && time.Since(verificationTime) >= max(gapCheckInterval, f.BackupInterval/maxVerificationCount) {
			stored, err := f.findNewestBackup(ctx, newest.Table.Id)
			if stored != nil {
				_, _ = f.verifySegments(ctx, stored) // The check of gaps acts on its findings.
			}
			isDamaged, verificationTime = rpc.GetCode(err) == rpc.CodeCorrupt, time.Now()
		}
		if !isDue && time.Since(gapCheckTime) >= gapCheckInterval {
			// The changes of an older gap could leave the retention before they are copied again.
			gapAge := f.measureGapAge(ctx, newest.Table.Id)
			isDue, gapCheckTime = gapAge > newest.Table.Schema.GetChangeRetention()/2, time.Now()
			f.mayHaveGap.Store(gapAge > 0 && !isDue)
		}
		if !isDue {
			continue
		}
		created, err := Create(ctx, f.cluster, f.tableName, f.store, f.Options)
		if err == nil {
			newest, lastTime, isDamaged = created.manifest, time.Now(), false
			f.Monitor.Logger.Info("took a backup", "id", created.ID)
		} else if ctx.Err() == nil {
			f.Monitor.Logger.Error("a backup failed", "error", err)
			clock.Sleep(ctx, backupRetryInterval)
		}
	}
}

// measureGapAge returns by how much the written segments are ahead of those that continue the newest backup, or zero after a failure.
func (f *follower) measureGapAge(ctx context.Context, tableID uint64) time.Duration {
	writtenTime := f.Monitor.GetWatermark()
	newest, err := f.findNewestBackup(ctx, tableID) // A prune may have deleted the segments before another command's backup.
	if newest == nil || err != nil {
		return 0
	}
	covered, err := f.findIntactCoverage(ctx, newest)
	coveredTime := covered.cursor.GetWatermark()
	if covered.last != nil {
		coveredTime = max(coveredTime, covered.last.watermark)
	}
	if err != nil || !covered.hasGap || coveredTime >= writtenTime {
		return 0
	}
	f.Monitor.Logger.Error("the location has lost a segment", "after", consumer.FormatTime(coveredTime))
	return time.Duration(writtenTime-coveredTime) * time.Microsecond
}

// precedesExpiryFreeze reports whether newest lacks the times at which the current freeze has stopped the TTL clocks.
func (f *follower) precedesExpiryFreeze(newest *pb.BackupManifest) bool {
	now := f.clusterTime.Load()
	if now == nil || !newest.Table.Schema.HasTTL() {
		return false
	}
	freeze, isFrozen := consumer.FindExpiryFreeze(now.ExpiryFreezes, now.UnixMicroseconds)
	// A leader's freeze starts at its current time until that has passed the checkpoint's interval.
	return isFrozen && newest.Parts[0].Manifest.FreezeTime != freeze.Start && freeze.Start < now.UnixMicroseconds
}

// isBackupMissing reports whether the location has lost newest and has no later backup of its
// table, as after its volume was replaced. The segments alone restore nothing.
func (f *follower) isBackupMissing(ctx context.Context, newest *pb.BackupManifest) bool {
	manifests, err := listManifests(ctx, f.store, completeDirectory)
	id, source := formatID(newest), formatSource(newest.ClusterId, f.tableName)
	if err != nil || slices.ContainsFunc(manifests, func(stored storedManifest) bool { return stored.source == source && stored.id >= id }) {
		return false
	}
	f.Monitor.Logger.Error("the location has lost the newest backup; taking another", "id", id)
	return true
}

// isBackupDamaged reads the files of a backup that another command has taken. It also reports
// one that it cannot verify before the next backup is due.
func (f *follower) isBackupDamaged(ctx context.Context, base *pb.BackupManifest) bool {
	ctx, cancel := context.WithTimeout(ctx, f.BackupInterval)
	defer cancel()
	missing, err := newSession(f.cluster, f.store, "verification", f.Options).findMissingFiles(ctx, listFiles(base))
	if len(missing) > 0 {
		f.Monitor.Logger.Error("a file of the newest backup is missing or damaged; taking another", "file", missing[0].ObjectName)
	}
	return len(missing) > 0 || err != nil
}

// verifySegments returns the coverage of base without damaged segments. They stay in the
// location, so that a restore is refused, not shortened, until a new branch has passed them.
func (f *follower) verifySegments(ctx context.Context, base *pb.BackupManifest) (coverage, error) {
	for {
		covered, err := f.findIntactCoverage(ctx, base)
		if err != nil || covered.last == nil {
			return covered, err
		}
		var hasDamage atomic.Bool
		err = visitConcurrently(ctx, localConcurrency, covered.listPath(math.MaxInt64), func(ctx context.Context, stored *segment) error {
			if stored.IsArchived {
				return nil
			}
			err := retryTransient(ctx, func() error { return readObject(ctx, f.store, stored.Name, stored.SizeBytes, io.Discard) })
			if code := rpc.GetCode(err); code != rpc.CodeCorrupt && code != rpc.CodeNotFound {
				return err
			}
			f.Monitor.Logger.Error("a segment is damaged", "name", stored.Name)
			f.damagedSegments.Store(stored.Name, true)
			hasDamage.Store(true)
			return nil
		})
		if err != nil || !hasDamage.Load() {
			return covered, err
		}
	}
}

// findIntactCoverage treats the segments that are known to be damaged as a gap.
func (f *follower) findIntactCoverage(ctx context.Context, base *pb.BackupManifest) (coverage, error) {
	tree, err := listSegments(ctx, f.store)
	stored := tree.findCoverage(base)
	covered := tree.removeSegments(func(s *segment) bool {
		_, isDamaged := f.damagedSegments.Load(s.Name)
		return isDamaged
	}).findCoverage(base)
	covered.hasGap = covered.hasGap || stored.last != nil && (covered.last == nil || covered.last.watermark < stored.last.watermark)
	return covered, err
}
