package client

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestScanOfEveryPairOfBoundsInBothDirections(t *testing.T) {
	runWithCluster(t, []string{"b", "c", "d"}, func(t *testing.T, cluster *fakeCluster, table *Table) {
		keys := []string{"a", "a\xff", "b", "b\x00", "b\xff", "c", "c\x00", "c\xff", "d", "d\x00"}
		cluster.putRows(keys...)
		for _, start := range append([]string{"", "e"}, keys...) {
			for _, end := range append([]string{"", "e"}, keys...) {
				bounds := Range{Start: []byte(start), End: []byte(end)}
				expected := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !bounds.Contains([]byte(key)) })
				for _, pageRows := range []int{0, 1} {
					require.Equal(t, expected, scanKeys(t, table, bounds, ScanOptions{PageRows: pageRows}, nil), "[%q, %q)", start, end)
					reversed := scanKeys(t, table, bounds, ScanOptions{PageRows: pageRows, Reverse: true}, nil)
					slices.Reverse(reversed)
					require.Equal(t, expected, reversed, "reverse [%q, %q)", start, end)
				}
			}
		}
	})
}

func TestScanResumesAfterOwnerIsKilled(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		keys := formatKeys(100, 1)
		cluster.putRows(keys...)
		require.Equal(t, keys, scanKeys(t, table, Range{}, ScanOptions{PageRows: 5}, func(rowCount int) {
			if rowCount == 1 {
				cluster.fabric.CrashHost("server-1")
				cluster.recoverServer(1)
			}
		}))
		require.EqualValues(t, 1, table.client.GetCounters().ReroutedScans.Failure)
	})
}

func TestScanCountsEachCauseOnce(t *testing.T) {
	for _, reverse := range []bool{false, true} {
		runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
			keys := formatKeys(100, 1)
			cluster.putRows(keys...)
			actual := scanKeys(t, table, Range{}, ScanOptions{PageRows: 5, Reverse: reverse}, func(rowCount int) {
				switch rowCount {
				case 1, 21:
					cluster.assignRange("", "", uint64(2+rowCount/20), pb.RouteCause_ROUTE_CAUSE_MOVE)
				case 41:
					cluster.assignRange("", keys[50], 3, pb.RouteCause_ROUTE_CAUSE_SPLIT)
					cluster.assignRange(keys[50], "", 3, pb.RouteCause_ROUTE_CAUSE_SPLIT)
				case 61:
					cluster.assignRange("", "", 4, pb.RouteCause_ROUTE_CAUSE_MERGE)
				}
			})
			if reverse {
				slices.Reverse(actual)
			}
			require.Equal(t, keys, actual)
			require.Equal(t, struct{ Move, Split, Merge, Failure uint64 }{1, 1, 1, 0}, table.client.GetCounters().ReroutedScans)
		})
	}
}

// A split on one server causes no redirect, so the cached bounds stay too wide.
func TestScanAdvancesByTheReplyNotByCachedBounds(t *testing.T) {
	keys := formatKeys(30, 1)
	for _, reverse := range []bool{false, true} {
		runWithCluster(t, []string{keys[20]}, func(t *testing.T, cluster *fakeCluster, table *Table) {
			cluster.putRows(keys...)
			require.Equal(t, keys, scanKeys(t, table, Range{}, ScanOptions{}, nil))
			cluster.assignRange("", keys[10], 1, pb.RouteCause_ROUTE_CAUSE_SPLIT)
			cluster.assignRange(keys[10], keys[20], 1, pb.RouteCause_ROUTE_CAUSE_SPLIT)
			actual := scanKeys(t, table, Range{}, ScanOptions{PageRows: 50, Reverse: reverse}, nil)
			if reverse {
				slices.Reverse(actual)
			}
			require.Equal(t, keys, actual)
			require.Zero(t, table.client.GetCounters().RedirectCount)
		})
	}
}

func TestScanIsCompleteWhenRedirectIsLost(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		keys := formatKeys(20, 1)
		cluster.putRows(keys...)
		require.Equal(t, keys, scanKeys(t, table, Range{}, ScanOptions{PageRows: 5}, func(rowCount int) {
			if rowCount == 1 {
				cluster.assignRange("", "", 2, pb.RouteCause_ROUTE_CAUSE_MOVE)
				cluster.dropNextReply(rpc.MethodCompactScan, func() {})
			}
		}))
		require.EqualValues(t, 2, table.client.GetCounters().RetryCount)
	})
}

