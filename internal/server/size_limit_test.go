package server_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// maxSizeBytes is the size limit in runWithSizeLimit.
const maxSizeBytes = 2 << 20

func runWithSizeLimit(t *testing.T, test func(t *testing.T, f *fixture, budget *admission.Budget)) {
	budget := (&admission.Process{MemoryBytes: 80 << 20}).NewBudget(requestBudgetBytes)
	options := memcluster.Options{ConfigureServer: func(config *server.Config) { config.Budget = budget }}
	runCluster(t, options, func(t *testing.T, f *fixture) { test(t, f, budget) })
}

func TestSizesAboveTheLimitOfTheBudgetAreRefusedWithoutEffect(t *testing.T) {
	runWithSizeLimit(t, func(t *testing.T, f *fixture, budget *admission.Budget) {
		requireRefusal := func(_ any, err error) {
			require.ErrorIs(t, err, client.ErrInvalid)
			require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
			require.ErrorContains(t, err, "memory budget of 80 MiB: use at most 2097152 bytes, or raise --memory-mib")
		}
		key, value := []byte("row"), make([]byte, maxSizeBytes)
		f.mutateRow(client.NewMutation(key).Set(family, "a", value))
		f.mutateRow(client.NewMutation(key).Set(family, "b", value))
		for range 2 {
			requireRefusal(f.table.Mutate(t.Context(), client.NewMutation(key).Set(family, "a", make([]byte, 2*maxSizeBytes))))
			requireRefusal(f.table.Mutate(t.Context(), client.NewMutation(key).Append(family, "a", value)))
			requireRefusal(f.table.Get(t.Context(), key, nil))
			stored, err := f.table.Get(t.Context(), key, &client.Selection{Qualifiers: client.Range{End: []byte("b")}})
			require.NoError(t, err)
			require.Equal(t, maxSizeBytes, len(stored.GetValue(family, "a")))
			require.NoError(t, f.table.Flush(t.Context()))
		}
		require.Zero(t, budget.Work.GetCounters().ReservedBytes)
	})
}

func TestBatchReturnsResultsThatTogetherExceedTheLimit(t *testing.T) {
	runWithSizeLimit(t, func(t *testing.T, f *fixture, _ *admission.Budget) {
		var appends []*client.Mutation
		for _, key := range []string{"a", "b", "c"} {
			f.mutateRow(newPut(key, string(make([]byte, maxSizeBytes/2))))
			appends = append(appends, client.NewMutation([]byte(key)).Append(family, qualifier, []byte("x")))
		}
		results, err := f.table.MutateBatch(t.Context(), appends)
		require.NoError(t, err)
		for _, result := range results {
			require.Equal(t, maxSizeBytes/2+1, len(result.Cells[0].Value))
		}
	})
}

func TestMutationWithManyOperationsWaitsForMemory(t *testing.T) {
	runWithSizeLimit(t, func(t *testing.T, f *fixture, budget *admission.Budget) {
		mutation := client.NewMutation([]byte("row"))
		for range 10_000 {
			mutation.DeleteRow()
		}
		mutation.Set(family, qualifier, []byte("last"))
		for _, sendMutation := range []func() (any, error){
			func() (any, error) { return f.table.Mutate(t.Context(), mutation) },
			func() (any, error) {
				return f.table.MutateBatch(t.Context(), []*client.Mutation{newPut("row", "first"), mutation})
			},
		} {
			const holdDuration = 3 * time.Second
			competitor, startTime := budget.Work.NewReservation(), time.Now()
			competitor.Resize(requestBudgetBytes / 6)
			time.AfterFunc(holdDuration, competitor.Release)
			f.mutateRow(newPut("row", "small"))
			require.Less(t, time.Since(startTime), holdDuration)
			_, err := sendMutation()
			require.NoError(t, err)
			require.GreaterOrEqual(t, time.Since(startTime), holdDuration)
			require.Equal(t, "last", f.getValue("row"))
		}
		time.Sleep(time.Second)
		require.Zero(t, budget.Work.GetCounters().ReservedBytes)
	})
}

func TestMergeHoldsFewOfTheLargeValuesOfManyFiles(t *testing.T) {
	runWithSizeLimit(t, func(t *testing.T, f *fixture, budget *admission.Budget) {
		const fileCount, valueBytes = 24, 300 << 10
		require.NoError(t, f.OpenClient().SetSettings(t.Context(), client.Settings{CompactionPaused: true}))
		random, key, newestValues := rand.NewChaCha8([32]byte{}), []byte("row"), map[string][]byte{}
		for fileIndex := range fileCount {
			mutation := client.NewMutation(key)
			for columnIndex := range 3 { // Each column has its newest version in another file.
				value, timestamp := make([]byte, valueBytes), (fileIndex+7*columnIndex)%fileCount
				_, _ = random.Read(value[:valueBytes>>(4*columnIndex)])
				mutation.SetAt(family, fmt.Sprint(columnIndex), int64(timestamp), value)
				if timestamp == fileCount-1 {
					newestValues[fmt.Sprint(columnIndex)] = value
				}
			}
			f.mutateRow(mutation)
			require.NoError(t, f.table.Flush(t.Context()))
		}
		for range 2 {
			stored, err := f.table.Get(t.Context(), key, &client.Selection{MaxVersions: 1})
			require.NoError(t, err)
			for column, value := range newestValues {
				require.True(t, bytes.Equal(value, stored.GetValue(family, column)), "column %s", column)
			}
			require.NoError(t, f.table.Compact(t.Context()))
		}
		require.Less(t, budget.Work.GetCounters().PeakBytes, uint64(fileCount*valueBytes))
	})
}
