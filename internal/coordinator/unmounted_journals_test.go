package coordinator_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func TestRollingRestartWithoutJournalMountsLosesNoWrite(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runDirectoryCluster(t, func(t *testing.T, d *directoryFixture) {
		d.next = directories{"/data", "/empty-journal"}
		for _, name := range d.names {
			require.NoError(t, d.StopServer(name))
			d.StartServer(name)
			d.waitUntilHealthy()
		}
		d.writeRows("in the mount points")
		d.stopServers(false)
		require.Zero(t, d.startServers(0, originalDirectories))
		ctx, cancel := context.WithTimeout(t.Context(), 35*time.Second)
		defer cancel()
		_, err := d.table.Get(ctx, formatKey(0), nil)
		openbug.RequireCorrect(t, err == nil, "an acknowledged row is unreadable on the original disks: %v", err)
	})
}
