package region

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/storedfile"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// Adoption is a manifest of this cluster for files that another one may have written.
type Adoption struct {
	Manifest *pb.Manifest
	// Writer is nil, or holds a rewritten file until the caller releases it.
	Writer storedfile.Writer
	// RowCount is that at the source's TTL clock. ExpiredCellCount cells have expired since.
	RowCount, ExpiredCellCount uint64
}

// AdoptManifest decodes every row in keys of source, whose files are in this cluster's
// store, and returns a manifest for them under schema. That manifest has none of the
// source's sequence numbers and request ids. Its clock is the later of the source's and
// cluster time, so no expired cell returns and no new write is older than a stored one.
func (e *Engine) AdoptManifest(ctx context.Context, source *pb.Manifest, keys row.Range, schema *pb.Schema) (Adoption, error) {
	precedingCount := selectPrecedingFiles(source).end
	if source.Schema == nil || precedingCount > 0 && source.SchemaChange.GetPreviousSchema() == nil ||
		slices.ContainsFunc(source.Files[precedingCount:], (*pb.FileReference).GetPrecedesSchemaChange) {
		return Adoption{}, fmt.Errorf("the manifest lacks the schema of a file: %w", ErrInvalid)
	}
	clusterTime, isExpiryHeld := e.config.Clock.ReadTime()
	if clusterTime == 0 {
		return Adoption{}, fmt.Errorf("no coordinator has sent cluster time yet: %w", ErrUnavailable)
	}
	source = clipManifest(source, keys)
	for _, reference := range source.Files {
		reference.NewestRequestTime = 0
	}
	adopted := Adoption{Manifest: &pb.Manifest{
		RegionId: source.RegionId, Files: source.Files, ReplicaServerIds: source.ReplicaServerIds,
		Schema: schema, SchemaChange: source.SchemaChange, TimestampMark: max(source.TimestampMark, clusterTime),
	}}
	if isExpiryHeld || isInFuture(source.TimestampMark, clusterTime) {
		adopted.Manifest.ExpiryLimit = max(getFlushedExpiryTime(source), 1)
	}
	// A region that is never opened provides the bounds and the engine of the jobs.
	r := &Region{engine: e, keys: keys, manifest: source}
	if err := r.checkRows(ctx, source, &adopted); err != nil || isExtension(source.Schema, schema) {
		return adopted, err
	}
	// Under other limits, the files would show cells that were already gone.
	output, err := r.rewriteFiles(ctx, source)
	adopted.Manifest.Files, adopted.Manifest.SchemaChange = output.listReferences(), nil
	if output != nil {
		output.file.releaseReference()
		adopted.Writer = output.writer
	}
	return adopted, err
}

// checkRows sets the counts of adopted.
func (r *Region) checkRows(ctx context.Context, source *pb.Manifest, adopted *Adoption) error {
	set := r.engine.newSourceSet(source, nil, nil, nil)
	defer set.releaseReference()
	checker := &rowChecker{rowSink: r.newRowSink(ctx, source, true), adopted: adopted}
	defer checker.abortFile()
	if getShortestTTL(adopted.Manifest.Schema) > 0 {
		checker.expiryTime = getFlushedExpiryTime(adopted.Manifest)
	}
	return merge.Compact(ctx, set.fileSources, nil, merge.Retention{Schema: set.schema, Now: getFlushedExpiryTime(source)}, checker)
}

// rowChecker is a rowSink that is paced like one, but writes nothing.
type rowChecker struct {
	*rowSink
	adopted *Adoption
	// expiryTime is zero if no family has a TTL.
	expiryTime int64
	lastKey    []byte
	cells      row.CellReader
	newerCount int
}

func (c *rowChecker) Add(delta *row.Delta) error {
	if bytes.Compare(delta.Key, c.lastKey) <= 0 {
		return fmt.Errorf("row %.64q follows row %.64q: %w", delta.Key, c.lastKey, ErrInvalid)
	}
	c.lastKey = append(c.lastKey[:0], delta.Key...)
	c.adopted.RowCount++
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

func (c *rowChecker) checkCells(cells *row.Row) error {
	c.paceBytes(len(cells.Key) + len(cells.Layout) + len(cells.Data))
	for c.cells.Reset(cells); c.cells.Next(); {
		if cell := &c.cells.Cell; c.expiryTime != 0 && getCellExpiry(findFamily(c.adopted.Manifest.Schema, cell.Family), cell.Timestamp, c.newerCount) < c.expiryTime {
			c.adopted.ExpiredCellCount++
		}
		c.newerCount++
		if !c.cells.HasOlderVersion {
			c.newerCount = 0
		}
	}
	if err := c.cells.Err(); err != nil {
		return fmt.Errorf("row %.64q: %w: %w", c.lastKey, err, ErrInvalid)
	}
	return nil
}
