package memtable

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHintedInsertionsKeepEveryLevelSorted(t *testing.T) {
	random, isPresent := rand.New(rand.NewPCG(1, 1)), map[string]bool{}
	var rows skiplist
	for step := range 20_000 {
		id, time, runLength := random.IntN(100), 10*step, 1
		if random.IntN(10) == 0 {
			time, runLength = random.IntN(time+1), random.IntN(4)
		}
		for offset := range runLength {
			if key := fmt.Sprintf("%04d#%010d", id, time+offset); !isPresent[key] {
				isPresent[key] = true
				rows.insertKey([]byte(key), 0)
			}
		}
	}
	require.Contains(t, []int{4, 5, 6, 7, 8, 9}, rows.hints.prefixLength)
	for level := range int(rows.height.Load()) {
		var keys []string
		var previous *node
		for current := rows.getNext(rows.getNode(address(rows.head.Load())), level); current != nil; current = rows.getNext(current, level) {
			require.True(t, level > 0 || rows.getPrevious(current) == previous)
			keys, previous = append(keys, string(current.getKey())), current
		}
		require.True(t, slices.IsSorted(keys), "level=%d", level)
		if level == 0 {
			require.Equal(t, slices.Sorted(maps.Keys(isPresent)), keys)
		}
	}
}
