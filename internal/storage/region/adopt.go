package region

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/storedfile"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

// minDividedBytes is the least size whose check is worth two goroutines.
const minDividedBytes = 1 << 20

// Adoption is a manifest of this cluster for files that another one may have written.
type Adoption struct {
	Manifest *pb.Manifest
	// Writers hold the rewritten file, if there is one, until the caller releases them.
	Writers []storedfile.Writer
	AdoptedCounts
}

// AdoptedCounts has the rows at the source's TTL clock, and the cells that have expired since.
type AdoptedCounts struct{ RowCount, ExpiredCellCount uint64 }

// AdoptManifest decodes every row in keys of source, whose files are in this cluster's
// store, and returns a manifest for them under table's schema. That manifest has none of the
// source's sequence numbers and request ids. Its clock is the later of the source's and
// cluster time, so no expired cell returns and no new write is older than a stored one.
func (e *Engine) AdoptManifest(ctx context.Context, source *pb.Manifest, keys row.Range, table *pb.Table, concurrency int) (Adoption, error) {
	schema, precedingCount := table.Schema, compaction.SelectPrecedingFiles(source).End
	if source.Schema == nil || precedingCount > 0 && source.SchemaChange.GetPreviousSchema() == nil ||
		slices.ContainsFunc(source.Files[precedingCount:], (*pb.FileReference).GetPrecedesSchemaChange) {
		return Adoption{}, fmt.Errorf("the manifest lacks the schema of a file: %w", ErrInvalid)
	}
	source = clipManifest(source, keys)
	for _, reference := range source.Files {
		reference.NewestRequestTime = 0
	}
	adopted := Adoption{Manifest: &pb.Manifest{
		RegionId: source.RegionId, Files: source.Files, ReplicaServerIds: source.ReplicaServerIds,
		Schema: schema, SchemaChange: source.SchemaChange, TimestampMark: source.TimestampMark, ExpiryLimit: source.ExpiryLimit, FreezeTime: source.FreezeTime,
	}}
	if err := e.advanceManifestClock(adopted.Manifest, table); err != nil {
		return Adoption{}, err
	}
	err := e.checkIndexes(ctx, source, concurrency)
	if err == nil {
		adopted.AdoptedCounts, err = e.checkRows(ctx, source, adopted.Manifest, concurrency)
	}
	mayHaveDroppedFamily := source.SchemaChange != nil && !isExtension(schema, source.Schema)
	if err != nil || isExtension(source.Schema, schema) && !mayHaveDroppedFamily {
		return adopted, err
	}
	// Under other limits, or with a family that source has dropped, the files would show cells that were already gone.
	rewrite := e.newJob(ctx, keys, source, pb.FilePurpose_FILE_PURPOSE_BULK)
	defer rewrite.releaseFiles()
	files, err := rewrite.rewriteFiles(source)
	if err != nil {
		return Adoption{}, err
	}
	adopted.Manifest.Files, adopted.Manifest.SchemaChange = files, nil
	adopted.Writers, rewrite.writers = rewrite.writers, nil
	return adopted, nil
}

// CountExpiredCells decodes every row in keys of source, and returns how many cells exist at
// its TTL clock, but have expired by now under schema.
func (e *Engine) CountExpiredCells(ctx context.Context, source *pb.Manifest, keys row.Range, schema *pb.Schema) (uint64, error) {
	restored := &pb.Manifest{Schema: schema, TimestampMark: source.TimestampMark, ExpiryLimit: source.ExpiryLimit, FreezeTime: source.FreezeTime}
	if err := e.advanceManifestClock(restored, &pb.Table{}); err != nil {
		return 0, err
	}
	source = clipManifest(source, keys)
	counts, err := e.checkRows(ctx, source, restored, 1)
	return counts.ExpiredCellCount, err
}

// GetFreezeTime returns pb.Manifest.FreezeTime for a part that is cut now.
func (e *Engine) GetFreezeTime() int64 { return regionclock.ReadSource(e.config.Clock).GetFreezeTime() }

func (e *Engine) advanceManifestClock(manifest *pb.Manifest, table *pb.Table) error {
	now := regionclock.ReadSource(e.config.Clock)
	if now.ClusterMicroseconds == 0 {
		return errNoClusterTime
	}
	manifest.AdvanceClock(table.GetRestoreTime(now))
	return nil
}

// checkIndexes fails if a get or a scan could miss a row that checkRows finds.
func (e *Engine) checkIndexes(ctx context.Context, source *pb.Manifest, concurrency int) error {
	set := e.newSourceSet(source, nil, nil, nil)
	defer set.releaseReference()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(concurrency, 1))
	for _, listed := range set.files {
		listed.reader.MarkForeign()
		shareCount := max(min(concurrency, int(listed.reference.ReferencedBytes/(minDividedBytes/2))), 1)
		for shareIndex := range shareCount {
			group.Go(func() error {
				checker := rowChecker{pacer: output{job: e.newJob(ctx, row.Range{}, source, pb.FilePurpose_FILE_PURPOSE_BULK)}}
				return listed.reader.CheckIndex(shareIndex, shareCount, func(byteCount int) error {
					checker.paceBytes(byteCount)
					return ctx.Err()
				})
			})
		}
	}
	return group.Wait()
}

