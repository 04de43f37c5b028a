package server_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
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

// See journal/bug-H2588-alter-awaits-snapshot-of-distant-owner.md.
func TestAlterReturnsWhileOneOfThreeServersIsDistant(t *testing.T) {
	runCluster(t, memcluster.Options{CoordinatorCount: 1}, func(t *testing.T, f *fixture) {
		f.splitAcrossTwoServers()
		require.NoError(t, f.StopServer("server-4"))
		require.NoError(t, f.alterWithDistantOwner())
	})
}

func TestRestoreBasePausesWritesForTheRoundTripToItsFarthestOwner(t *testing.T) {
	for _, roundTrip := range []time.Duration{70 * time.Millisecond, 100 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			runCluster(t, memcluster.Options{CoordinatorCount: 1}, func(t *testing.T, f *fixture) {
				f.splitAcrossTwoServers()
				require.NoError(t, f.StopServer("server-4"))
				f.setChangeRetention(time.Hour)
				var longestWrite time.Duration
				stopWriting := clock.StartRepeating(t.Context(), 10*time.Millisecond, func(context.Context) {
					startTime := time.Now()
					_, err := f.table.Mutate(t.Context(), client.NewMutation([]byte("a")).Set(family, "q", nil))
					assert.NoError(t, err)
					longestWrite = max(longestWrite, time.Since(startTime))
				})
				f.DelayLinks(f.findOwner("z"), []string{"coordinator-1"}, roundTrip/2)
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				err := f.table.Alter(ctx, client.TableChange{SetFamilies: []client.Family{{Name: "added"}}})
				stopWriting()
				require.NoError(t, err)
				require.Less(t, longestWrite, roundTrip+50*time.Millisecond)
			})
		})
	}
}
