package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAgingSendsItsWritesAndKeepsEveryReplyRight(t *testing.T) {
	const aging = `, "aging": {"writes_per_server": 500, "fill_cache": true}`
	const appends = `{"type": "append", "rate": 10}`
	young, _ := scenario{operations: appends}.runBenchmark(t)
	aged, _ := scenario{operations: appends, extraFields: aging, generatorCount: 3}.runBenchmark(t)
	require.EqualValues(t, 8*500, aged.FinalScan.RowCount-young.FinalScan.RowCount)

	aged, _ = scenario{operations: everyOperation, extraFields: aging, generatorCount: 2}.runBenchmark(t)
	require.NoError(t, CheckReport(aged))
	require.Zero(t, aged.FailedCount)
}
