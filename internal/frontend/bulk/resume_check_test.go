package bulk

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

const resumedInput = "key,m:x\na,new\nb,new\nz,new\n"

// runAfterPartialImport calls test with a table that had the row a, and a snapshot "before" of that state.
// An import of resumedInput has since committed a and b, but not z.
func runAfterPartialImport(t *testing.T, timestamp string, test func(f fixture, table *client.Table, options ImportOptions)) {
	runAfterUploads(t, client.TableSpec{}, timestamp, "key,m:x\na,old\n", resumedInput, func(f fixture, table *client.Table, options ImportOptions) {
		require.Equal(f, []string{"a m:x=new", "b m:x=new"}, f.formatRows(table))
		test(f, table, options)
	})
}

func (f fixture) formatRows(table *client.Table) (rows []string) {
	for _, stored := range f.listRows(table, nil) {
		rows = append(rows, formatRow(stored))
	}
	return rows
}

func TestResumeAfterRollbackIsRefused(t *testing.T) {
	for _, timestamp := range []string{"", "1999-01-01T00:00:00Z"} {
		runAfterPartialImport(t, timestamp, func(f fixture, table *client.Table, options ImportOptions) {
			require.NoError(f, table.RestoreRange(f.Context(), "before", client.Range{}))
			_, err := table.Mutate(f.Context(), client.NewMutation([]byte("b")).Set("m", "x", []byte("later")))
			require.NoError(f, err)
			_, err = importText(f.Context(), table, options, resumedInput)
			require.ErrorContains(f, err, `are gone, as in row "a"`)
			require.Equal(f, []string{"a m:x=old", "b m:x=later"}, f.formatRows(table))
			options.ShouldKeepDeletions = true
			_, err = importText(f.Context(), table, options, resumedInput)
			require.ErrorContains(f, err, "may have had a deletion or a restore")
			options.ShouldOverwriteRemaining = true
			_, err = importText(f.Context(), table, options, resumedInput)
			require.NoError(f, err)
			require.Equal(f, []string{"a m:x=old", "b m:x=later", "z m:x=new"}, f.formatRows(table))
		})
	}
}

func TestResumeKeepsCorrectionsOfAllRows(t *testing.T) {
	for _, timestamp := range []string{"", "1999-01-01T00:00:00Z"} {
		runAfterPartialImport(t, timestamp, func(f fixture, table *client.Table, options ImportOptions) {
			for _, key := range []string{"a", "z"} {
				_, err := table.Mutate(f.Context(), client.NewMutation([]byte(key)).Set("m", "x", []byte("later")))
				require.NoError(f, err)
			}
			_, err := importText(f.Context(), table, options, resumedInput)
			require.NoError(f, err)
			require.Equal(f, []string{"a m:x=later", "b m:x=new", "z m:x=later"}, f.formatRows(table))
		})
	}
}

func TestCheckpointOfOtherParserVersionIsRefused(t *testing.T) {
	runAfterPartialImport(t, "", func(f fixture, table *client.Table, options ImportOptions) {
		_, err := importText(f.Context(), table, options, "key,m:x\nc,other\n")
		require.NoError(f, err)
		paths, err := filepath.Glob(filepath.Join(options.CheckpointDirectory, "*.json"))
		require.NoError(f, err)
		require.NoError(f, os.Remove(paths[0]))
		// Release 0.6.0 has written this checkpoint, under a name with another digest.
		oldPath := paths[0][:strings.LastIndex(paths[0], "-")] + "-0123456789abcdef.json"
		require.NoError(f, os.WriteFile(oldPath, []byte(`{"version":2,"parts":[{"complete":false,"mutation_count":2,"pending":null,"timestamps":[946684800000000]}],`+
			`"parser_version":2,"table_name":"resumed","row_digest":1}`), 0o600))
		for _, input := range []string{resumedInput, resumedInput + "y,new\n"} {
			_, err = importText(f.Context(), table, options, input)
			require.ErrorContains(f, err, "another release began an import")
			require.NoError(f, table.Drop(f.Context()))
			require.NoError(f, table.Undrop(f.Context()))
		}
		// Release 0.4.0 records neither the parser's version nor the table's name.
		require.NoError(f, os.WriteFile(oldPath, []byte(`{"version":2,"parts":[{"complete":false,"mutation_count":2,"pending":null}]}`), 0o600))
		_, err = importText(f.Context(), table, options, resumedInput)
		require.ErrorContains(f, err, "another release began an import")
		_, err = importText(f.Context(), f.createTable("other"), options, resumedInput)
		require.NoError(f, err)
		require.Equal(f, []string{"a m:x=new", "b m:x=new", "c m:x=other"}, f.formatRows(table))
	})
}

