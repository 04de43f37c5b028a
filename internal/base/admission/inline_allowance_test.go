package admission_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
)

func TestReserveLimitsTheLargeInlineAllowances(t *testing.T) {
	const largeCount = 4
	pool := &admission.NewBudget(6 * largeCount * admission.MaxSmallBytes).Work
	allowances := make([]admission.Reservation, largeCount)
	for index := range allowances {
		allowances[index] = pool.NewInlineAllowance()
		require.NoError(t, allowances[index].Charge(admission.MaxSmallBytes))
	}
	require.ErrorIs(t, allowances[0].Charge(1), admission.ErrExhausted)
	refused := pool.NewInlineAllowance()
	require.NoError(t, refused.Charge(20<<10))
	require.ErrorIs(t, refused.Charge(20<<10), admission.ErrExhausted)
	refused.ReleaseInlineAllowance()
	for index := range allowances {
		allowances[index].ReleaseInlineAllowance()
	}
	require.Zero(t, pool.GetCounters().ReservedBytes)
}
