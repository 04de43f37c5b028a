package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestClientThatPredatesMinVersionsDoesNotResetThem(t *testing.T) {
	table := &pb.Table{Schema: &pb.Schema{Families: []*pb.Family{{Name: "m", MaxVersions: 5, MinVersions: 2}}}}
	alter := &pb.AlterTable{SetFamilies: []*pb.Family{{Name: "m", MaxVersions: 6}}}
	require.NoError(t, applyAlteration(table, alter))
	require.EqualValues(t, 6, table.Schema.Families[0].MaxVersions)
	require.EqualValues(t, 2, table.Schema.Families[0].MinVersions)

	alter.SetFamilies[0].MaxVersions = 1
	require.ErrorContains(t, applyAlteration(table, alter), "min_versions=2")
	alter.ReplacesMinVersions = true
	require.NoError(t, applyAlteration(table, alter))
	require.Zero(t, table.Schema.Families[0].MinVersions)
}
