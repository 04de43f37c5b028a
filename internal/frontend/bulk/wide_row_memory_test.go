package bulk

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/spool"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// checkLines stages and checks lines in a table with families.
func checkLines(t *testing.T, options ImportOptions, families []client.Family, lineCount int, getLine func(index int) client.Row) (*stager, error) {
	staged := &stager{options: options, info: client.TableInfo{Families: families}, fileNames: []string{"input"}}
	t.Cleanup(staged.rows.ReleaseFile)
	t.Cleanup(staged.wideRows.cells.ReleaseFile)
	for index := range lineCount {
		if err := staged.acceptRow(getLine(index), spool.NewOrigin(0, index+1)); err != nil {
			return nil, err
		}
	}
	return staged, staged.stageSources(t.Context(), nil)
}

func newLine(key, qualifier string, timestamp int64, value []byte) client.Row {
	return client.Row{Key: []byte(key), Cells: []client.Cell{{Family: []byte("m"), Qualifier: []byte(qualifier), Timestamp: timestamp, Value: value}}}
}

func measureHeapBytes() int {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return int(memory.HeapAlloc)
}

func TestVeryWideRowIsVisitedInMutations(t *testing.T) {
	const groupCount = 6
	const cellCount = groupCount * row.MaxOperationCount
	staged, err := checkLines(t, ImportOptions{}, []client.Family{{Name: "m"}}, cellCount, func(index int) client.Row {
		return newLine("key", "kwh", int64(index+1), []byte("1.5"))
	})
	require.NoError(t, err)
	initialBytes, nextTimestamp := measureHeapBytes(), int64(cellCount)
	require.NoError(t, staged.visitMergedRows(t.Context(), client.Range{}, func(part client.Row) error {
		require.Less(t, measureHeapBytes()-initialBytes, 32<<20)
		require.Equal(t, row.MaxOperationCount, len(part.Cells))
		require.Equal(t, nextTimestamp, part.Cells[0].Timestamp)
		nextTimestamp -= row.MaxOperationCount
		return nil
	}))
	require.Zero(t, nextTimestamp)
}

func TestLinesOfAWideRowAreCheckedOnce(t *testing.T) {
	const wideLineCount = 24
	value := make([]byte, 1<<20)
	checkInput := func(options ImportOptions, family client.Family, lastLine client.Row) (*stager, error) {
		lines := []client.Row{newLine("a", "x", 1, nil), newLine("a", "x", 2, nil), newLine("z", "x", 1, nil), newLine("z", "x", 2, nil)}
		for index := range wideLineCount {
			lines = append(lines, newLine("wide", "x", int64(index+1), value))
		}
		lines = append(lines, lastLine)
		return checkLines(t, options, []client.Family{family}, len(lines), func(index int) client.Row { return lines[index] })
	}
	_, err := checkInput(ImportOptions{}, client.Family{Name: "m"}, newLine("wide", "x", 1, []byte("other")))
	require.ErrorContains(t, err, `line 29: column "m:x" of row "wide" is "other", but has another value in line 5`)
	_, err = checkInput(ImportOptions{}, client.Family{Name: "m", MaxVersions: wideLineCount}, newLine("wide", "x", wideLineCount+1, nil))
	require.ErrorContains(t, err, "has 25 timestamps")

	options := ImportOptions{AcceptsDroppedVersions: true, AcceptsExpiredCells: true}
	staged, err := checkInput(options, client.Family{Name: "m", MaxVersions: 1, TTL: time.Hour}, newLine("wide", "x", 1, value))
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("wide")}, staged.wideRows.keys)
	require.True(t, staged.hasRepeatedCell)
	require.Equal(t, []int64{3, 4 + wideLineCount, 1 + wideLineCount}, []int64{staged.result.RowCount, staged.result.ExpiredCellCount, staged.result.DroppedVersionCount})
}

func TestExternalSortOfRowsEqualsTheirAssembly(t *testing.T) {
	names, keys := []string{"", "\x00", "\x00\x00", "\x00\x01", "\x01", "a", "a\x00", "\xff"}, [][]byte{[]byte("a"), []byte("a\x00"), []byte("b")}
	families := []client.Family{{Name: "m", MaxVersions: 2, TTL: time.Hour}, {Name: "mm", MinVersions: 1, TTL: time.Hour}}
	options := ImportOptions{OnDuplicate: OnDuplicateLast, AcceptsDroppedVersions: true, AcceptsExpiredCells: true}
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		staged, err := checkLines(t, options, families, 1+random.IntN(300), func(index int) client.Row {
			line := newLine(string(keys[index%len(keys)]), names[random.IntN(len(names))], random.Int64N(6)-1, fmt.Append(nil, index))
			line.Cells[0].Family = []byte(families[random.IntN(len(families))].Name)
			return line
		})
		require.NoError(t, err)
		listVisits := func() (visited []client.Row) {
			for _, baselines := range [][]baseline{nil, {{Timestamp: 2}}, {{Timestamp: 9}}} {
				for _, bounds := range []client.Range{{}, {Start: keys[1]}, {End: keys[1]}, {Start: keys[1], End: keys[2]}} {
					require.NoError(t, staged.visitResumedRows(t.Context(), bounds, baselines, func(merged client.Row) error {
						visited = append(visited, merged.Clone())
						return nil
					}))
				}
			}
			return visited
		}
		expectedRows, expectedResult := listVisits(), staged.result
		stagedKeys := keys[:staged.result.RowCount]
		for _, wideKeys := range [][][]byte{stagedKeys[len(stagedKeys)/2:][:1], stagedKeys} {
			staged.wideRows, staged.result.ExpiredCellCount, staged.result.DroppedVersionCount = wideRowSorter{keys: wideKeys}, 0, 0
			require.NoError(t, staged.checkWideRows(t.Context()))
			require.True(t, slices.EqualFunc(expectedRows, listVisits(), isEqualRow), "seed %d", seed)
		}
		require.Equal(t, expectedResult, staged.result, "seed %d", seed)
	}
}

func isEqualRow(left, right client.Row) bool {
	return bytes.Equal(spool.AppendRecord(nil, left.Key, left.Cells), spool.AppendRecord(nil, right.Key, right.Cells))
}
