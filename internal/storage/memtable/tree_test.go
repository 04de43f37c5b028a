package memtable

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// listKeys returns up to maxCount keys from start on, or in reverse below it.
func listKeys(table *Memtable, readPoint int64, start string, isReverse bool, maxCount int) (keys []string) {
	var snapshot Snapshot
	snapshot.Reset(table, readPoint)
	cursor := snapshot.NewIterator(&merge.Request{Reverse: isReverse, Access: merge.AccessPoint + merge.Access(maxCount%2)})
	for delta, _ := cursor.Seek([]byte(start)); delta != nil && len(keys) < maxCount; delta, _ = cursor.Next() {
		keys = append(keys, string(delta.Key))
	}
	return keys
}

func selectKeys(sortedKeys []string, start string, isReverse bool, maxCount int) (keys []string) {
	switch index, _ := slices.BinarySearch(sortedKeys, start); {
	case !isReverse:
		return append(keys, sortedKeys[index:min(index+maxCount, len(sortedKeys))]...)
	case start == "":
		keys = append(keys, sortedKeys[max(0, len(sortedKeys)-maxCount):]...)
	default:
		keys = append(keys, sortedKeys[max(0, index-maxCount):index]...)
	}
	slices.Reverse(keys)
	return keys
}

func TestSeeksAgreeWithASortedList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawBytes := func(maxLength int) string {
		key := make([]byte, 1+random.IntN(maxLength))
		for index := range key {
			key[index] = []byte{0, 0, 1, 0xff, 0xff}[random.IntN(5)]
		}
		return string(key)
	}
	for name, newKey := range map[string]func(step int) string{
		"ascending":  func(step int) string { return fmt.Sprintf("%08d", step) },
		"descending": func(step int) string { return fmt.Sprintf("%08d", 1e6-step) },
		"series":     func(step int) string { return fmt.Sprintf("%010d#%010d", random.IntN(300), step) },
		"runs":       func(step int) string { return fmt.Sprintf("%03d#%06d", step/7*37%101, step^step>>9&3) },
		"late readings": func(step int) string {
			if random.IntN(10) == 0 {
				step = random.IntN(step + 1)
			}
			return fmt.Sprintf("%04d#%010d", random.IntN(100), step)
		},
		"extreme digests":    func(int) string { return drawBytes(24) },
		"long common prefix": func(int) string { return strings.Repeat("p", maxPrefixBytes-4+8*random.IntN(3)) + drawBytes(12) },
	} {
		table, keys := newTestTable(), []string{}
		for step := range 30_000 {
			keys = append(keys, newKey(step))
			table.putCell(keys[step], "q", "v")
		}
		slices.Sort(keys)
		keys = slices.Compact(keys)
		for step := range 2_000 {
			start, isReverse, maxCount := newKey(random.IntN(40_000)), step%2 == 0, 1+random.IntN(3*slotCount)
			if step < 2 {
				start, maxCount = "", len(keys)+1
			}
			expectedKeys := selectKeys(keys, start, isReverse, maxCount)
			require.Equal(t, expectedKeys, listKeys(&table.Memtable, table.retention.Now, start, isReverse, maxCount), "%s: start=%q", name, start)
		}
		for _, key := range keys { // Each seek descends through the inner pages, which a full scan does not verify.
			if actualKeys := listKeys(&table.Memtable, table.retention.Now, key+"\x00", true, 1); !slices.Equal([]string{key}, actualKeys) {
				require.Equal(t, []string{key}, actualKeys, name)
			}
		}
		middleIndex, _ := slices.BinarySearch(keys, string(table.FindMiddleKey()))
		require.InEpsilon(t, len(keys)/2, middleIndex, 0.3, name)
	}
}

func TestReadersMissNoKeyWhilePagesSplit(t *testing.T) {
	const keyCount = 3_000
	for round := range uint64(30) {
		readCount := 2*slotCount + int(round%2) // With an odd count, the cursor reads ahead.
		table, random := newTestTable(), rand.New(rand.NewPCG(round, 2))
		keys, sortedIndexes := make([]string, keyCount), make([]int, keyCount)
		runLength := []int{1, 1, 50}[round%3] // Ascending keys are inserted without a search.
		runIndexes := random.Perm(keyCount / runLength)
		for index := range keyCount {
			rank := runIndexes[index/runLength]*runLength + index%runLength
			keys[index], sortedIndexes[rank] = fmt.Sprintf("%05d", rank), index
		}
		var readPoint atomic.Int64
		var readers sync.WaitGroup
		for _, isReverse := range []bool{false, true} {
			readers.Go(func() {
				for visibleCount := 0; visibleCount < keyCount; visibleCount = int(readPoint.Load()) {
					start := keys[visibleCount] // The writer is at its page.
					actualKeys := listKeys(&table.Memtable, int64(visibleCount), start, isReverse, readCount)
					var visibleKeys []string
					for _, index := range sortedIndexes {
						if index < visibleCount {
							visibleKeys = append(visibleKeys, keys[index])
						}
					}
					if expectedKeys := selectKeys(visibleKeys, start, isReverse, readCount); !slices.Equal(expectedKeys, actualKeys) {
						t.Errorf("start=%q, isReverse=%t: keys=%q, expected %q", start, isReverse, actualKeys, expectedKeys)
						return
					}
				}
			})
		}
		for _, key := range keys {
			table.putCell(key, "q", "v")
			readPoint.Store(table.retention.Now)
		}
		readers.Wait()
	}
}

