package logstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/background"
)

func TestScrubIsPaced(t *testing.T) {
	s, budget := newTestStore(t), background.NewBudget(0)
	s.appendRecords(1, 3, 1000)
	s.ScrubExtents(t.Context(), budget)
	_, grantedBytes := budget.GetCounters()
	require.GreaterOrEqual(t, grantedBytes, uint64(3000))
}
