package server_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

// alterWithDistantOwner adds a family to a table with a change retention, while one owner has a round trip of 800 ms to the coordinator.
func (f *fixture) alterWithDistantOwner() error {
	f.setChangeRetention(time.Hour)
	f.DelayLinks(f.findOwner("z"), []string{"coordinator-1"}, 400*time.Millisecond)
	ctx, cancel := context.WithTimeout(f.t.Context(), 90*time.Second)
	defer cancel()
	return f.table.Alter(ctx, client.TableChange{SetFamilies: []client.Family{{Name: "added"}}})
}

func TestAlterReturnsAfterTheEvictionOfADistantOwner(t *testing.T) {
	runCluster(t, memcluster.Options{CoordinatorCount: 1}, func(t *testing.T, f *fixture) {
		f.splitAcrossTwoServers()
		require.NoError(t, f.alterWithDistantOwner())
	})
}

func TestAlterReturnsWhileOneOfThreeServersIsDistant(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runCluster(t, memcluster.Options{CoordinatorCount: 1}, func(t *testing.T, f *fixture) {
		f.splitAcrossTwoServers()
		require.NoError(t, f.StopServer("server-4"))
		err := f.alterWithDistantOwner()
		if err != nil {
			status, statusErr := f.client.GetStatus(t.Context())
			require.NoError(t, statusErr)
			require.Contains(t, strings.Join(status.Retention.Warnings, "\n"), "STEP_PAUSE of the cut")
		}
		openbug.RequireCorrect(t, err == nil, "the change awaits a restore base: %v", err)
	})
}
