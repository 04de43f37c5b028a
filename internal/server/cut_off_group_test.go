package server_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestChangeOfRightsWaitsUntilACutOffGroupOfServersIsReachable(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("r", "v"))
		f.Fabric.Partition(f.listServerNames(), coordinatorNames)
		result := make(chan error, 1)
		go func() {
			ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
			defer cancel()
			grant := &pb.AdminRequest_SetGrant{SetGrant: &pb.SetGrant{Client: "x", Right: pb.Right_RIGHT_READ}}
			_, err := f.Coordinators[coordinatorNames[0]].CallAdmin(ctx, &pb.AdminRequest{Table: tableName, Operation: grant})
			result <- err
		}()
		time.Sleep(time.Minute)
		require.Empty(t, result, "the grant returned although the cut-off servers do not enforce it")
		f.mutateRow(newPut("r", "during the partition"))
		f.Fabric.Heal()
		require.NoError(t, <-result)
	})
}

func TestRangeDeletionWithoutALeaderIsAuditedAfterACrash(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("r", "v"))
		owner := f.findOwner("r")
		f.SetLeader()
		time.Sleep(5 * time.Second)
		require.NoError(t, f.table.DeleteRange(t.Context(), client.NewPrefixRange([]byte("r"))))
		time.Sleep(20 * time.Second)
		f.KillServer(owner)
		f.SetLeader(coordinatorNames[0])
		f.StartServer(owner)
		time.Sleep(20 * time.Second)
		records, err := f.OpenClient().ListAuditRecords(t.Context())
		require.NoError(t, err)
		isAudited := slices.ContainsFunc(records, func(record client.AuditRecord) bool { return record.Operation == "delete_range" })
		require.True(t, isAudited, "the audit log lacks a range deletion that preceded the crash by 20 s")
	})
}
