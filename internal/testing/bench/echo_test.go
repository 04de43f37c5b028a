package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEchoesBesideReadsAttributeTheExcessToOneServer(t *testing.T) {
	// All gets go to one server and are slow. The other reads are not.
	const operations = `{"type": "get", "rate": 5, "meters": {"distribution": "server"}}, {"type": "get_latest", "rate": 95}, {"type": "append", "rate": 20}`
	base := scenario{operations: operations, generatorCount: 2, prepare: func(store *memoryStore) { store.getLatency = 15 * time.Millisecond }}
	withoutEchoes, _ := base.runBenchmark(t)
	base.EchoFraction = 0.25
	result, store := base.runBenchmark(t)

	require.NoError(t, CheckReport(result))
	require.Equal(t, withoutEchoes.ReadCount, result.ReadCount)
	require.Equal(t, result.ReadCount, result.Calm.Reads.Count)
	require.Equal(t, result.Operations["append"].ScheduledCount, result.Calm.Writes.Count)
	require.GreaterOrEqual(t, int64(store.calls["echo"]), result.Calm.Echoes.Count)
	require.InEpsilon(t, result.ReadCount/4, result.Calm.Echoes.Count, 0.2)
	require.Zero(t, result.Calm.Echoes.SlowFraction)
	require.Len(t, result.Servers, 8)
	require.Equal(t, result.Operations["get"].ScheduledCount, result.Servers[0].ExcessSlowReadCount)
	require.Zero(t, result.Servers[1].ExcessSlowReadCount)
	require.Equal(t, result.SlowReadCount, result.Bursts.ServerReadCount+result.Bursts.UnattributedReadCount)
	require.Positive(t, result.Bursts.ServerReadCount)
}
