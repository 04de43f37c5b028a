package merge_test

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/testing/model"
)

var seedCount = flag.Int("seeds", 48, "number of seeds for the comparison with the model")

// generator draws keys of a prefix and a suffix, where each file has its own
// range of suffixes, so that runs, ties and source bounds all occur.
type generator struct {
	*rand.Rand
	keyPrefix string
	fileIndex int
	// hasOneLayout makes most rows alike, which gives long runs.
	hasOneLayout bool
}

func selectOne[T any](g *generator, values ...T) T { return values[g.IntN(len(values))] }

func (g *generator) drawKey() string {
	prefix := g.keyPrefix + string(selectOne[byte](g, 0, 1, 'a', 'b', 'c', 'd', 'e', 0xff))
	switch g.IntN(20) {
	case 0:
		return prefix
	case 1, 2:
		return prefix + "#status"
	case 3:
		return prefix + "#" + strings.Repeat("\x00", g.IntN(20))
	case 4, 5, 6, 7:
		return fmt.Sprintf("%s#%04d", prefix, g.IntN(4*g.fileIndex+1))
	default:
		return fmt.Sprintf("%s#%04d", prefix, 4*g.fileIndex+g.IntN(6))
	}
}

func (g *generator) drawRange() row.Range {
	bounds := []string{g.drawKey(), g.drawKey()}
	slices.Sort(bounds)
	return newRange(selectOne(g, "", bounds[0], bounds[0], bounds[0]), selectOne(g, "", bounds[1], bounds[1], bounds[1]))
}

func (g *generator) drawOperations(now int64) []row.Operation {
	value := fmt.Sprint(g.IntN(1000))
	if g.hasOneLayout && g.IntN(20) > 0 {
		return []row.Operation{newSetCell("one", "a", row.ServerTimestamp, value), newSetCell("one", "b", row.ServerTimestamp, value)}
	}
	if g.IntN(3) > 0 {
		family := selectOne(g, "one", "one", "one", "ttl")
		return []row.Operation{newSetCell(family, "a", row.ServerTimestamp, value), newSetCell(family, "b", row.ServerTimestamp, value)}
	}
	if g.IntN(100) == 0 {
		return g.drawWideOperations(now)
	}
	operations := make([]row.Operation, 1+g.IntN(5))
	for index := range operations {
		operations[index] = newSetCell(selectOne(g, "all", "one", "ttl", "two"), selectOne(g, "", "a", "b"), g.Int64N(now+3), value)
		operations[index].Kind = selectOne(g, row.DeleteRow, row.DeleteFamily, row.DeleteColumn, row.SetCell, row.SetCell, row.SetCell, row.SetCell)
		if g.IntN(12) == 0 {
			operations[index].Value = []byte(value + strings.Repeat(".", 9000))
		}
	}
	return operations
}

// drawWideOperations returns enough columns and versions for a tree of fragments.
func (g *generator) drawWideOperations(now int64) []row.Operation {
	operations := make([]row.Operation, selectOne(g, 200, 2000))
	for index := range operations {
		qualifier := selectOne(g, "a", "b", fmt.Sprint("a", index), fmt.Sprint("b", index))
		operations[index] = newSetCell(selectOne(g, "all", "all", "two"), qualifier, g.Int64N(now+200), fmt.Sprintf("%-150d", index))
	}
	return operations
}

func (g *generator) drawSelection(now int64) *row.Selection {
	selection := &row.Selection{}
	for range g.IntN(3) * g.IntN(3) {
		switch g.IntN(7) {
		case 0:
			selection.Families = append(selection.Families, []byte(selectOne(g, "all", "one", "ttl")))
		case 1:
			selection.Columns = append(selection.Columns, row.Column{Family: []byte(selectOne(g, "all", "one")), Qualifier: []byte("b")})
			for range selectOne(g, 0, 0, 30) {
				selection.Columns = append(selection.Columns, row.Column{Family: []byte("all"), Qualifier: fmt.Append(nil, "a", g.IntN(200))})
			}
		case 2:
			selection.Qualifiers = newRange(selectOne(g, "", "a", "a15", "b"), selectOne(g, "", "a17", "b"))
		case 3:
			selection.TimeRange.Start = g.Int64N(now)
		case 4:
			selection.TimeRange.End = 1 + g.Int64N(now)
		case 5:
			selection.MaxVersions = uint32(1 + g.IntN(2))
		case 6:
			selection.KeysOnly = true
		}
	}
	selection.MaxCells, selection.OmitValues = selectOne[uint32](g, 0, 0, 0, 0, 0, 0, 1, 150), g.IntN(10) == 0
	return selection
}

