package region_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// A batch submits the next write of a row after that outcome, so a wrong one would reorder them.
func TestDeferredOutcomeTellsLoggedFromRefusedWrites(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		cut, err := h.region.PrepareCut(h.t.Context())
		require.NoError(h.t, err)
		cut.PauseWrites()
		var isRevoked atomic.Bool
		accepted := region.RowWrite{Key: []byte("r"), Mutation: &row.Mutation{Operations: []row.Operation{setCell("q", "v")}}, Done: func(row.Result, error) {}}
		group := []region.RowWrite{accepted, accepted}
		group[1].Guard = func() error {
			if isRevoked.Load() {
				return errInjected
			}
			return nil
		}
		h.region.MutateGroup(group)
		require.False(h.t, group[0].IsLogged || group[1].IsLogged)
		isRevoked.Store(true)
		cut.Release()
		require.True(h.t, <-group[0].DeferredOutcome)
		require.False(h.t, <-group[1].DeferredOutcome)
	})
}
