package oracle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
)

func TestTotalFollowsWrites(t *testing.T) {
	o := newTestOracle(2)
	getNumber := func(meter, reading int) uint64 {
		values := o.dataset.GetValues(dataset.Row{Meter: meter, Reading: reading})
		return values.GetNumber(0)
	}
	checkTotal := func(checker *Checker, meter int, count, sum uint64) error {
		totals := make([]Total, 1)
		checker.AddReadings(totals, dataset.Row{Meter: meter}, readingCount+1-meter)
		return totals[0].Check(count, sum)
	}
	for meter := range 2 { // Meter 1 belongs to the other generator.
		sum := getNumber(meter, 0) + getNumber(meter, 1) + getNumber(meter, 2)
		require.NoError(t, checkTotal(beginRead(o), meter, 3, sum))
		for _, wrong := range [][2]uint64{{3, sum - 1}, {3, sum + 1}, {2, sum}, {4, sum}} {
			require.ErrorIs(t, checkTotal(beginRead(o), meter, wrong[0], wrong[1]), ErrWrongTotal)
		}
	}

	sum, earlierRead := getNumber(0, 0)+getNumber(0, 1)+getNumber(0, 2), beginRead(o)
	updateRow(o, allColumns)
	require.NoError(t, checkTotal(earlierRead, 0, 3, sum))
	require.NoError(t, checkTotal(earlierRead, 0, 3, sum+1))
	require.ErrorIs(t, checkTotal(beginRead(o), 0, 3, sum), ErrWrongTotal)

	updateRow(o, Columns{})
	require.ErrorIs(t, checkTotal(beginRead(o), 0, 3, sum+1), ErrWrongTotal)
	sum -= getNumber(0, 1)
	write := o.BeginAppend(0, 1, allColumns)
	require.NoError(t, checkTotal(beginRead(o), 0, 2, sum))
	require.NoError(t, checkTotal(beginRead(o), 0, 3, sum+getNumber(0, 3)))
	o.Acknowledge(write)
	require.ErrorIs(t, checkTotal(beginRead(o), 0, 2, sum), ErrWrongTotal)
}
