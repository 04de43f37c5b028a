package memtable

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

func formatRangeKey(number int) []byte { return fmt.Appendf(nil, "%08d", number) }

func TestEachStateOfRangeTombstonesMatchesAModel(t *testing.T) {
	const keyCount, deletionCount = 60, 200
	random := rand.New(rand.NewPCG(1, 2))
	var table Memtable
	var deletionTimes [deletionCount + 1][keyCount]int64
	for timestamp := 1; timestamp <= deletionCount; timestamp++ {
		start := random.IntN(keyCount)
		end := min(start+1+random.IntN(1+random.IntN(12)), keyCount)
		keys := row.Range{Start: formatRangeKey(start)[:min(start, 1)*8], End: formatRangeKey(end)[:min(keyCount-end, 1)*8]}
		table.DeleteRange(keys, int64(timestamp))
		deletionTimes[timestamp] = deletionTimes[timestamp-1]
		for number := start; number < end; number++ {
			deletionTimes[timestamp][number] = int64(timestamp)
		}
	}
	for readPoint, expectedTimes := range deletionTimes {
		var snapshot Snapshot
		var properties merge.ScanProperties
		snapshot.Reset(&table, int64(readPoint))
		require.NoError(t, snapshot.GetScanProperties(&merge.Request{}, &properties))
		for index, keys := range properties.RangeTombstones {
			require.False(t, keys.IsEmpty())
			require.True(t, index == 0 || !properties.RangeTombstones[index-1].EndsAfter(keys.Start), "the ranges are sorted and disjoint")
		}
		for number, expectedTime := range expectedTimes {
			key := formatRangeKey(number)
			_, isCovered := merge.SearchRanges(properties.RangeTombstones, key)
			require.Equal(t, expectedTime > 0, isCovered)
			require.Equal(t, expectedTime > 0, snapshot.rangeTombstones.isHidden(key, expectedTime-1))
			require.False(t, snapshot.rangeTombstones.isHidden(key, expectedTime))
		}
	}
}

func TestRangeDeletionsTakeNearlyLinearMemory(t *testing.T) {
	const deletionCount = 5000
	for name, getNumber := range map[string]func(int) int{
		"ascending": func(index int) int { return index }, "scattered": func(index int) int { return index * 7919 % deletionCount },
	} {
		t.Run(name, func(t *testing.T) {
			var table Memtable
			table.DeleteRange(row.Range{}, 1) // Each later deletion cuts a part of it.
			for index := range deletionCount {
				table.DeleteRange(row.Range{Start: formatRangeKey(2 * getNumber(index)), End: formatRangeKey(2*getNumber(index) + 1)}, int64(index+2))
			}
			require.Less(t, table.GetSize(), int64(deletionCount*1000))
			nodes := map[*rangeNode]bool{}
			var addNodes func(*rangeNode)
			addNodes = func(node *rangeNode) {
				if node != nil && !nodes[node] {
					nodes[node] = true
					addNodes(node.left)
					addNodes(node.right)
				}
			}
			for state := table.rangeTombstones.Load(); state != nil; state = state.previous {
				addNodes(state.root)
			}
			require.Less(t, int64(len(nodes)*24), table.GetSize(), "the charge covers the nodes of all states")
		})
	}
}

func BenchmarkDeleteRange(b *testing.B) {
	for _, deletionCount := range []int{10, 1000, 10_000} {
		b.Run(fmt.Sprint(deletionCount), func(b *testing.B) {
			for b.Loop() {
				var table Memtable
				for index := range deletionCount {
					number := index * 7919 % deletionCount
					table.DeleteRange(row.Range{Start: formatRangeKey(2 * number), End: formatRangeKey(2*number + 1)}, int64(index+1))
				}
			}
		})
	}
}
