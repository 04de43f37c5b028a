package replicate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

func TestProtectedCopyRefusesWhatItsPromotedSourceAppliedAsAnUnprotectedCopy(t *testing.T) {
	for _, isProtectedLater := range []bool{false, true} {
		t.Run(fmt.Sprint("isProtectedLater=", isProtectedLater), func(t *testing.T) {
			runSites(t, func(f *fixture) {
				chained, expected := f.startChainedCopy()
				require.NoError(f, f.source.table.RestoreRange(f.Context(), "snapshot", client.Range{}))
				require.NoError(f, f.runOnce())
				time.Sleep(time.Second)
				if isProtectedLater {
					f.setCopyProtection([]byte("true"))
				}
				_, err := Promote(f.Context(), f.destination.client, tableName)
				require.NoError(f, err)
				require.ErrorContains(f, chained.runOnce(), "was an unprotected copy until")
				chained.requireRefusal(expected)
				chained.setCopyProtection([]byte("true"))
				f.putRow(f.destination.table, "5", "after the promotion")
				require.NoError(f, chained.runOnce())
				chained.requireEqualTables()
			})
		})
	}
}

func TestProtectedCopyCatchesUpWithAPromotedSourceThatWasProtected(t *testing.T) {
	runSites(t, func(f *fixture) {
		chained, _ := f.startChainedCopy()
		f.setCopyProtection([]byte("true"))
		f.putRow(f.source.table, "5", "before the promotion")
		require.NoError(f, f.runOnce())
		_, err := Promote(f.Context(), f.destination.client, tableName)
		require.NoError(f, err)
		require.NoError(f, chained.runOnce())
		chained.requireEqualTables()
	})
}
