package bulk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/client"
)

const (
	// maxPartCount bounds the files of a backup. Each holds consecutive regions.
	maxPartCount = 64
	// partConcurrency is the number of parts that are read or written at once.
	partConcurrency = 8
)

var errSchemaChanged = errors.New("the table was replaced or its families changed during the backup; run it again")

// Backup copies a live table into directory, which must be absent or empty. The
// copy holds every write that was acknowledged before the call, unless a later
// write replaced it.
func Backup(ctx context.Context, table *client.Table, directory string, progress *Progress) (*Manifest, error) {
	manifest := &Manifest{FormatVersion: backupFormatVersion, StartTime: time.Now().UTC()}
	info, err := table.Describe(ctx)
	if err != nil {
		return nil, err
	}
	if IsRestoreIncomplete(info) {
		return nil, fmt.Errorf("table %q is an incomplete restore", info.Name)
	}
	regions, err := table.ListRegions(ctx)
	if err != nil {
		return nil, err
	}
	manifest.Table, manifest.Attributes, manifest.Grants = info.Name, info.Attributes, info.Grants
	for _, family := range info.Families {
		manifest.Families = append(manifest.Families, manifestFamily(family))
	}
	for _, region := range regions {
		if len(region.StartKey) > 0 {
			manifest.SplitKeys = append(manifest.SplitKeys, region.StartKey)
		}
	}
	if err := createEmptyDirectory(directory); err != nil {
		return nil, err
	}
	job := backupJob{tableScanner{table: table, families: info.Families}, directory, manifest, progress}
	if err = job.writeParts(ctx); err == nil {
		err = checkSchemaIsUnchanged(ctx, table, info)
	}
	if err == nil {
		err = writeManifest(directory, manifest)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; the backup in %s is incomplete, remove it", err, directory)
	}
	return manifest, nil
}

func createEmptyDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	if len(entries) > 0 {
		return fmt.Errorf("%s contains %q; a backup needs a new or empty directory", directory, entries[0].Name())
	}
	return err
}

func checkSchemaIsUnchanged(ctx context.Context, table *client.Table, before client.TableInfo) error {
	after, err := table.Describe(ctx)
	if err == nil && (after.ID != before.ID || !slices.Equal(after.Families, before.Families)) {
		return errSchemaChanged
	}
	return err
}

// listPartRanges divides the whole key space at some of splitKeys.
func listPartRanges(splitKeys [][]byte) []client.Range {
	ranges := []client.Range{{}}
	step := len(splitKeys)/maxPartCount + 1
	for index := step - 1; index < len(splitKeys); index += step {
		ranges[len(ranges)-1].End = splitKeys[index]
		ranges = append(ranges, client.Range{Start: splitKeys[index]})
	}
	return ranges
}

// forEachPart calls process concurrently for the indexes below partCount.
func forEachPart(ctx context.Context, partCount int, process func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partConcurrency)
	for index := range partCount {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return process(ctx, index)
		})
	}
	return group.Wait()
}

type backupJob struct {
	scanner   tableScanner
	directory string
	manifest  *Manifest
	progress  *Progress
}

func (j *backupJob) writeParts(ctx context.Context) error {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(partConcurrency), zstd.WithWindowSize(targetBlockBytes))
	if err != nil {
		return err
	}
	ranges := listPartRanges(j.manifest.SplitKeys)
	j.manifest.Parts = make([]partSummary, len(ranges))
	return forEachPart(ctx, len(ranges), func(ctx context.Context, index int) error {
		file, err := os.OpenFile(getPartPath(j.directory, index), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		writer, scanner := newPartWriter(file, j.manifest.Families, compressor, j.progress), j.scanner
		scanner.visitRow = writer.writeRow
		if err = scanner.scanRange(ctx, ranges[index]); err == nil {
			j.manifest.Parts[index], err = writer.finishPart()
		}
		return errors.Join(err, file.Sync(), file.Close())
	})
}
