package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// restoreAttribute marks a table from its creation until its last row is written.
	restoreAttribute = "regiondb.restore_incomplete"
	// restoreSenderCount is shared among the parts that are written at once.
	restoreSenderCount = 16
)

// IsRestoreIncomplete reports whether a restore into the table is running or was
// interrupted.
func IsRestoreIncomplete(info client.TableInfo) bool {
	return len(info.Attributes[restoreAttribute]) > 0
}

// VerifiedBackup describes a backup whose checksums match.
type VerifiedBackup struct {
	*Manifest
	// ExpiredCellCount of the CellCount cells are older than their family's TTL.
	CellCount, ExpiredCellCount int64
}

// VerifyBackup reads the whole backup in directory, and checks every checksum.
func VerifyBackup(ctx context.Context, directory string, progress *Progress) (VerifiedBackup, error) {
	manifest, err := readManifest(directory)
	if err != nil {
		return VerifiedBackup{}, err
	}
	rowCount, _ := manifest.SumParts()
	progress.TotalRowCount.Store(rowCount)
	families, now := manifest.listFamilies(), time.Now()
	var cellCount, expiredCellCount atomic.Int64
	err = forEachPart(ctx, len(manifest.Parts), func(ctx context.Context, index int) error {
		var partCellCount, partExpiredCount int64
		err := visitPart(directory, manifest, index, progress, func(next client.Row) error {
			partCellCount += int64(len(next.Cells))
			partExpiredCount += countExpiredCells(next.Cells, families, now)
			return ctx.Err()
		})
		cellCount.Add(partCellCount)
		expiredCellCount.Add(partExpiredCount)
		return err
	})
	return VerifiedBackup{manifest, cellCount.Load(), expiredCellCount.Load()}, err
}

// visitPart visits the rows of one part, and compares the part with the manifest.
func visitPart(directory string, manifest *Manifest, index int, progress *Progress, visitRow func(client.Row) error) error {
	file, err := os.Open(getPartPath(directory, index))
	if err != nil {
		return err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxBlockBytes))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	reader := partReader{decompressor: decompressor, visitRow: visitRow, progress: progress}
	summary, err := reader.readPart(file)
	if expected := manifest.Parts[index]; err == nil && summary != expected {
		err = fmt.Errorf("%w: checksum mismatch: found %+v, expected %+v", client.ErrCorrupt, summary, expected)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	return nil
}

// RestoreOptions configure Restore.
type RestoreOptions struct {
	// ShouldRemoveTTL creates every family without its TTL, so that no cell is expired.
	ShouldRemoveTTL bool
	Progress        *Progress
}

// Restore verifies the backup in directory, and then creates tableName from it.
// It does not apply the manifest's grants.
func Restore(ctx context.Context, cluster *client.Client, tableName, directory string, options RestoreOptions) (backup VerifiedBackup, err error) {
	table := cluster.Table(tableName)
	switch info, err := table.Describe(ctx); {
	case err == nil && IsRestoreIncomplete(info):
		return backup, fmt.Errorf("table %q is an incomplete restore; drop it or choose another name: %w", tableName, client.ErrAlreadyExists)
	case err == nil:
		return backup, fmt.Errorf("table %q %w; restore creates its table, so drop it or choose another name", tableName, client.ErrAlreadyExists)
	case !errors.Is(err, client.ErrTableNotFound):
		return backup, err
	}
	if backup, err = VerifyBackup(ctx, directory, &Progress{}); err != nil {
		return backup, err
	}
	manifest, progress := backup.Manifest, cmp.Or(options.Progress, &Progress{})
	rowCount, _ := manifest.SumParts()
	progress.TotalRowCount.Store(rowCount)
	spec := client.TableSpec{Name: tableName, SplitKeys: manifest.SplitKeys, Attributes: map[string][]byte{restoreAttribute: []byte("true")}}
	maps.Copy(spec.Attributes, manifest.Attributes)
	// The granularity applies last, because cells that precede it keep their timestamps.
	delete(spec.Attributes, row.MillisecondsAttribute)
	// So does deletion protection, because an incomplete restore must be droppable.
	delete(spec.Attributes, row.ProtectionAttribute)
	for _, family := range manifest.listFamilies() {
		if options.ShouldRemoveTTL {
			family.TTL, family.MinVersions = 0, 0
		}
		spec.Families = append(spec.Families, family)
	}
	if err := cluster.CreateTable(ctx, spec); err != nil {
		return backup, err
	}
	err = forEachPart(ctx, len(manifest.Parts), func(ctx context.Context, index int) error {
		writer := startRowWriter(ctx, table, restoreSenderCount/min(len(manifest.Parts), partConcurrency))
		err := visitPart(directory, manifest, index, progress, writer.writeRow)
		return cmp.Or(writer.finishWrites(), err)
	})
	if err == nil {
		err = table.Alter(ctx, client.TableChange{SetAttributes: map[string][]byte{
			restoreAttribute: nil, row.MillisecondsAttribute: manifest.Attributes[row.MillisecondsAttribute],
			row.ProtectionAttribute: manifest.Attributes[row.ProtectionAttribute],
		}})
	}
	if err != nil {
		return backup, fmt.Errorf("%w; table %q is incomplete, drop it and restore again", err, tableName)
	}
	return backup, nil
}
