package replicate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

func TestRefusedDataLossKeepsTheReplication(t *testing.T) {
	runSites(t, func(f *fixture) {
		require.NoError(f, f.source.table.Alter(f.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
		require.NoError(f, f.runOnce())
		_, err := f.destination.client.DeclareGone(f.Context(), client.Declaration{Names: []string{"server-1"}, AcceptDataLoss: true})
		require.ErrorContains(f, err, "is live, and all its data is present")
		require.NoError(f, f.runOnce())
	})
}
