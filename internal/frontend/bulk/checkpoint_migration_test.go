package bulk

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// resumedInputDigest is the row_digest that release 0.6.0 computes for resumedInput.
const resumedInputDigest uint64 = 8713302307955818258

// replaceByVersion2 replaces the checkpoint and the table's record by what release 0.6.0 leaves.
func (f fixture) replaceByVersion2(table *client.Table, options ImportOptions) {
	paths, err := filepath.Glob(filepath.Join(options.CheckpointDirectory, "*.json"))
	require.NoError(f, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(f, err)
	var saved checkpoint
	require.NoError(f, json.Unmarshal(content, &saved))
	require.NoError(f, os.Remove(paths[0]))
	nameParts := strings.Split(filepath.Base(paths[0]), "-")
	tableID, err := strconv.ParseUint(nameParts[2], 10, 64)
	require.NoError(f, err)
	run := &pb.UnfinishedImport{RowDigest: resumedInputDigest, RunId: saved.RunID}
	require.NoError(f, extension.RecordImport(f.Context(), table, &pb.RecordImport{TableId: tableID, Run: run, IsFinished: true}))
	timestamp := saved.Parts[0].Uploads[0].Timestamp
	content = fmt.Appendf(nil, `{"version":2,"parts":[{"complete":false,"remaining":{"Start":"bQ==","End":null},"committed":{"Start":null,"End":"bQ=="},`+
		`"mutation_count":2,"pending":null,"timestamps":[%d],"uploads":[{"keys":{"Start":null,"End":"bQ=="},"timestamp":%[1]d}]}],`+
		`"parser_version":2,"table_name":"resumed","row_digest":%d}`, timestamp, resumedInputDigest)
	name := strings.Join(nameParts[:3], "-") + "-0123456789abcdef.json"
	require.NoError(f, os.WriteFile(filepath.Join(options.CheckpointDirectory, name), content, 0o600))
}

func TestCheckpointOfVersion2KeepsChangesOfItsCommittedRows(t *testing.T) {
	runAfterPartialImport(t, "", func(f fixture, table *client.Table, options ImportOptions) {
		f.replaceByVersion2(table, options)
		for _, key := range []string{"a", "z"} {
			_, err := table.Mutate(f.Context(), client.NewMutation([]byte(key)).Set("m", "x", []byte("later")))
			require.NoError(f, err)
		}
		_, err := importText(f.Context(), table, options, resumedInput)
		require.ErrorContains(f, err, overwriteAdvice)
		require.Equal(f, []string{"a m:x=later", "b m:x=new", "z m:x=later"}, f.formatRows(table))
		options.ShouldOverwriteRemaining = true
		result, err := importText(f.Context(), table, options, resumedInput)
		require.NoError(f, err)
		require.EqualValues(f, 2, result.ResumedRowCount)
		require.Equal(f, []string{"a m:x=later", "b m:x=new", "z m:x=new"}, f.formatRows(table))
		entries, err := os.ReadDir(options.CheckpointDirectory)
		require.NoError(f, err)
		require.Empty(f, entries)
	})
}

func TestCheckpointOfVersion2IsRefusedAfterARestore(t *testing.T) {
	runAfterPartialImport(t, "", func(f fixture, table *client.Table, options ImportOptions) {
		f.replaceByVersion2(table, options)
		require.NoError(f, table.RestoreRange(f.Context(), "before", client.Range{}))
		options.ShouldOverwriteRemaining = true
		_, err := importText(f.Context(), table, options, resumedInput)
		require.ErrorContains(f, err, `are gone, as in row "a"`)
		require.Equal(f, []string{"a m:x=old"}, f.formatRows(table))
	})
}

func TestImportThatStartsOverRemovesTheCheckpointOfVersion2(t *testing.T) {
	for _, isBulk := range []bool{true, false} {
		runAfterPartialImport(t, "", func(f fixture, table *client.Table, options ImportOptions) {
			f.replaceByVersion2(table, options)
			options.IsBulk, options.ShouldStartOver = isBulk, isBulk
			_, err := importText(f.Context(), table, options, resumedInput)
			require.NoError(f, err)
			entries, err := os.ReadDir(options.CheckpointDirectory)
			require.NoError(f, err)
			require.Empty(f, entries)
		})
	}
}
