package region_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFindSplitKey(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		requireKeyBetween := func(low, high int) {
			key, err := h.region.FindSplitKey()
			require.NoError(h.t, err)
			require.True(h.t, string(key) > formatKey(low) && string(key) < formatKey(high), "key %q", key)
		}
		for range 1000 {
			h.putRows(0, 1, "v")
		}
		key, err := h.region.FindSplitKey()
		require.NoError(h.t, err)
		require.Nil(h.t, key)
		require.Empty(h.t, h.findLoadSplitKeys(2))
		h.putRows(0, 10_000, "v")
		requireKeyBetween(2000, 8000)
		h.flushRegion()
		requireKeyBetween(4000, 6000)
		h.readKeys(5000, func(number int) int { return 9000 + number%999 })
		keys := h.findLoadSplitKeys(2)
		require.Len(h.t, keys, 1)
		require.True(h.t, keys[0] > formatKey(9200) && keys[0] < formatKey(9800), "key %q", keys[0])
	})
}

// readKeys lets the earlier requests expire, and then sends requestCount gets in about two seconds.
func (h *harness) readKeys(requestCount int, getIndex func(number int) int) {
	time.Sleep(10 * time.Second)
	for number := range requestCount {
		h.getCells(formatKey(getIndex(number)))
		if number%(requestCount/20) == 0 {
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func (h *harness) findLoadSplitKeys(partCount int) (keys []string) {
	found, err := h.region.FindLoadSplitKeys(partCount)
	require.NoError(h.t, err)
	for _, key := range found {
		keys = append(keys, string(key))
	}
	return keys
}

func TestLoadSplitKeysDivideTheRequestsEvenly(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		require.Empty(h.t, h.findLoadSplitKeys(4))
		// The sample is thinned twice, and a cycle of 64 keys is no single row to it.
		h.readKeys(200_000, func(number int) int { return 1000 + 100*(number%64) })
		keys := h.findLoadSplitKeys(4)
		require.Len(h.t, keys, 3)
		for index, key := range keys {
			expected := 1000 + 1600*(index+1)
			require.True(h.t, key > formatKey(expected-500) && key < formatKey(expected+500), "key %q", key)
		}
		distribution := h.region.GetReport().KeyDistribution
		require.Less(h.t, distribution.HottestKeyShare, 0.1)
		require.False(h.t, distribution.IsSequential)
	})
}

func TestHotRowIsNamedAndSplitFromItsNeighbors(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.readKeys(20_000, func(number int) int {
			if number%5 == 0 {
				return number % 1001
			}
			return 500
		})
		distribution := h.region.GetReport().KeyDistribution
		require.Equal(h.t, formatKey(500), string(distribution.HottestKey))
		require.InDelta(h.t, 0.8, distribution.HottestKeyShare, 0.1)
		require.Equal(h.t, []string{formatKey(500), formatKey(500) + "\x00"}, h.findLoadSplitKeys(2))

		// Without other requests, only a side with rows becomes a part.
		h.putRows(500, 501, "v")
		h.readKeys(2000, func(int) int { return 500 })
		require.Empty(h.t, h.findLoadSplitKeys(2))
		h.putRows(600, 601, "v")
		h.readKeys(2000, func(int) int { return 500 })
		require.Equal(h.t, []string{formatKey(500) + "\x00"}, h.findLoadSplitKeys(2))
		time.Sleep(10 * time.Second)
		require.Nil(h.t, h.region.GetReport().KeyDistribution)
	})
}

func TestAscendingAndDescendingKeysAreSequential(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		// The keys of one half second are in any order.
		getIndex := func(number int) int { return number/5000*1000 + number*37%1000 }
		h.readKeys(20_000, getIndex)
		require.True(h.t, h.region.GetReport().KeyDistribution.IsSequential)
		h.readKeys(20_000, func(number int) int { return 9000 - getIndex(number) })
		require.True(h.t, h.region.GetReport().KeyDistribution.IsSequential)
	})
}
