package bulk

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func runBulkImports(t *testing.T, test func(f fixture, table *client.Table, options ImportOptions)) {
	synctest.Test(t, func(t *testing.T) {
		f := fixture{T: t, client: memcluster.Start(t, memcluster.Options{ServerCount: 4}).OpenClient()}
		test(f, f.createTable("bulk"), ImportOptions{IsBulk: true, CheckpointDirectory: t.TempDir(), ReportWarning: func(message string) { t.Error(message) }})
	})
}

func importText(ctx context.Context, table *client.Table, options ImportOptions, texts ...string) (ImportResult, error) {
	var sources []Source
	for _, text := range texts {
		sources = append(sources, newSource("input", strings.NewReader(text)))
	}
	return Import(ctx, table, sources, options)
}

func TestBulkImportJoinsTheLinesOfEachKey(t *testing.T) {
	runBulkImports(t, func(f fixture, table *client.Table, options ImportOptions) {
		const versionCount = row.MaxOperationCount + 10
		var versions strings.Builder
		for _, index := range rand.Perm(versionCount) {
			fmt.Fprintf(&versions, "wide,%d,%d\n", 1_700_000_000+index, index)
		}
		options.TimestampColumn, options.OnDuplicate = "time", OnDuplicateLast
		result, err := importText(f.Context(), table, options,
			"key,time,m:b,m:a\nr,1700000000,first,kept\n", "key,time,v:x\n"+versions.String(), `{"key":"r","time":1700000000,"m:b":"last"}`)
		require.NoError(f, err)
		require.EqualValues(f, 2, result.RowCount)
		rows := f.listRows(table, nil)
		require.Equal(f, "r m:a=kept m:b=last", formatRow(rows[0]))
		require.Len(f, rows[1].Cells, versionCount)
		for position, cell := range rows[1].Cells {
			require.Equal(f, fmt.Sprint(versionCount-1-position), string(cell.Value))
		}
	})
}

func TestPartsAreCutOnlyAtTheRegionsOfShares(t *testing.T) {
	divideAt := func(boundaries string) []client.Range {
		ranges := []client.Range{{}}
		for _, boundary := range strings.Fields(boundaries) {
			ranges[len(ranges)-1].End = []byte(boundary)
			ranges = append(ranges, client.Range{Start: []byte(boundary)})
		}
		return ranges
	}
	var regions []client.Region
	for _, keys := range divideAt("b d f h k") {
		regions = append(regions, client.Region{StartKey: keys.Start, EndKey: keys.End})
	}
	require.Equal(t, divideAt("b e f k"), cutAtRegions(divideAt("e f"), divideAt("a b1 c g z"), regions))
	require.Equal(t, divideAt("e"), cutAtRegions(divideAt("e"), divideAt("a c"), nil))
}

func TestSmallBulkImportIntoManyRegionsResumesEachPart(t *testing.T) {
	const regionCount, rowCount = 50, 1000
	var splitKeys, expectedRows []string
	input := "key,v:x\n"
	for index := range rowCount {
		if index%(rowCount/regionCount) == 1 {
			splitKeys = append(splitKeys, fmt.Sprintf("%04d", index))
		}
		input, expectedRows = input+fmt.Sprintf("%04d,%01000d\n", index, index), append(expectedRows, fmt.Sprintf("%04d v:x=%01000d", index, index))
	}
	synctest.Test(t, func(t *testing.T) {
		cluster := memcluster.Start(t, memcluster.Options{ServerCount: 3})
		f := fixture{T: t, client: cluster.OpenClient()}
		table, options := f.createTable("small", splitKeys...), ImportOptions{IsBulk: true, CheckpointDirectory: t.TempDir()}
		cluster.Fabric.SetDelay(time.Millisecond, time.Millisecond)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		interrupted := options
		interrupted.ReportWriteStart = func(progress *Progress) { context.AfterFunc(f.cancelOnProgress(progress), cancel) }
		_, err := importText(ctx, table, interrupted, input)
		require.ErrorIs(t, err, context.Canceled)
		time.Sleep(time.Second)
		committedRows := f.formatRows(table)
		require.NotEqual(t, expectedRows[:len(committedRows)], committedRows, "one worker has committed the regions in key order")
		result, err := importText(t.Context(), table, options, input)
		require.NoError(t, err)
		require.EqualValues(t, len(committedRows), result.ResumedRowCount)
		require.Equal(t, expectedRows, f.formatRows(table))
	})
}