// runAfterUploads calls test with a table split at m and y, into which an import of input has committed the
// rows below y. The snapshot "before" has the rows of oldInput.
func runAfterUploads(t *testing.T, spec client.TableSpec, timestamp, oldInput, input string, test func(f fixture, table *client.Table, options ImportOptions)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := memcluster.Start(t, memcluster.Options{ServerCount: 3})
		f := fixture{T: t, client: cluster.OpenClient()}
		cluster.Fabric.SetDelay(1100*time.Microsecond, 1100*time.Microsecond)
		spec.Name, spec.SplitKeys = "resumed", [][]byte{[]byte("m"), []byte("y")}
		spec.Families = append(spec.Families, client.Family{Name: "m", MaxVersions: 1})
		require.NoError(t, f.client.CreateTable(t.Context(), spec))
		table := f.client.Table(spec.Name)
		options := ImportOptions{IsBulk: true, Timestamp: timestamp, CheckpointDirectory: t.TempDir(), ReportWarning: func(message string) { t.Log(message) }}
		oldOptions := options
		if strings.Contains(oldInput, `"time"`) {
			oldOptions.Timestamp, oldOptions.TimestampColumn = "", "time"
		}
		_, err := importText(t.Context(), table, oldOptions, oldInput)
		require.NoError(t, err)
		require.NoError(t, table.CreateSnapshot(t.Context(), "before"))
		interrupted := options
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		interrupted.ReportWriteStart = func(progress *Progress) {
			go func() {
				defer cancel()
				for progress.RowCount.Load() < progress.TotalRowCount.Load()-1 && ctx.Err() == nil {
					time.Sleep(100 * time.Microsecond)
				}
			}()
		}
		_, err = importText(ctx, table, interrupted, input)
		require.ErrorIs(t, err, context.Canceled)
		time.Sleep(time.Second)
		test(f, table, options)
	})
}

func TestResumeAfterRollbackOfOneUploadIsRefused(t *testing.T) {
	runAfterUploads(t, client.TableSpec{}, "", "", resumedInput+"n,new\n", func(f fixture, table *client.Table, options ImportOptions) {
		require.NoError(f, table.RestoreRange(f.Context(), "before", client.Range{Start: []byte("m")}))
		_, err := importText(f.Context(), table, options, resumedInput+"n,new\n")
		require.ErrorContains(f, err, `are gone, as in row "n"`)
	})
}

func TestResumeAfterRollbackOfOneCorrectionIsRefused(t *testing.T) {
	var oldInput strings.Builder
	oldInput.WriteString(resumedInput)
	for index := range 3000 {
		fmt.Fprintf(&oldInput, "c%d,same\n", index)
	}
	input := strings.Replace(oldInput.String(), "b,new", "b,corrected", 1)
	for _, timestamp := range []string{"", "1999-01-01T00:00:00Z"} {
		runAfterUploads(t, client.TableSpec{}, timestamp, oldInput.String(), input, func(f fixture, table *client.Table, options ImportOptions) {
			require.NoError(f, table.RestoreRange(f.Context(), "before", client.Range{}))
			_, err := importText(f.Context(), table, options, input)
			require.ErrorContains(f, err, "are gone")
		})
	}
}

func TestResumeAfterTTLIsRefused(t *testing.T) {
	const input = "key,m:x,t:x\na,1,1\nz,1,1\n"
	spec := client.TableSpec{Families: []client.Family{{Name: "t", TTL: 5 * time.Second}}}
	runAfterUploads(t, spec, "", "", input, func(f fixture, table *client.Table, options ImportOptions) {
		time.Sleep(10 * time.Second)
		_, err := importText(f.Context(), table, options, input)
		require.ErrorContains(f, err, `older than the TTL of family "t"`)
	})
	runAfterUploads(t, spec, "", "", resumedInput, func(f fixture, table *client.Table, options ImportOptions) {
		time.Sleep(10 * time.Second)
		_, err := importText(f.Context(), table, options, resumedInput)
		require.NoError(f, err)
	})
}

func TestSameRowsInOtherLinesResume(t *testing.T) {
	spec := client.TableSpec{Attributes: map[string][]byte{row.MillisecondsAttribute: {1}}}
	runAfterUploads(t, spec, "", "", resumedInput, func(f fixture, table *client.Table, options ImportOptions) {
		require.NoError(f, table.DeleteRange(f.Context(), client.Range{End: []byte("b")}))
		_, err := importText(f.Context(), table, options, "", resumedInput)
		require.NoError(f, err)
		require.Equal(f, []string{"b m:x=new", "z m:x=new"}, f.formatRows(table))
	})
}

func TestImportStartsOverOnlyInNewTable(t *testing.T) {
	runAfterPartialImport(t, "", func(f fixture, table *client.Table, options ImportOptions) {
		require.NoError(f, table.Drop(f.Context()))
		require.NoError(f, table.Undrop(f.Context()))
		_, err := importText(f.Context(), table, options, resumedInput)
		require.ErrorContains(f, err, "undropped or restored")
		require.NoError(f, table.Drop(f.Context()))
		result, err := importText(f.Context(), f.createTable("resumed"), options, resumedInput)
		require.NoError(f, err)
		require.Zero(f, result.ResumedRowCount)
	})
}

func TestRepeatedImportIgnoresCheckpointOfDroppedTable(t *testing.T) {
	runAfterPartialImport(t, "1999-01-01T00:00:00Z", func(f fixture, table *client.Table, options ImportOptions) {
		require.NoError(f, table.Drop(f.Context()))
		table = f.createTable("resumed")
		for range 2 {
			_, err := importText(f.Context(), table, options, resumedInput)
			require.NoError(f, err)
		}
	})
}

func TestImportWithoutBulkRemovesCheckpointOfSameRows(t *testing.T) {
	for input, expected := range map[string]string{resumedInput: "a m:x=new", "key,m:x\nc,other\n": "a m:x=later"} {
		runAfterPartialImport(t, "", func(f fixture, table *client.Table, options ImportOptions) {
			options.IsBulk = false
			_, err := importText(f.Context(), table, options, input)
			require.NoError(f, err)
			_, err = table.Mutate(f.Context(), client.NewMutation([]byte("a")).Set("m", "x", []byte("later")))
			require.NoError(f, err)
			options.IsBulk = true
			_, err = importText(f.Context(), table, options, resumedInput)
			require.NoError(f, err)
			require.Equal(f, expected, f.formatRows(table)[0])
		})
	}
}
