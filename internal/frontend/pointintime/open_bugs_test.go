package pointintime_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/pointintime"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func TestInstantAmongManyAttributeChangesHasItsAttributes(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runCluster(t, time.Hour, func(t *testing.T, f *fixture) {
		var instants []time.Time
		for index := range 9 {
			f.setOwnerAttribute(fmt.Sprint(index))
			instants = append(instants, getInstant())
		}
		time.Sleep(10 * time.Second)
		for index, instant := range instants {
			staging, err := pointintime.Stage(t.Context(), f.client, tableName, client.Range{}, instant)
			require.NoError(t, err)
			info, err := f.client.Table(staging.Name).Describe(t.Context())
			require.NoError(t, err)
			require.NoError(t, staging.Discard(t.Context()))
			owner := string(info.Attributes["owner"])
			openbug.RequireCorrect(t, owner == fmt.Sprint(index), "owner=%q, expected %d", owner, index)
		}
	})
}

func TestInstantDuringAHoldHasTheCellsThatWereAboutToExpire(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runCluster(t, 24*time.Hour, func(t *testing.T, f *fixture) {
		require.NoError(t, f.table.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: family, TTL: 30 * time.Second}}}))
		f.putRow("row1", "v")
		expected, names := f.scanRows(tableName, client.Range{}), []string{"coordinator-1", "coordinator-2", "coordinator-3"}
		for _, name := range names {
			f.KillCoordinator(name)
			f.GetClock(name).SetOffset(time.Hour)
		}
		for _, name := range names {
			f.StartCoordinator(name)
		}
		time.Sleep(20 * time.Second)
		staging, err := pointintime.Stage(t.Context(), f.client, tableName, client.Range{}, getInstant().Add(time.Hour))
		require.NoError(t, err)
		actual := f.scanRows(staging.Name, client.Range{})
		require.NoError(t, staging.Discard(t.Context()))
		require.Equal(t, expected, f.scanRows(tableName, client.Range{}))
		openbug.RequireCorrect(t, slices.Equal(expected, actual), "rows=%v, expected %v", actual, expected)
	})
}