// A cursor keeps the orders of its leaf and of the page above it, which insertions between its steps make stale.
func TestScanMissesNoKeyWhenPagesSplitBetweenItsSteps(t *testing.T) {
	for seed := range uint64(24) {
		table, random := newTestTable(), rand.New(rand.NewPCG(seed, 3))
		var keys, actualKeys []string
		for _, rank := range random.Perm([]int{slotCount / 2, 5 * slotCount, 2 * slotCount * slotCount}[seed%3]) {
			keys = append(keys, fmt.Sprintf("%05d", rank))
			table.putCell(keys[len(keys)-1], "q", "v")
		}
		slices.Sort(keys)
		var snapshot Snapshot
		snapshot.Reset(&table.Memtable, table.retention.Now)
		request := merge.Request{Reverse: seed%2 == 0, Access: merge.AccessPoint + merge.Access(seed/2%2)}
		expectedKeys, iterator := selectKeys(keys, "", request.Reverse, len(keys)), snapshot.NewIterator(&request)
		for delta, _ := iterator.Seek(nil); delta != nil && len(actualKeys) <= len(keys); delta, _ = iterator.Next() {
			actualKeys = append(actualKeys, string(delta.Key))
			for range random.IntN(4*slotCount) * (random.IntN(16) / 15) {
				index := min(max(len(actualKeys)+random.IntN(3*slotCount)-slotCount, 0), len(keys)-1)
				table.putCell(fmt.Sprint(expectedKeys[index], "#", random.Uint32()), "q", "v")
			}
		}
		require.Equal(t, expectedKeys, actualKeys, "seed=%d", seed)
	}
}

// A split publishes the upper half before it replaces the full leaf, and the writer may be preempted between them.
func TestScanRepeatsNoKeyOfALeafThatIsBeingSplit(t *testing.T) {
	table, keys := newTestTable(), []string{}
	putKey := func(key string) {
		table.putCell(key, "q", "v")
		keys = append(keys, key)
	}
	for index := range 5 * slotCount {
		putKey(fmt.Sprintf("%03d", index))
	}
	var leaf, parent position
	const prefix = "070#"
	for table.rows.findLast(&table.arena, bound{key: []byte(prefix)}, &leaf, &parent); leaf.count < slotCount; leaf.page.loadOrder(&leaf.order) {
		putKey(fmt.Sprint(prefix, leaf.count))
	}
	readPoint := table.retention.Now
	table.putCell(prefix, "q", "v")
	parent.page.getChild(parent.slots[parent.rank]).Store(leaf.page)
	slices.Sort(keys)
	for _, maxCount := range []int{1000, 1001} {
		for _, isReverse := range []bool{false, true} {
			require.Equal(t, selectKeys(keys, "", isReverse, maxCount), listKeys(&table.Memtable, readPoint, "", isReverse, maxCount))
		}
	}
}

// BenchmarkManyMemtables spreads readings over as many memtables as a server has, which exceed every cache.
func BenchmarkManyMemtables(b *testing.B) {
	const tableCount, meterCount, rowCount = 133, 3760, 2_500_000
	tables, builder := make([]Memtable, tableCount), newTestTable()
	operations := []row.Operation{{Kind: row.SetCell, Family: []byte("f"), Qualifier: []byte("q"), Timestamp: row.ServerTimestamp, Value: bytes.Repeat([]byte{1}, 64)}}
	delta, key := builder.builder.BuildDelta([]byte("k"), operations, 1, builder.retention), []byte{}
	putRow := func(step int) {
		meter := rand.N(tableCount * meterCount)
		key = fmt.Appendf(key[:0], "%010d#%010d", meter, 1_700_000_000+step/500)
		delta.Key = key
		tables[meter/meterCount].Put(delta, int64(step+1), builder.retention, &builder.foldCombiner)
	}
	for step := range rowCount {
		putRow(step)
	}
	readRows := func(b *testing.B, request merge.Request, maxCount int) {
		var snapshot Snapshot
		for b.Loop() {
			meter := rand.N(tableCount * meterCount)
			snapshot.Reset(&tables[meter/meterCount], rowCount)
			cursor := snapshot.NewIterator(&request)
			key = fmt.Appendf(key[:0], "%010d#status", meter)
			delta, _ := cursor.Seek(key)
			for count := 1; count < maxCount && delta != nil; count++ {
				delta, _ = cursor.Next()
			}
		}
	}
	b.Run("latest", func(b *testing.B) { readRows(b, merge.Request{Reverse: true, Access: merge.AccessPoint}, 1) })
	b.Run("scan1000", func(b *testing.B) { readRows(b, merge.Request{Access: merge.AccessPoint + 1}, 1000) })
	b.Run("put", func(b *testing.B) {
		for step := rowCount; b.Loop(); step++ {
			putRow(step)
		}
	})
}
