package merge_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/testing/model"
)

// Each file has several hundred KiB of one row, so that merges pass fragments on.
func TestWideRowMatchesModel(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := &generator{Rand: rand.New(rand.NewPCG(seed, 1))}
			files := newStore(t, &pb.Family{Name: "all"}, &pb.Family{Name: "one", MaxVersions: 1}, &pb.Family{Name: "two", MaxVersions: 2}, &pb.Family{Name: "ttl"})
			expected := model.NewTable(files.retention.Schema)
			for range 6 {
				operations := g.drawManyOperations()
				files.mutateRow("wide", operations...)
				_, err := expected.Mutate("wide", &row.Mutation{Operations: operations})
				require.NoError(t, err)
				files.flushMemtable()
				switch end := 1 + g.IntN(len(files.sources)); g.IntN(3) {
				case 0:
					files.compactFiles(0, end)
				case 1:
					files.sources = slices.Replace(files.sources, 0, end, merge.NewGroup(slices.Clone(files.sources[:end]), files.retention))
				}
				for _, selection := range []*row.Selection{{}, g.drawSelection(5000), g.drawSelection(5000)} {
					var expectedRows []string
					for _, expectedRow := range expected.Scan(row.Range{}, selection) {
						expectedRows = append(expectedRows, formatRow(expectedRow.Key, expectedRow.Cells))
					}
					require.Equal(t, expectedRows, files.getRows("wide", selection))
					require.Equal(t, expectedRows, files.scanRows(row.Range{}, false, merge.Limits{}, selection))
				}
			}
		})
	}
}

func (g *generator) drawManyOperations() (operations []row.Operation) {
	columnCount := selectOne(g, 3, 200, 5000)
	for range 400 {
		next := newSetCell(selectOne(g, "all", "all", "one", "two"), fmt.Sprint("a", g.IntN(columnCount)), g.Int64N(5000), fmt.Sprint(g.Int(), strings.Repeat("v", 1000)))
		if g.IntN(150) == 0 {
			next = row.Operation{Kind: selectOne(g, row.DeleteColumn, row.DeleteColumn, row.DeleteFamily), Family: next.Family, Qualifier: next.Qualifier}
		}
		operations = append(operations, next)
	}
	return operations
}

// writeMillionCells spreads the cells of the row "wide" over ten files.
func writeMillionCells(t *testing.T, newCell func(index int) row.Operation) *store {
	files := newStore(t, &pb.Family{Name: "all"})
	for fileIndex := range 10 {
		operations := make([]row.Operation, 100_000)
		for index := range operations {
			operations[index] = newCell(10*index + fileIndex)
		}
		files.mutateRow("wide", operations...)
		files.flushMemtable()
	}
	return files
}

func readMemoryStats() (stats runtime.MemStats) {
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats
}

func TestKeysOnlyGetOfAMillionColumnsReadsFewFragments(t *testing.T) {
	files := writeMillionCells(t, func(index int) row.Operation { return newSetCell("all", fmt.Sprintf("%06d", index), 1, "") })
	before := readMemoryStats()
	require.Equal(t, []string{"wide"}, files.getRows("wide", &row.Selection{KeysOnly: true}))
	require.Less(t, readMemoryStats().TotalAlloc-before.TotalAlloc, uint64(4<<20))
}

// heapSampler is a merge.Output that counts cells and samples the live heap.
type heapSampler struct {
	cellCount    int
	maxHeapBytes uint64
}

func (s *heapSampler) SetRangeTombstones([]row.Range) {}

func (s *heapSampler) Add(delta *row.Delta) error {
	for fragmentCount := 0; ; fragmentCount++ {
		fragment, err := delta.Fragments.ReadFragment()
		if fragment == nil || err != nil {
			return err
		}
		var cells row.CellReader
		for cells.Reset(fragment); cells.Next(); {
			s.cellCount++
		}
		if fragmentCount%64 == 0 {
			s.maxHeapBytes = max(s.maxHeapBytes, readMemoryStats().HeapAlloc)
		}
	}
}

func TestCompactionOfAMillionVersionsHoldsFewFragments(t *testing.T) {
	files := writeMillionCells(t, func(index int) row.Operation { return newSetCell("all", "q", int64(index), "sixteen bytes ok") })
	before, output := readMemoryStats(), &heapSampler{}
	require.NoError(t, merge.Compact(t.Context(), files.sources, nil, files.retention, output))
	require.Equal(t, 1_000_000, output.cellCount)
	require.Less(t, output.maxHeapBytes, before.HeapAlloc+4<<20)
}
