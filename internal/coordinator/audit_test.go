package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestAuditLogSurvivesLeaderChange(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 1, func(t *testing.T, f *fixture) {
		require.Error(t, f.client.AcceptDataLoss(t.Context(), "absent"))
		require.NoError(t, f.table.DeleteRange(t.Context(), client.Range{Start: []byte("c")}))
		require.NoError(t, f.table.DeleteRange(t.Context(), client.NewPrefixRange([]byte("a"))))
		f.KillCoordinator("coordinator-1")
		f.SetLeader("coordinator-2")
		time.Sleep(20 * time.Second)
		records, err := f.client.ListAuditRecords(t.Context())
		require.NoError(t, err)
		require.Len(t, records, 3)
		require.Equal(t, "create_table ok", records[0].Operation+" "+records[0].Outcome)
		require.Regexp(t, "^refused: .*absent", records[1].Outcome)
		require.NotEmpty(t, records[1].Caller)
		require.Equal(t, `2 requests within ["a", "")`, records[2].Arguments)
	})
}

func TestRangeDeletionsDoNotDisplaceAdministrativeActions(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 1, func(t *testing.T, f *fixture) {
		for index := range 5010 {
			put := metastore.NewPut(metastore.FormatKey("audit/deletion/", uint64(9999-index)), &pb.AuditRecord{UnixMicroseconds: int64(index)})
			_, err := metastore.CommitTxn(t.Context(), f.Metastore, &metastore.Txn{Puts: []*metastore.Entry{put}})
			require.NoError(t, err)
		}
		time.Sleep(6 * time.Minute)
		require.Equal(t, 5000, f.countKeys("audit/deletion/"))
		records, err := f.client.ListAuditRecords(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 10, records[0].Time.UnixMicro())
		require.True(t, slices.ContainsFunc(records, func(record client.AuditRecord) bool { return record.Operation == "create_table" }))
	})
}