func TestMergeMatchesModel(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := &generator{Rand: rand.New(rand.NewPCG(seed, 0)), hasOneLayout: seed%2 == 0}
			g.keyPrefix = selectOne(g, "", "meter", strings.Repeat("long", 10), strings.Repeat("long", 80))
			expiringFamily := &pb.Family{Name: "ttl", MaxVersions: 1, TtlMicroseconds: 12}
			if seed%3 == 2 {
				expiringFamily.MinVersions, expiringFamily.MaxVersions = 2, 4
			}
			files := newStore(t, &pb.Family{Name: "all"}, &pb.Family{Name: "one", MaxVersions: 1},
				&pb.Family{Name: "two", MaxVersions: 2}, expiringFamily)
			files.blockBytes = selectOne(g, 1, 200, 4096)
			expected := model.NewTable(files.retention.Schema)
			for g.fileIndex = range 14 {
				writeRandomFile(t, g, files, expected)
				start := g.IntN(len(files.sources))
				switch end := start + 1 + g.IntN(len(files.sources)-start); g.IntN(8) {
				case 0:
					files.compactFiles(start, end)
				case 1, 2:
					files.compactFiles(0, 1)
				case 3:
					files.sources = slices.Replace(files.sources, start, end, merge.NewGroup(slices.Clone(files.sources[start:end]), files.retention))
				}
				for range 8 {
					compareRandomReads(t, g, files, expected)
				}
			}
		})
	}
}

func writeRandomFile(t *testing.T, g *generator, files *store, expected *model.Table) {
	files.retention.Now += 1 + g.Int64N(4)
	expected.AdvanceClock(files.retention.Now)
	mutate := func(key string, operations []row.Operation) {
		files.mutateRow(key, operations...)
		for index := range operations { // A region would have resolved the timestamps that a future cell raises.
			operations[index].Timestamp = operations[index].GetTimestamp(files.retention.Now)
		}
		_, err := expected.Mutate(key, &row.Mutation{Operations: operations})
		require.NoError(t, err)
	}
	if g.IntN(4) == 0 {
		for _, deleted := range expected.Scan(row.Range{}, &row.Selection{}) {
			if g.IntN(3) == 0 {
				mutate(deleted.Key, []row.Operation{{Kind: row.DeleteRow}})
			}
		}
	}
	for range selectOne(g, 0, 3, 40, 80) {
		if g.IntN(60) == 0 {
			keys := g.drawRange()
			files.deleteRange(keys)
			expected.DeleteRange(keys)
			continue
		}
		mutate(g.drawKey(), g.drawOperations(files.retention.Now))
	}
	files.flushMemtable()
}

func compareRandomReads(t *testing.T, g *generator, files *store, expected *model.Table) {
	selection := g.drawSelection(files.retention.Now)
	files.maxTailCount = g.IntN(len(files.sources) + 1)
	for range 4 {
		key := g.drawKey()
		require.Equal(t, formatModelRows(expected, newRange(key, key+"\x00"), selection), files.getRows(key, selection), "key=%q, selection=%+v", key, selection)
	}
	keys, reverse := g.drawRange(), g.IntN(2) == 0
	limits := merge.Limits{RowCount: selectOne(g, 0, 0, 1, 7), Bytes: selectOne(g, 0, 0, 1, 300), DeltaCount: selectOne(g, 0, 1, 5)}
	compareScan(t, files, expected, keys, reverse, limits, selection)
}

func formatModelRows(expected *model.Table, keys row.Range, selection *row.Selection) (rows []string) {
	for _, expectedRow := range expected.Scan(keys, selection) {
		rows = append(rows, formatRow(expectedRow.Key, expectedRow.Cells))
	}
	return rows
}

func compareScan(t *testing.T, files *store, expected *model.Table, keys row.Range, reverse bool, limits merge.Limits, selection *row.Selection) {
	files.checkReducedRows(expected, keys, cmp.Or(limits.RowCount, math.MaxInt32), selection)
	expectedRows := formatModelRows(expected, keys, selection)
	if reverse {
		slices.Reverse(expectedRows)
	}
	require.Equal(t, expectedRows, files.scanRows(keys, reverse, limits, selection),
		"keys=%q, reverse=%t, limits=%+v, selection=%+v", keys, reverse, limits, selection)
}
