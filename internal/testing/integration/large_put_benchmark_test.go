package integration

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/testing/localcluster"
)

// BenchmarkLargePut reports the latency of small puts, about 500 a second, to another table.
func BenchmarkLargePut(b *testing.B) {
	f := newFixture(b, localcluster.Options{ServerCount: 3, CoordinatorCount: 1})
	largeClient := f.openClient()
	require.NoError(b, largeClient.CreateTable(b.Context(), client.TableSpec{Name: "large", Families: []client.Family{{Name: family}}}))
	value := make([]byte, 32e6)
	_, _ = rand.Read(value)

	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	results, startedCounts := make(chan time.Duration, 1<<20), make(chan int, 1)
	go func() {
		count := 0
		for ; clock.Sleep(ctx, 2*time.Millisecond); count++ {
			mutation := client.NewMutation(formatKey(0, count)).Set(family, "q", []byte("value"))
			go func() {
				start := time.Now()
				_, err := f.table.Mutate(b.Context(), mutation)
				assert.NoError(b, err)
				results <- time.Since(start)
			}()
		}
		startedCounts <- count
	}()
	b.SetBytes(int64(len(value)))
	for index := 0; b.Loop(); index++ {
		_, err := largeClient.Table("large").Mutate(b.Context(), client.NewMutation(fmt.Append(nil, index)).Set(family, "a", value[:16e6]).Set(family, "b", value[16e6:]))
		require.NoError(b, err)
	}
	cancel()

	latencies := make([]time.Duration, <-startedCounts)
	for index := range latencies {
		latencies[index] = <-results
	}
	slices.Sort(latencies)
	b.ReportMetric(1000*latencies[len(latencies)/2].Seconds(), "small-p50-ms")
	b.ReportMetric(1000*latencies[len(latencies)*99/100].Seconds(), "small-p99-ms")
}
