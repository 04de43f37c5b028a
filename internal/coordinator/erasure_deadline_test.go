package coordinator_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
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
