package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

func TestLatestStateHasNoCellThatExpiredDuringAnOutageUnderFastClocks(t *testing.T) {
	for name, restartOffset := range map[string]time.Duration{"freeze": 2 * time.Hour, "correct start": 0} {
		t.Run(name, func(t *testing.T) {
			runWithRetention(t, 24*time.Hour, func(f fixture) {
				const ttl, clockLead = time.Hour, 10 * time.Minute
				f.setFamily(client.Family{Name: "short", TTL: ttl})
				f.stepClusterTime(clockLead)
				timestamp := time.Now().Add(clockLead + 150*time.Second - ttl).UnixMicro()
				_, err := f.table.Mutate(f.Context(), client.NewMutation(formatKey(1)).SetAt("short", "q", timestamp, nil))
				require.NoError(f, err)
				f.coverPastInstants()
				require.Len(f, f.scanRows(sourceName)[1].Cells, 2)
				f.cluster.KillCoordinator("coordinator-1")
				time.Sleep(4 * time.Minute)
				f.cluster.GetClock("coordinator-1").SetOffset(restartOffset)
				f.cluster.StartCoordinator("coordinator-1")
				time.Sleep(20 * time.Second)
				f.restartCoordinator(0)
				f.coverPastInstants()
				expected := f.scanRows(sourceName)
				require.Len(f, expected[1].Cells, 1)

				standby, options := startCluster(f.T, f.store), RestoreOptions{ShouldRemoveTTL: true}
				standby.requireRestoreFailure("latest", options, "cluster time has not reached")
				f.createBackup()
				f.writeRows(0, 1, 10)
				f.coverPastInstants()
				require.Equal(f, f.scanRows(sourceName), standby.restoreRows("latest", options))
			})
		})
	}
}
