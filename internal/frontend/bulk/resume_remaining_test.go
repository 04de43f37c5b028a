package bulk

import (
	"cmp"
	"iter"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
)

// The remaining row z is in the last region, which each transition changes after the deletion.
func TestResumeUndoesNoDeletionOfRemainingRow(t *testing.T) {
	key := []byte("z")
	deletions := map[string]func(fixture, *client.Table) error{
		"row": func(f fixture, table *client.Table) error {
			_, err := table.Mutate(f.Context(), client.NewMutation(key).DeleteRow())
			return err
		},
		"range": func(f fixture, table *client.Table) error {
			return table.DeleteRange(f.Context(), client.Range{Start: key})
		},
		"ingested column": func(f fixture, table *client.Table) error {
			return table.Ingest(f.Context(), client.SortedRun{Rows: func([]byte) iter.Seq2[*client.Mutation, error] {
				return func(yield func(*client.Mutation, error) bool) {
					yield(client.NewMutation(key).DeleteColumn("m", "x"), nil)
				}
			}})
		},
		"family": func(f fixture, table *client.Table) error {
			return cmp.Or(table.Alter(f.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "p"}}}), table.Alter(f.Context(), client.TableChange{DropFamilies: []string{"p"}}))
		},
		"restore": func(f fixture, table *client.Table) error {
			return table.RestoreRange(f.Context(), "before", client.Range{Start: key})
		},
	}
	transitions := map[string]func(fixture, *client.Table) error{
		"none":  func(fixture, *client.Table) error { return nil },
		"split": func(f fixture, table *client.Table) error { return table.SplitRegion(f.Context(), []byte("yy")) },
		"merge": func(f fixture, table *client.Table) error { return table.MergeRegion(f.Context(), []byte("m")) },
	}
	for deletionName, deleteRow := range deletions {
		for transitionName, changeRegion := range transitions {
			t.Run(deletionName+" and "+transitionName, func(t *testing.T) {
				runAfterPartialImport(t, "", func(f fixture, table *client.Table, options ImportOptions) {
					require.NoError(f, deleteRow(f, table))
					require.NoError(f, changeRegion(f, table))
					_, err := importText(f.Context(), table, options, resumedInput)
					require.ErrorContains(f, err, `remaining row "z" may have had a deletion`)
					require.Equal(f, []string{"a m:x=new", "b m:x=new"}, f.formatRows(table))
					options.ShouldOverwriteRemaining = true
					_, err = importText(f.Context(), table, options, resumedInput)
					require.NoError(f, err)
					require.Equal(f, []string{"a m:x=new", "b m:x=new", "z m:x=new"}, f.formatRows(table))
				})
			})
		}
	}
}

func TestResumeRefusesVersionThatMayPrecedeTheImport(t *testing.T) {
	// The times are those of testing/synctest. The future cell is in the past when the import resumes.
	for timestamp, oldTime := range map[string]string{"": "2000-01-01T00:01:00Z", "1999-01-01T00:00:00Z": "1999-01-01T00:00:00Z"} {
		for column, isRefused := range map[string]bool{"x": true, "other": false} {
			oldInput := `{"key":"z","time":"` + oldTime + `","m:` + column + `":"old"}`
			runAfterUploads(t, client.TableSpec{}, timestamp, oldInput, resumedInput, func(f fixture, table *client.Table, options ImportOptions) {
				time.Sleep(time.Minute)
				if _, err := importText(f.Context(), table, options, resumedInput); isRefused {
					require.ErrorContains(f, err, "may have been written before the import or after it")
					options.ShouldOverwriteRemaining = true
					_, err = importText(f.Context(), table, options, resumedInput)
					require.NoError(f, err)
				} else {
					require.NoError(f, err)
				}
				require.Equal(f, "new", string(f.listRows(table, nil)[2].GetValue("m", "x")))
			})
		}
	}
}

func TestImportWithoutItsCheckpointIsRefused(t *testing.T) {
	runAfterPartialImport(t, "", func(f fixture, table *client.Table, options ImportOptions) {
		_, err := table.Mutate(f.Context(), client.NewMutation([]byte("a")).Set("m", "x", []byte("later")))
		require.NoError(f, err)
		require.NoError(f, table.CreateSnapshot(f.Context(), "partial"))
		restored := f.client.Table("restored")
		require.NoError(f, restored.RestoreSnapshot(f.Context(), "partial"))
		elsewhere := options
		elsewhere.CheckpointDirectory = f.TempDir()
		for _, target := range []*client.Table{table, restored} {
			_, err = importText(f.Context(), target, elsewhere, resumedInput)
			require.ErrorContains(f, err, "lacks its checkpoint")
			require.Equal(f, []string{"a m:x=later", "b m:x=new"}, f.formatRows(target))
		}
		elsewhere.ShouldStartOver = true
		_, err = importText(f.Context(), table, elsewhere, resumedInput)
		require.NoError(f, err)
		require.Equal(f, []string{"a m:x=new", "b m:x=new", "z m:x=new"}, f.formatRows(table))
		info, err := table.Describe(f.Context())
		require.NoError(f, err)
		require.Empty(f, extension.GetStoredTable(info).UnfinishedImports)
	})
}

func TestUnknownBoundOfTimestampsIsNarrowedOnlyWithoutNewerCell(t *testing.T) {
	runBulkImports(t, func(f fixture, table *client.Table, _ ImportOptions) {
		f.setCell(table, "a", "v", "x", 10, "old")
		f.setCell(table, "b", "v", "x", 20, "new")
		require.NoError(f, table.Flush(f.Context()))
		for timestamp, expected := range map[int64]int64{19: math.MaxInt64, 20: 20} {
			begun := baseline{Timestamp: timestamp}
			begun.MaxStoredTimestamp = math.MaxInt64
			require.NoError(f, begun.narrowStoredTimestamp(f.Context(), table))
			require.Equal(f, expected, begun.MaxStoredTimestamp)
		}
	})
}
