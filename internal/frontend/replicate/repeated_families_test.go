package replicate

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

func TestRepeatedApplyChangesWaitsForItsFamilies(t *testing.T) {
	runSites(t, func(f *fixture) {
		const versionCount = 5
		table, owner := f.source.table, f.source.FindOwner(tableName, []byte("0"))
		changes := []client.Change{{Kind: client.ChangeFamilies, SchemaVersion: 2, Families: []client.Family{{Name: "a", MaxVersions: versionCount}, {Name: "b"}}}}
		f.source.DelayLinks(owner, []string{"coordinator-1"}, 200*time.Millisecond)
		config := f.source.GetClientConfig()
		config.Network = f.source.Fabric.GetHost("consumer")
		f.source.Fabric.Partition([]string{"consumer"}, []string{owner}) // No alteration takes the delayed link.
		connection, err := client.Open(config)
		require.NoError(f, err)
		defer connection.Close()
		require.Eventually(f, func() bool {
			ctx, cancel := context.WithTimeout(f.Context(), 20*time.Millisecond)
			defer cancel()
			return connection.Table(tableName).ApplyChanges(ctx, changes) == nil
		}, time.Minute, time.Millisecond)
		for range versionCount {
			f.putRow(table, "0", "v")
		}
		require.Len(f, f.scanRows(table)[0].Cells, versionCount)
	})
}