func TestInterruptedBulkImportResumes(t *testing.T) {
	const rowCount, valueBytes, splitCount = 5000, 10_000, 20
	var lines strings.Builder
	for _, index := range rand.Perm(rowCount) {
		fmt.Fprintf(&lines, "%05d,%0*d\n", index, valueBytes, index)
	}
	input := "key,v:x\n" + lines.String()
	interruptImport := func(f fixture, table *client.Table, options ImportOptions) {
		// The last key range then ends with many small files, so the interruption leaves it incomplete.
		for index := range splitCount {
			require.NoError(f, table.SplitRegion(f.Context(), fmt.Appendf(nil, "%05d", rowCount-1-index)))
		}
		options.ReportWarning = func(string) {}
		ctx, cancel := context.WithCancel(f.Context())
		defer cancel()
		options.ReportWriteStart = func(progress *Progress) { context.AfterFunc(f.cancelOnProgress(progress), cancel) }
		_, err := importText(ctx, table, options, input)
		require.ErrorIs(f, err, context.Canceled)
		time.Sleep(time.Second) // A commit that is still in flight applies.
	}
	requireWholeInput := func(f fixture, table *client.Table, options ImportOptions) {
		rows := f.listRows(table, nil)
		require.Len(f, rows, rowCount)
		for index, stored := range rows {
			require.Equal(f, fmt.Sprintf("%05d v:x=%0*d", index, valueBytes, index), formatRow(stored), "expected one version")
		}
		remaining, err := os.ReadDir(options.CheckpointDirectory)
		require.NoError(f, err)
		require.Empty(f, remaining)
	}
	runBulkImports(t, func(f fixture, table *client.Table, options ImportOptions) {
		interruptImport(f, table, options)
		result, err := importText(f.Context(), table, options, input)
		require.NoError(f, err)
		require.Positive(f, result.ResumedRowCount)
		require.Less(f, result.ResumedRowCount, int64(rowCount))
		requireWholeInput(f, table, options)
		regions, err := table.ListRegions(f.Context())
		require.NoError(f, err)
		require.Len(f, regions, splitCount+2)
		require.NotEqual(f, regions[0].Server, regions[1].Server)
	})
	runBulkImports(t, func(f fixture, table *client.Table, options ImportOptions) {
		interruptImport(f, table, options)
		committed := f.listRows(table, &client.Selection{KeysOnly: true})
		require.NoError(f, table.DeleteRange(f.Context(), client.Range{Start: committed[1].Key}))
		// The deletion may cover a whole upload, as a rollback does, and covers remaining rows.
		options.ShouldKeepDeletions, options.ShouldOverwriteRemaining = true, true
		result, err := importText(f.Context(), table, options, input)
		require.NoError(f, err)
		require.EqualValues(f, len(committed), result.ResumedRowCount)
		require.Len(f, f.listRows(table, &client.Selection{KeysOnly: true}), rowCount-len(committed)+1)
	})
	runBulkImports(t, func(f fixture, table *client.Table, options ImportOptions) {
		interruptImport(f, table, options)
		require.NoError(f, table.DeleteRange(f.Context(), client.Range{}))
		_, err := importText(f.Context(), table, options, input)
		require.ErrorContains(f, err, "--keep-deletions")
		require.Empty(f, f.listRows(table, nil))
		options.ShouldStartOver = true
		_, err = importText(f.Context(), table, options, input)
		require.NoError(f, err)
		requireWholeInput(f, table, options)
	})
}

// Each delay interrupts the import at another point of its uploads, as a kill would.
func TestResumedBulkImportKeepsLaterWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := memcluster.Start(t, memcluster.Options{ServerCount: 3})
		f, unrecordedCount := fixture{T: t, client: cluster.OpenClient()}, 0
		cluster.Fabric.SetDelay(time.Millisecond, time.Millisecond)
		for delay := time.Duration(0); ; delay += time.Millisecond {
			const input = "key,v:x,m:x\na,1,\nb,1,\nc,1,\nz,1,1\n"
			table := f.createTable(fmt.Sprint("delay", delay.Milliseconds()), "m")
			options := ImportOptions{IsBulk: true, CheckpointDirectory: t.TempDir(), ReportWarning: func(message string) { t.Error(message) }}
			ctx, cancel := context.WithCancel(t.Context())
			t.Cleanup(cancel)
			var progress *Progress
			options.ReportWriteStart = func(started *Progress) {
				progress = started
				time.AfterFunc(delay, cancel)
			}
			if _, err := importText(ctx, table, options, input); err == nil {
				break
			}
			time.Sleep(time.Second)
			expectedRows := []string{"a v:x=1", "b v:x=1", "c v:x=1", "z m:x=1 v:x=1"}
			if rowCount := len(f.listRows(table, nil)); rowCount > 0 {
				unrecordedCount += rowCount - int(progress.RowCount.Load())
				require.NoError(t, table.DeleteRange(t.Context(), client.Range{End: []byte("c")}))
				expectedRows = expectedRows[2:]
			}
			if paths, _ := os.ReadDir(options.CheckpointDirectory); len(paths) > 0 {
				_, err := table.Mutate(t.Context(), client.NewMutation([]byte("z")).Set("m", "x", []byte("later")))
				require.NoError(t, err)
				expectedRows[len(expectedRows)-1] = "z m:x=later v:x=1"
			}
			_, err := importText(t.Context(), table, options, input)
			require.NoError(t, err)
			var rows []string
			for _, stored := range f.listRows(table, nil) {
				rows = append(rows, formatRow(stored))
			}
			require.Equal(t, expectedRows, rows, "delay=%v", delay)
		}
		require.Positive(t, unrecordedCount, "no import was interrupted during a commit")
	})
}