func (e *Engine) checkRows(ctx context.Context, source, adopted *pb.Manifest, concurrency int) (AdoptedCounts, error) {
	set := e.newSourceSet(source, nil, nil, nil)
	defer set.releaseReference()
	for _, listed := range set.files {
		listed.reader.MarkForeign()
		if err := e.checkFileFormat(listed); err != nil {
			return AdoptedCounts{}, err
		}
	}
	if concurrency > 1 && compaction.SumReferencedBytes(source.Files) >= minDividedBytes {
		largest := slices.MaxFunc(set.files, func(a, b *file) int { return cmp.Compare(a.reference.ReferencedBytes, b.reference.ReferencedBytes) })
		if key, err := largest.reader.FindMiddleKey(); err != nil {
			return AdoptedCounts{}, err
		} else if key != nil {
			return e.checkHalves(ctx, source, adopted, key, concurrency/2)
		}
	}
	checker := &rowChecker{pacer: output{job: e.newJob(ctx, row.Range{}, source, pb.FilePurpose_FILE_PURPOSE_BULK)}, schema: adopted.Schema}
	if adopted.Schema.GetShortestTTL() > 0 {
		checker.expiryTime = getFlushedExpiryTime(adopted)
	}
	err := merge.Compact(ctx, set.fileSources, nil, merge.Retention{Schema: set.schema, Now: getFlushedExpiryTime(source)}, checker)
	return checker.counts, err
}

func (e *Engine) checkHalves(ctx context.Context, source, adopted *pb.Manifest, key []byte, concurrency int) (AdoptedCounts, error) {
	var left, right AdoptedCounts
	var group errgroup.Group
	leftSource, rightSource := SplitManifest(source, key)
	group.Go(func() (err error) {
		left, err = e.checkRows(ctx, leftSource, adopted, concurrency)
		return err
	})
	right, err := e.checkRows(ctx, rightSource, adopted, concurrency)
	err = cmp.Or(group.Wait(), err)
	return AdoptedCounts{left.RowCount + right.RowCount, left.ExpiredCellCount + right.ExpiredCellCount}, err
}

// rowChecker is a merge.Output that is paced like a rowSink, but writes nothing.
type rowChecker struct {
	pacer  output
	schema *pb.Schema
	counts AdoptedCounts
	// expiryTime is zero if no family has a TTL.
	expiryTime int64
	lastKey    []byte
	cells      versionReader
}

func (c *rowChecker) SetRangeTombstones([]row.Range) {}

// SkipRow implements merge.SkipObserver.
func (c *rowChecker) SkipRow() { c.pacer.paceBytes(skippedRowBytes) }

func (c *rowChecker) Add(delta *row.Delta) error {
	if bytes.Compare(delta.Key, c.lastKey) <= 0 {
		return fmt.Errorf("row %.64q follows row %.64q: %w", delta.Key, c.lastKey, ErrInvalid)
	}
	c.lastKey = append(c.lastKey[:0], delta.Key...)
	c.counts.RowCount++
	c.cells.startRow()
	if delta.Fragments == nil {
		return c.checkCells(&delta.Row)
	}
	for {
		fragment, err := delta.Fragments.ReadFragment()
		if fragment == nil || err != nil {
			return err
		}
		if err := c.checkCells(fragment); err != nil {
			return err
		}
	}
}

func (c *rowChecker) paceBytes(byteCount int) {
	if c.pacer.paceBytes(byteCount) && c.pacer.job.engine.config.Background.HasReads() {
		// A check never waits for I/O, and the kernel queues waking threads behind a busy
		// one for milliseconds. time.Sleep would last a millisecond. See journal/backups.md.
		_, _ = unix.Select(0, nil, nil, nil, &unix.Timeval{Usec: 1})
	}
}

func (c *rowChecker) checkCells(cells *row.Row) error {
	c.paceBytes(len(cells.Key) + len(cells.Layout) + len(cells.Data))
	for c.cells.Reset(cells); c.cells.readCell(); {
		if cell := &c.cells.Cell; c.expiryTime != 0 && getCellExpiry(c.schema.FindFamily(cell.Family), cell.Timestamp, c.cells.newerCount) < c.expiryTime {
			c.counts.ExpiredCellCount++
		}
	}
	if err := c.cells.Err(); err != nil {
		return fmt.Errorf("row %.64q: %w: %w", c.lastKey, err, ErrInvalid)
	}
	return nil
}
