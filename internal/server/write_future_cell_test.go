package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestWritesWithoutTimestampAreReadableAfterAFutureCell(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		ctx, futureTimestamp := t.Context(), time.Now().AddDate(1, 0, 0).UnixMicro()
		for _, key := range []string{"a", "b", "c", "d"} {
			f.mutateRow(client.NewMutation([]byte(key)).SetAt(family, qualifier, futureTimestamp, []byte("future")))
		}
		require.NoError(t, f.table.CreateSnapshot(ctx, "future"))
		require.NoError(t, f.table.DeleteRange(ctx, client.Range{}))
		require.NoError(t, f.table.Compact(ctx))
		require.NoError(t, f.table.RestoreRange(ctx, "future", client.Range{}))
		require.NoError(t, f.table.SplitRegion(ctx, []byte("b")))
		f.KillServer(f.findOwner("b"))

		reader := f.startConsumer()
		_, err := f.table.MutateBatch(ctx, []*client.Mutation{newPut("a", "first"), newPut("a", "second")})
		require.NoError(t, err)
		f.mutateRow(newPut("b", "conditional").If(client.ColumnEquals(family, qualifier, []byte("future"))))
		f.ingestMutations([]client.Range{{Start: []byte("x")}, {Start: []byte("d"), End: []byte("e")}}, newPut("c", "ingested"), newPut("d", "replaced"))
		require.Equal(t, []string{"a=second", "b=conditional", "c=ingested", "d=replaced"}, f.scanTable())

		timestampLeads := map[string]int64{}
		changes, err := reader.readChanges(ctx, client.ChangeOptions{}, nil)
		require.NoError(t, err)
		for _, change := range changes {
			for _, cell := range change.Cells {
				timestampLeads[string(cell.Value)] = max(cell.Timestamp-futureTimestamp, -1)
			}
		}
		require.Equal(t, map[string]int64{"first": 1, "second": 2, "conditional": 1, "ingested": 1, "replaced": -1}, timestampLeads)
	})
}
