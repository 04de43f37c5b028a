package backup

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// The references to the shared files exceed the 8 MiB of one request to a server of 128 MiB.
func TestBackupOfRegionsThatShareManyFilesIsRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const regionCount, fileCount = 24, 50
		f := startCluster(t, objectstore.Directory(t.TempDir()))
		require.NoError(t, f.client.SetSettings(t.Context(), client.Settings{CompactionPaused: true, BalancerPaused: true}))
		require.NoError(t, f.client.CreateTable(t.Context(), client.TableSpec{Name: sourceName, Families: []client.Family{{Name: "m"}}}))
		formatLongKey := func(index int) []byte { return fmt.Appendf(nil, "%02d%s", index, strings.Repeat("k", 4000)) }
		for fileIndex := range fileCount {
			_, err := f.table.Mutate(t.Context(), client.NewMutation(formatLongKey(fileIndex%regionCount)).Set("m", fmt.Sprint(fileIndex), []byte("v")))
			require.NoError(t, err)
			require.NoError(t, f.table.Flush(t.Context()))
		}
		for index := 1; index < regionCount; index++ {
			require.NoError(t, f.table.SplitRegion(t.Context(), formatLongKey(index)))
		}
		f.createBackup()
		small := memcluster.Start(t, memcluster.Options{ServerCount: 3, CoordinatorCount: 1, ConfigureServer: func(config *server.Config) {
			config.Budget = (&admission.Process{MemoryBytes: 128 << 20}).NewBudget(32 << 20)
		}})
		target, progress := fixture{T: t, client: small.OpenClient(), store: f.store}, &Progress{}
		require.Equal(t, f.scanRows(sourceName), target.restoreRows("copy", RestoreOptions{Options: Options{Progress: progress}}))
		require.Equal(t, progress.TotalBytes.Load(), progress.CopiedBytes.Load())
	})
}
