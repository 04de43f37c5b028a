package server_test

import (
	"context"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func newAggregateOptions(prefixLength int) client.AggregateOptions {
	return client.AggregateOptions{Family: family, Qualifier: qualifier, GroupPrefixLength: prefixLength}
}

// listGroups returns the groups before the error, if there is one.
func listGroups(ctx context.Context, table *client.Table, keys client.Range, options client.AggregateOptions) (groups []string, _ error) {
	for group, err := range table.Aggregate(ctx, keys, options) {
		if err != nil {
			return groups, err
		}
		groups = append(groups, fmt.Sprintf("%s %d %s %s %s", group.Prefix, group.Count, group.Sum, group.Min, group.Max))
	}
	return groups, nil
}

// splitBetweenServers gives the client two routes, so that an aggregate has two partitions.
func (f *fixture) splitBetweenServers(key string) {
	require.NoError(f.t, f.table.SplitRegion(f.t.Context(), []byte(key)))
	require.NoError(f.t, f.table.MoveRegion(f.t.Context(), []byte(key), ""))
	f.getValue(key)
}

func TestAggregateReadsTheMergedRows(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		require.NoError(t, f.table.Alter(ctx, client.TableChange{SetFamilies: []client.Family{{Name: family, MaxVersions: 3}}}))
		for _, key := range []string{"a", "aa1", "aa2", "aa3", "ab1", "ac1"} {
			f.mutateRow(newPut(key, "0.1").Set(family, "a", []byte("text")))
		}
		f.splitBetweenServers("aa2")
		f.mutateRow(newPut("aa3", "-7.25"))
		f.mutateRow(client.NewMutation([]byte("ab1")).DeleteColumn(family, qualifier))
		f.mutateRow(client.NewMutation([]byte("ac1")).DeleteRow())
		for _, testCase := range []struct {
			keys           client.Range
			prefixLength   int
			expectedCount  int64
			expectedGroups []string
		}{
			{client.Range{}, 0, 5, []string{" 4 -6.95 -7.25 0.1"}},
			{client.Range{}, 2, 5, []string{"a 1 0.1 0.1 0.1", "aa 3 -7.05 -7.25 0.1"}},
			{client.Range{Start: []byte("aa1"), End: []byte("aa3")}, 1, 2, []string{"a 2 0.2 0.1 0.1"}},
			{client.NewPrefixRange([]byte("ab")), 0, 1, nil},
			{client.Range{Start: []byte("a"), End: []byte("a")}, 0, 0, nil},
		} {
			groups, err := listGroups(ctx, f.table, testCase.keys, newAggregateOptions(testCase.prefixLength))
			require.NoError(t, err)
			require.Equal(t, testCase.expectedGroups, groups)
			rowCount, err := f.table.Count(ctx, testCase.keys)
			require.NoError(t, err)
			require.Equal(t, testCase.expectedCount, rowCount)
		}
		regionCount, err := f.client.Table(clientrpc.SystemTableName).Count(ctx, client.Range{})
		require.NoError(t, err)
		require.EqualValues(t, 2, regionCount)
	})
}

func TestAggregateOfIntegersAndInvalidInput(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		ctx, integers := t.Context(), client.AggregateOptions{Family: family, Qualifier: qualifier, Int64: true}
		for key, value := range map[string]int64{"a1": math.MaxInt64, "a2": math.MaxInt64, "a3": -4} {
			_, err := f.table.Increment(ctx, []byte(key), family, qualifier, value)
			require.NoError(t, err)
		}
		groups, err := listGroups(ctx, f.table, client.Range{}, integers)
		require.NoError(t, err)
		require.Equal(t, []string{" 3 18446744073709551610 -4 9223372036854775807"}, groups)

		f.mutateRow(newPut("b", "1.5"))
		for expectedMessage, options := range map[string]client.AggregateOptions{
			`row "b" has a value of 3 bytes`: integers, `row "a1" has the value`: newAggregateOptions(0), "length is -1": newAggregateOptions(-1), "family": {},
		} {
			groups, err := listGroups(ctx, f.table, client.Range{}, options)
			require.ErrorIs(t, err, client.ErrInvalid)
			require.ErrorContains(t, err, expectedMessage)
			require.Empty(t, groups)
		}
		_, err = listGroups(ctx, f.table, client.Range{}, client.AggregateOptions{Family: "absent"})
		require.ErrorIs(t, err, client.ErrNotFound)
		_, err = f.client.Table("absent").Count(ctx, client.Range{})
		require.ErrorIs(t, err, client.ErrTableNotFound)
	})
}