func TestExhaustedScanSendsNoFurtherRequest(t *testing.T) {
	keys := formatKeys(30, 1)
	for name, testCase := range map[string]struct {
		bounds  Range
		options ScanOptions
	}{
		"limit":         {Range{}, ScanOptions{PageRows: 5, Limit: 10}},
		"range":         {Range{End: []byte(keys[9] + "\x00")}, ScanOptions{PageRows: 5}},
		"reverse range": {Range{Start: []byte(keys[20])}, ScanOptions{PageRows: 5, Reverse: true}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
				cluster.putRows(keys...)
				require.Len(t, scanKeys(t, table, testCase.bounds, testCase.options, func(rowCount int) {
					if rowCount == 10 {
						cluster.fabric.ResetConnections("client", "server-1")
					}
				}), 10)
				require.Equal(t, 2, cluster.getRequestCount(rpc.MethodCompactScan))
			})
		})
	}
}

func TestScanFetchesOnePageAheadAndStopsWithConsumer(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		cluster.putRows(formatKeys(100, 1)...)
		for _, err := range table.Scan(t.Context(), Range{}, ScanOptions{PageRows: 5}) {
			require.NoError(t, err)
			time.Sleep(2 * DefaultTimeout)
			break
		}
		time.Sleep(time.Second)
		require.Equal(t, 2, cluster.getRequestCount(rpc.MethodCompactScan))
	})
}

func TestInterruptedScanEndsWithError(t *testing.T) {
	for name, testCase := range map[string]struct {
		interrupt   func(cluster *fakeCluster, cancel func())
		expectedErr error
	}{
		"cancel":          {func(_ *fakeCluster, cancel func()) { cancel() }, context.Canceled},
		"no new owner":    {func(cluster *fakeCluster, _ func()) { cluster.fabric.CrashHost("server-1") }, ErrUnavailable},
		"table recreated": {func(cluster *fakeCluster, _ func()) { cluster.createTable(nil) }, ErrTableNotFound},
		"corrupt file": {func(cluster *fakeCluster, _ func()) {
			cluster.interceptOnce(rpc.MethodCompactScan, func(uint64, func() ([]byte, error)) ([]byte, error) {
				return nil, rpc.Errorf(rpc.CodeCorrupt, "checksum mismatch")
			})
		}, ErrCorrupt},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
				cluster.putRows(formatKeys(100, 1)...)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				var errs []error
				for _, err := range table.Scan(ctx, Range{}, ScanOptions{PageRows: 5}) {
					errs = append(errs, err)
					if len(errs) == 1 {
						testCase.interrupt(cluster, cancel)
					}
				}
				require.Len(t, errs, 6)
				require.ErrorIs(t, errs[5], testCase.expectedErr)
			})
		})
	}
}

func TestScanReadsSmallRegionsConcurrently(t *testing.T) {
	splitKeys, keys := formatKeys(200, 3), formatKeys(600, 1)
	for _, reverse := range []bool{false, true} {
		runWithCluster(t, splitKeys, func(t *testing.T, cluster *fakeCluster, table *Table) {
			cluster.putRows(keys...)
			expected := slices.Clone(keys)
			if reverse {
				slices.Reverse(expected)
			}
			const roundTripTime = 2 * time.Millisecond
			cluster.fabric.SetDelay(roundTripTime/2, roundTripTime/2)
			start := time.Now()
			require.Equal(t, expected, scanKeys(t, table, Range{}, ScanOptions{Reverse: reverse}, nil))
			require.Less(t, time.Since(start), 25*roundTripTime, "virtual time")
			require.Equal(t, len(splitKeys)+1, cluster.getRequestCount(rpc.MethodCompactScan))

			for limit := 1; limit < 200; limit += 7 {
				require.Equal(t, expected[:limit], scanKeys(t, table, Range{}, ScanOptions{Reverse: reverse, Limit: limit}, nil))
			}

			// The cache keeps boundaries that merges remove, and lacks those of splits.
			for index := 10; index+5 < len(keys); index += 50 {
				cluster.assignRange(keys[index], keys[index+5], uint64(index%testServerCount+1), pb.RouteCause_ROUTE_CAUSE_MERGE)
			}
			require.Equal(t, expected, scanKeys(t, table, Range{}, ScanOptions{Reverse: reverse}, nil))
		})
	}
}
