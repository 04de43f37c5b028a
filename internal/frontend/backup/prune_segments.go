package backup

import (
	"context"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
)

// findUnneededSegments returns those that end before the oldest kept backup of their table, or of
// their source if that table has none. Later backups, running ones included, have later cursors,
// so no claim or deletion list is needed. A table without a backup that has a cursor needs no segment.
func (p *pruner) findUnneededSegments(ctx context.Context) (unneeded []objectstore.Object, _ error) {
	type tableKey struct{ sourceHash, tableID uint64 }
	tableTimes, sourceTimes := map[tableKey]int64{}, map[uint64]int64{}
	for group, kept := range p.oldestKept {
		manifest, err := readManifest(ctx, p.store, kept.Object)
		if err != nil {
			return nil, newUnknownFilesError(err)
		}
		cursor, _ := getCursor(manifest)
		sourceHash, oldestTime := hashSource(kept.id), min(manifest.UnixMicroseconds, cursor.GetWatermark())
		if sourceTimes[sourceHash] = max(sourceTimes[sourceHash], oldestTime); p.hasKeptCursor[group] {
			tableTimes[tableKey{sourceHash, group.tableID}] = oldestTime
		}
	}
	objects, err := listObjects(ctx, p.store, segmentDirectory)
	if err != nil {
		return nil, err
	}
	hasNewBackup, err := p.listSourcesWithNewBackups(ctx)
	for _, object := range objects {
		parsed, isValid := parseSegment(object)
		oldestTime, hasBackup := tableTimes[tableKey{parsed.sourceHash, parsed.tableID}]
		if !hasBackup {
			oldestTime = sourceTimes[parsed.sourceHash]
		}
		if isValid && (parsed.endTime <= oldestTime || !hasBackup && !hasNewBackup[parsed.sourceHash]) {
			unneeded = append(unneeded, object)
		}
	}
	return unneeded, err
}

// listSourcesWithNewBackups returns the hashes of the sources with a backup that runs, or has completed since selectBackups.
func (p *pruner) listSourcesWithNewBackups(ctx context.Context) (map[uint64]bool, error) {
	hasNewBackup := map[uint64]bool{}
	for _, directory := range []string{runningDirectory, completeDirectory} {
		manifests, err := listManifests(ctx, p.store, directory)
		if err != nil {
			return nil, err
		}
		for _, stored := range manifests {
			if _, isCounted := p.groups[stored.id]; !isCounted && (directory == completeDirectory || time.Since(stored.ModificationTime) < claimTimeout) {
				hasNewBackup[hashSource(stored.id)] = true
			}
		}
	}
	return hasNewBackup, nil
}