func TestAggregateWaitsForMemoryAndReleasesIt(t *testing.T) {
	runWithLargeRows(t, func(t *testing.T, f *fixture, budget *admission.Budget) {
		held := budget.Work.NewReservation()
		held.Resize(requestBudgetBytes / 6) // fills the size class of a page
		_, err := listGroups(t.Context(), f.table, client.Range{}, newAggregateOptions(0))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.AfterFunc(time.Second, held.Release)
		_, err = listGroups(t.Context(), f.table, client.Range{}, newAggregateOptions(0))
		require.ErrorContains(t, err, `row "row000" has the value`)
		f.waitUntil("the memory is released", func() bool { return budget.Work.GetCounters().ReservedBytes == 0 })
	})
}

// longKeyRowCount rows of putLongKeyRows fill 12 to 24 pages of an aggregate.
const longKeyRowCount = 3000

// putLongKeyRows gives each row its index as its value and as the first 4 bytes of its key.
func (f *fixture) putLongKeyRows() {
	var mutations []*client.Mutation
	for index := range longKeyRowCount {
		mutations = append(mutations, newPut(fmt.Sprintf("%04d%s", index, strings.Repeat("k", 2000)), fmt.Sprint(index)))
	}
	_, err := f.table.MutateBatch(f.t.Context(), mutations)
	require.NoError(f.t, err)
	f.splitBetweenServers("2050")
}

// listRegionChanges returns changes to the regions of putLongKeyRows. They use another
// client, so that the routes of f.table become stale.
func (f *fixture) listRegionChanges() []func() {
	ctx, table := f.t.Context(), f.OpenClient().Table(tableName)
	return []func(){
		func() { require.NoError(f.t, table.MoveRegion(ctx, []byte("0"), "")) },
		func() { require.NoError(f.t, table.SplitRegion(ctx, []byte("1550"))) },
		func() { f.KillServer(f.findOwner("1550")) },
		func() { require.NoError(f.t, table.MergeRegion(ctx, []byte("1550"))) },
	}
}

func TestSuspendedAggregateResumesAfterRegionChanges(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.putLongKeyRows()
		changes, index := f.listRegionChanges(), 0
		for group, err := range f.table.Aggregate(t.Context(), client.Range{}, newAggregateOptions(2000)) {
			require.NoError(t, err)
			require.Equal(t, []any{int64(1), fmt.Sprint(index)}, []any{group.Count, group.Sum})
			if index%400 == 0 && len(changes) > 0 {
				changes[0]()
				changes = changes[1:]
			}
			index++
		}
		require.Equal(t, longKeyRowCount, index)
		require.NotZero(t, f.client.GetCounters().RetryCount, "every page was fetched before the regions changed")
	})
}

func TestRunningQueriesCountEachRowOnceDuringRegionChanges(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.putLongKeyRows()
		expectedGroups := []string{"0 1000 499500 0 999", "1 1000 1499500 1000 1999", "2 1000 2499500 2000 2999"}
		// With a delay, simulated time passes only while some page is in flight.
		for name := range f.Servers {
			f.DelayLinks(name, []string{memcluster.ClientHost}, 20*time.Millisecond)
		}
		var isStopped atomic.Bool
		var callers sync.WaitGroup
		defer callers.Wait()
		defer isStopped.Store(true)
		callers.Go(func() {
			for isCorrect := true; isCorrect && !isStopped.Load(); {
				groups, err := listGroups(t.Context(), f.table, client.Range{}, newAggregateOptions(1))
				isCorrect = assert.NoError(t, err) && assert.Equal(t, expectedGroups, groups)
			}
		})
		callers.Go(func() {
			for isCorrect := true; isCorrect && !isStopped.Load(); {
				rowCount, err := f.table.Count(t.Context(), client.Range{})
				isCorrect = assert.NoError(t, err) && assert.EqualValues(t, longKeyRowCount, rowCount)
			}
		})
		for _, changeRegions := range f.listRegionChanges() {
			time.Sleep(130 * time.Millisecond)
			changeRegions()
		}
	})
}

func TestInterruptedAggregateFails(t *testing.T) {
	for _, expectedErr := range []error{context.Canceled, client.ErrTableNotFound} {
		t.Run(expectedErr.Error(), func(t *testing.T) {
			runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
				f.putLongKeyRows()
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				interruptQuery := sync.OnceFunc(map[error]func(){context.Canceled: cancel, client.ErrTableNotFound: func() {
					require.NoError(t, f.table.Drop(ctx))
					f.createTable(f.client)
				}}[expectedErr])
				var lastErr error
				for _, lastErr = range f.table.Aggregate(ctx, client.Range{}, newAggregateOptions(2000)) {
					interruptQuery()
				}
				require.ErrorIs(t, lastErr, expectedErr)
			})
		})
	}
}
