package coordinator_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestDeletionProtectionBindsTheNativeClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cluster := t.Context(), memcluster.Start(t, memcluster.Options{ServerCount: 3}).OpenClient()
		require.NoError(t, cluster.CreateTable(ctx, client.TableSpec{
			Name: "protected", Families: []client.Family{{Name: "a"}, {Name: "b"}}, Attributes: map[string][]byte{row.ProtectionAttribute: []byte("true")},
		}))
		table := cluster.Table("protected")
		require.ErrorContains(t, table.Drop(ctx), "deletion_protection")
		require.ErrorContains(t, table.Alter(ctx, client.TableChange{DropFamilies: []string{"a"}}), "deletion_protection")
		require.NoError(t, table.Alter(ctx, client.TableChange{SetAttributes: map[string][]byte{row.ProtectionAttribute: nil}}))
		require.NoError(t, table.Drop(ctx))
	})
}
