package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func TestMergeEndsNoCursorAtTheStartOfTheRetention(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		for _, key := range []string{"row001", "row002", "row003"} {
			require.NoError(t, f.table.SplitRegion(t.Context(), []byte(key)))
		}
		f.Fabric.SetDelay(time.Millisecond, 5*time.Millisecond)
		f.setChangeRetention(time.Hour)
		expected := f.putRows(4, "unread")
		var first client.ChangeCursor
		for batch, err := range f.table.ReadChanges(t.Context(), client.NewChangeCursor(client.Range{}, 0), client.ChangeOptions{}) {
			require.NoError(t, err)
			require.Empty(t, batch.Changes)
			first = batch.Cursor
			break
		}
		for range 3 {
			require.NoError(t, f.table.MergeRegion(t.Context(), []byte("row000")))
		}
		changes, err := f.newConsumer(first).readChanges(t.Context(), client.ChangeOptions{}, nil)
		openbug.RequireCorrect(t, err == nil, "the feed ended after the merges: %v", err)
		require.ElementsMatch(t, expected, formatChanges(changes))
	})
}
