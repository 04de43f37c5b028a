package coordinator_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestErasureDeadlineNeedsVersion4AndAtLeastAWeek(t *testing.T) {
	const day = 24 * time.Hour
	synctest.Test(t, func(t *testing.T) {
		cluster := memcluster.Start(t, memcluster.Options{ServerCount: 3, ClusterVersion: clusterversion.V3})
		administrator := cluster.OpenClient()
		table, spec := administrator.Table("t"), client.TableSpec{Name: "t", Families: []client.Family{{Name: "f"}}, ErasureDeadline: 90 * day}
		requireDeadline := func(expected time.Duration) {
			t.Helper()
			info, err := table.Describe(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected, info.ErasureDeadline)
		}
		require.ErrorContains(t, administrator.CreateTable(t.Context(), spec), "upgrade finalize")
		cluster.FinalizeUpgrade()
		require.NoError(t, administrator.CreateTable(t.Context(), spec))
		require.NoError(t, table.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "g"}}}))
		for _, deadline := range []time.Duration{-day, 6 * day, 4000 * day} {
			require.ErrorIs(t, table.Alter(t.Context(), client.TableChange{ErasureDeadline: &deadline}), client.ErrInvalid)
		}
		requireDeadline(90 * day)
		require.NoError(t, table.Alter(t.Context(), client.TableChange{ErasureDeadline: new(7 * day)}))
		requireDeadline(0)
	})
}

// The client refuses these requests itself, so the test sends them to the leader directly.
func TestLeaderRefusesDefinitionsOfVersion4UntilTheFinalization(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3, ClusterVersion: clusterversion.V3}, 1, func(t *testing.T, f *fixture) {
		parsed, err := schema.Parse(schema.Definition{Key: "{id}", Columns: "id text", Family: family})
		require.NoError(t, err)
		families, attributes := []*pb.Family{{Name: family, MaxVersions: 1}}, map[string][]byte{schema.Attribute: []byte(parsed.GetEncoding())}
		deadline := (90 * 24 * time.Hour).Microseconds()
		newRestore := func(table *pb.Table) *pb.AdminRequest_BeginRestore {
			return &pb.AdminRequest_BeginRestore{BeginRestore: &pb.BeginRestore{Table: table, SnapshotName: table.Name, PartCount: 1}}
		}
		requests := []*pb.AdminRequest{
			{Table: "a", Operation: &pb.AdminRequest_CreateTable{CreateTable: &pb.CreateTable{Families: families, ErasureDeadlineMicroseconds: deadline}}},
			{Table: "b", Operation: &pb.AdminRequest_CreateTable{CreateTable: &pb.CreateTable{Families: families, Attributes: attributes}}},
			{Table: tableName, Operation: &pb.AdminRequest_AlterTable{AlterTable: &pb.AlterTable{ErasureDeadlineMicroseconds: &deadline}}},
			{Table: tableName, Operation: &pb.AdminRequest_AlterTable{AlterTable: &pb.AlterTable{SetAttributes: attributes}}},
			{Table: "c", Operation: newRestore(&pb.Table{Name: "c", Schema: &pb.Schema{Families: families, ErasureDeadlineMicroseconds: deadline}})},
			{Table: "d", Operation: newRestore(&pb.Table{Name: "d", Schema: &pb.Schema{Families: families}, Attributes: attributes})},
		}
		for _, request := range requests {
			_, err := f.callAdmin(proto.CloneOf(request)) // The call gives it an id, under which it stays refused.
			require.ErrorContains(t, err, "needs cluster version 4", "request=%v", request)
		}
		f.FinalizeUpgrade()
		for _, request := range requests {
			_, err := f.callAdmin(request)
			require.NoError(t, err, "request=%v", request)
		}
	})
}
