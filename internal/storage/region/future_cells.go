package region

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/resolve"
)

// A write with a server timestamp reads its columns only while a memtable or file of its region has
// a cell with a higher timestamp. See journal/bug-L240-future-cell-hides-writes.md.

// getMaxCellTimestamp returns an upper bound of the timestamps in s. The caller holds the region's mutex.
func (s *sourceSet) getMaxCellTimestamp() int64 {
	maxTimestamp := s.active.maxCellTimestamp
	if s.frozen != nil {
		maxTimestamp = max(maxTimestamp, s.frozen.maxCellTimestamp)
	}
	if !s.hasMaxFileTimestamp {
		s.maxFileTimestamp, s.hasMaxFileTimestamp = 0, true
		for _, listed := range s.files {
			timestamp, isExact := listed.reader.GetTimestampBound()
			s.maxFileTimestamp, s.hasMaxFileTimestamp = max(s.maxFileTimestamp, timestamp), s.hasMaxFileTimestamp && isExact
		}
	}
	return max(maxTimestamp, s.maxFileTimestamp)
}

// omitFilesUpTo removes the oldest files from a query of set while they have no cell above timestamp.
// Such files can neither delete such a cell nor push it beyond a limit.
func (s *readScratch) omitFilesUpTo(set *sourceSet, timestamp int64) {
	omittedCount := slices.IndexFunc(set.files, func(listed *file) bool {
		bound, _ := listed.reader.GetTimestampBound()
		return bound > timestamp
	})
	if omittedCount < 0 {
		omittedCount = len(set.fileSources)
	} else if len(set.fileSources) != len(set.files) { // A schema change has joined the oldest files.
		return
	}
	s.query.Sources, s.query.Tail, s.query.TailCount = s.query.Sources[:len(s.query.Sources)-omittedCount], nil, 0
}

// pinFutureCells keeps the region's current state for raiseTimestamps, if it has a cell above
// the ingestion's time. The caller holds the region's mutex.
func (i *Ingestion) pinFutureCells() error {
	r := i.region
	i.maxStoredTimestamp, i.beginReadPoint = r.sources.Load().getMaxCellTimestamp(), r.clock.GetLastTime().Timestamp
	if i.maxStoredTimestamp <= i.beginTime.CellTimestamp {
		return nil
	}
	err := r.engine.CheckPinMemory()
	if err == nil {
		i.beginSources, _ = r.acquireSources()
	}
	return err
}

// AnnounceDeletion precedes AddRows with ranges that Commit will delete, so that their future cells raise no timestamp.
func (i *Ingestion) AnnounceDeletion(deletedRanges []row.Range) {
	for _, keys := range merge.UniteRanges(deletedRanges) {
		i.announcedRanges = append(i.announcedRanges, keys.Clone())
	}
}

// raiseTimestamps returns the operations of mutation, above the future cells of the ingestion's beginning.
func (i *Ingestion) raiseTimestamps(mutation *row.Mutation) ([]row.Operation, error) {
	now, engine := &i.beginTime, i.region.engine
	if !resolve.MayFollowFutureVersion(mutation, now.CellTimestamp, i.maxStoredTimestamp) {
		return mutation.Operations, nil
	}
	scratch := engine.readScratches.Get().(*readScratch)
	defer engine.releaseReadScratch(scratch)
	times := resolve.Times{CellTimestamp: now.CellTimestamp, Granularity: now.Granularity, ExpiryTime: now.GetExpiryTime()}
	return resolve.RaiseServerTimestamps(mutation.Operations, i.schema, times, func(selection *row.Selection) (*row.Row, error) {
		if i.beginSources == nil || i.isRowDeleted {
			return &row.Row{}, nil
		}
		scratch.prepareQuery(i.beginSources, i.beginReadPoint, times.ExpiryTime, selection, true)
		scratch.omitFilesUpTo(i.beginSources, now.CellTimestamp)
		return scratch.readRow(i.lastKey)
	})
}
