package metastore_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
)

// See journal/bug-B2802-restore-bases-leave-name-records.md.
func TestRestoreBasesOfATableLeaveOneRecordAndNeverReturn(t *testing.T) {
	ctx, kv := t.Context(), memkv.New()
	store := metastore.NewStore(kv)
	createBase := func(id uint64) {
		require.NoError(t, store.CreateSnapshot(ctx, &pb.Snapshot{Id: id, Name: fmt.Sprint("t@base-", id), Table: &pb.Table{Id: 1}, IsRestoreBase: true}))
	}
	baseIDs := []uint64{9, 10, 16, 17}
	for _, id := range baseIDs {
		createBase(id)
	}
	for _, id := range baseIDs {
		_, err := store.GetSnapshot(ctx, id)
		require.NoError(t, err)
		require.NoError(t, store.DeleteSnapshot(ctx, id))
		createBase(id) // A late repetition.
	}
	entries, _, err := metastore.ListEntries(ctx, kv, "snapshot")
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
