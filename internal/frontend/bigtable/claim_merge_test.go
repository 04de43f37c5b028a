package bigtable

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
)

func TestClaimOutlastsAMergeWithARegionOfAHigherFloor(t *testing.T) {
	for _, scenario := range []string{"moved", "idle"} {
		t.Run(scenario, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				writeRows := func(duration time.Duration, keys ...string) {
					for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(5 * time.Second) {
						for _, key := range keys {
							require.NoError(t, f.mutateRow(t.Context(), key, deleteText))
						}
					}
				}
				require.NoError(t, f.native.SplitRegion(t.Context(), []byte("k2")))
				writeRows(85*time.Second, "k0", "k2")
				f.loseBalancedReply(putText)
				// Without a large row, a compaction of the deletions would commit a manifest.
				require.NoError(t, getError(f.native.Mutate(t.Context(), client.NewMutation([]byte("k00")).Set("a", "q", []byte(strings.Repeat("v", 1<<20))))))
				if scenario == "moved" { // The new owner keeps the ids for another window.
					writeRows(55*time.Second, "k0", "k2")
					require.NoError(t, f.native.MoveRegion(t.Context(), []byte("k1"), ""))
					writeRows(45*time.Second, "k0", "k2")
				} else { // The region commits no manifest after its move, and the merge needs no other.
					require.NoError(t, f.native.MoveRegion(t.Context(), []byte("k1"), ""))
					require.NoError(t, f.native.MoveRegion(t.Context(), []byte("k2"), f.findOwner("k1")))
					writeRows(100*time.Second, "k2")
				}
				require.NoError(t, f.native.MergeRegion(t.Context(), nil))
				require.NoError(t, f.mutateRow(t.Context(), "k00", deleteText))
				second := f.dialBalancedGateway("second")
				requireStatus(t, codes.Unknown, "first attempt", second.mutateRow(t.Context(), "k1", putText))
				require.Empty(t, f.readValues(t, ""))
				require.NoError(t, second.mutateRow(t.Context(), "k1", putText), "a deliberate write after the unknown outcome")
			})
		})
	}
}

func TestLateFailoverRestoresNoReleasedClaim(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.loseBalancedReply(putText)
		time.Sleep(dedup.Window + 20*time.Second)
		require.NoError(t, f.native.MoveRegion(t.Context(), []byte("k1"), "")) // The manifest now has the claim.
		second := f.dialBalancedGateway("second")
		requireStatus(t, codes.Unknown, "first attempt", second.mutateRow(t.Context(), "k1", putText))
		for range 100 { // The standby forgets the release meanwhile.
			require.NoError(t, f.mutateRow(t.Context(), "k2", deleteText))
			time.Sleep(time.Second)
		}
		f.KillServer(f.findOwner("k1"))
		require.NoError(t, second.mutateRow(t.Context(), "k1", putText))
	})
}
