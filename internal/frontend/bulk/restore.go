package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"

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

// VerifyBackup reads the whole backup in directory, and checks every checksum.
func VerifyBackup(ctx context.Context, directory string, progress *Progress) (*Manifest, error) {
	manifest, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	rowCount, _ := manifest.SumParts()
	progress.TotalRowCount.Store(rowCount)
	return manifest, forEachPart(ctx, len(manifest.Parts), func(ctx context.Context, index int) error {
		return visitPart(directory, manifest, index, progress, func(client.Row) error { return ctx.Err() })
	})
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

// Restore verifies the backup in directory, and then creates tableName from it.
// It does not apply the manifest's grants.
func Restore(ctx context.Context, cluster *client.Client, tableName, directory string, progress *Progress) (*Manifest, error) {
	table := cluster.Table(tableName)
	switch info, err := table.Describe(ctx); {
	case err == nil && IsRestoreIncomplete(info):
		return nil, fmt.Errorf("table %q is an incomplete restore; drop it or choose another name: %w", tableName, client.ErrAlreadyExists)
	case err == nil:
		return nil, fmt.Errorf("table %q %w; restore creates its table, so drop it or choose another name", tableName, client.ErrAlreadyExists)
	case !errors.Is(err, client.ErrTableNotFound):
		return nil, err
	}
	manifest, err := VerifyBackup(ctx, directory, &Progress{})
	if err != nil {
		return nil, err
	}
	rowCount, _ := manifest.SumParts()
	progress.TotalRowCount.Store(rowCount)
	spec := client.TableSpec{Name: tableName, SplitKeys: manifest.SplitKeys, Attributes: map[string][]byte{restoreAttribute: []byte("true")}}
	maps.Copy(spec.Attributes, manifest.Attributes)
	// The granularity applies last, because cells that precede it keep their timestamps.
	delete(spec.Attributes, row.MillisecondsAttribute)
	for _, family := range manifest.Families {
		spec.Families = append(spec.Families, client.Family(family))
	}
	if err := cluster.CreateTable(ctx, spec); err != nil {
		return nil, err
	}
	err = forEachPart(ctx, len(manifest.Parts), func(ctx context.Context, index int) error {
		writer := startRowWriter(ctx, table, restoreSenderCount/min(len(manifest.Parts), partConcurrency))
		err := visitPart(directory, manifest, index, progress, writer.writeRow)
		return cmp.Or(writer.finishWrites(), err)
	})
	if err == nil {
		err = table.Alter(ctx, client.TableChange{SetAttributes: map[string][]byte{
			restoreAttribute: nil, row.MillisecondsAttribute: manifest.Attributes[row.MillisecondsAttribute],
		}})
	}
	if err != nil {
		return nil, fmt.Errorf("%w; table %q is incomplete, drop it and restore again", err, tableName)
	}
	return manifest, nil
}
