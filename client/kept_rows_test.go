package client

import (
	"context"
	"iter"
	"maps"
	"reflect"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

var (
	globalRows  []Row
	emptyPrefix string
)

// keepingLoops return the key or the value of the first row, which they read after its page has been overwritten.
var keepingLoops = map[string]func(ctx context.Context, table *Table, options ScanOptions) string{
	"row in a local variable": func(ctx context.Context, table *Table, options ScanOptions) string {
		var first Row
		for current, err := range table.Scan(ctx, Range{}, options) {
			panicOnError(err)
			if !first.Exists() {
				first = current
			}
		}
		return string(first.Key)
	},
	"key in a local variable": func(ctx context.Context, table *Table, options ScanOptions) string {
		var first []byte
		for current, err := range table.Scan(ctx, Range{}, options) {
			panicOnError(err)
			if first == nil {
				first = current.Key
			}
		}
		return string(first)
	},
	"value in a local array": func(ctx context.Context, table *Table, options ScanOptions) string {
		var values [2][]byte
		index := 0
		for current, err := range table.Scan(ctx, Range{}, options) {
			panicOnError(err)
			values[index], index = current.GetValue("f", "q"), 1
		}
		return string(values[0])
	},
	"address of a cell": func(ctx context.Context, table *Table, options ScanOptions) string {
		var first *Cell
		for current, err := range table.Scan(ctx, Range{}, options) {
			panicOnError(err)
			if first == nil {
				first = &current.Cells[0]
			}
		}
		return string(first.Value)
	},
	"copies of cells": func(ctx context.Context, table *Table, options ScanOptions) string {
		var cells []Cell
		for current, err := range table.Scan(ctx, Range{}, options) {
			panicOnError(err)
			cells = append(cells, current.Cells...)
		}
		return string(cells[0].Value)
	},
	"string that aliases a value": func(ctx context.Context, table *Table, options ScanOptions) (first string) {
		for current, err := range table.Scan(ctx, Range{}, options) {
			panicOnError(err)
			if value := current.Cells[0].Value; first == "" {
				first = unsafe.String(&value[0], len(value))
			}
		}
		return first
	},
	"concatenation that returns its operand": func(ctx context.Context, table *Table, options ScanOptions) (first string) {
		scanSecondHalf(ctx, table, options)
		for current, err := range table.Scan(ctx, Range{}, ScanOptions{Limit: 1}) {
			panicOnError(err)
			value := current.Cells[0].Value
			first = emptyPrefix + unsafe.String(&value[0], len(value))
		}
		scanSecondHalf(ctx, table, options)
		return first
	},
	"cells copied by reflection": func(ctx context.Context, table *Table, options ScanOptions) string {
		cells := reflect.ValueOf([]Cell{})
		for current, err := range table.Scan(ctx, Range{}, options) {
			panicOnError(err)
			cells = reflect.AppendSlice(cells, reflect.ValueOf(current.Cells))
		}
		return string(cells.Interface().([]Cell)[0].Value)
	},
	"global variable": func(ctx context.Context, table *Table, options ScanOptions) string {
		globalRows = nil
		for current, err := range table.Scan(ctx, Range{}, options) {
			panicOnError(err)
			globalRows = append(globalRows, current)
		}
		return string(globalRows[0].Cells[0].Value)
	},
	"closure": func(ctx context.Context, table *Table, options ScanOptions) string {
		var getFirst func() string
		for current, err := range table.Scan(ctx, Range{}, options) {
			panicOnError(err)
			if getFirst == nil {
				getFirst = func() string { return string(current.Cells[0].Value) }
			}
		}
		return getFirst()
	},
	"deferred call": func(ctx context.Context, table *Table, options ScanOptions) (first string) {
		for current, err := range table.Scan(ctx, Range{}, options) {
			panicOnError(err)
			defer func(value []byte) { first = string(value) }(current.Cells[0].Value)
		}
		return ""
	},
	"channel": func(ctx context.Context, table *Table, options ScanOptions) string {
		values := make(chan []byte, 1)
		for current, err := range table.Scan(ctx, Range{}, options) {
			panicOnError(err)
			if len(values) == 0 {
				values <- current.Cells[0].Value
			}
		}
		return string(<-values)
	},
	"result": func(ctx context.Context, table *Table, options ScanOptions) string {
		first := func() Row {
			for current, err := range table.Scan(ctx, Range{}, options) {
				panicOnError(err)
				return current
			}
			return Row{}
		}()
		scanSecondHalf(ctx, table, options)
		return string(first.Cells[0].Value)
	},
	"panic": func(ctx context.Context, table *Table, options ScanOptions) (first string) {
		defer func() {
			value := recover().([]byte)
			scanSecondHalf(ctx, table, options)
			first = string(value)
		}()
		for current, err := range table.Scan(ctx, Range{}, ScanOptions{Limit: 1}) {
			panicOnError(err)
			panic(current.Cells[0].Value)
		}
		return ""
	},
	"variable of the range statement": func(ctx context.Context, table *Table, options ScanOptions) string {
		var last Row
		var err error
		options.Limit = 1
		for last, err = range table.Scan(ctx, Range{}, options) {
			panicOnError(err)
		}
		scanSecondHalf(ctx, table, options)
		return string(last.Cells[0].Value)
	},
	"inlined adapter": func(ctx context.Context, table *Table, options ScanOptions) string {
		return string(slices.Collect(func(yield func([]byte) bool) {
			for current, err := range table.Scan(ctx, Range{}, options) {
				panicOnError(err)
				if !yield(current.Cells[0].Value) {
					return
				}
			}
		})[0])
	},
	"iter.Pull2": func(ctx context.Context, table *Table, options ScanOptions) string {
		next, stop := iter.Pull2(table.Scan(ctx, Range{}, options))
		defer stop()
		first, _, hasNext := next()
		for hasNext {
			_, _, hasNext = next()
		}
		return string(first.Cells[0].Value)
	},
	"row of a MultiScan": func(ctx context.Context, table *Table, options ScanOptions) string {
		var first RangeRow
		for current, err := range table.MultiScan(ctx, []Range{{}, {Start: secondHalfKey}}, options) {
			panicOnError(err)
			if !first.Exists() {
				first = current
			}
		}
		return string(first.Cells[0].Value)
	},
	"value of a MultiScan": func(ctx context.Context, table *Table, options ScanOptions) string {
		var last []byte
		options.Reverse = true // Only the later pages of a range are pooled.
		for current, err := range table.MultiScan(ctx, []Range{{}}, options) {
			panicOnError(err)
			last = current.Cells[0].Value
		}
		scanSecondHalf(ctx, table, options)
		return string(last)
	},
}

var keptRowKeys = formatKeys(200, 1)

var secondHalfKey = []byte(keptRowKeys[len(keptRowKeys)/2])

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

// scanSecondHalf overwrites the pooled pages.
func scanSecondHalf(ctx context.Context, table *Table, options ScanOptions) {
	for _, err := range table.Scan(ctx, Range{Start: secondHalfKey}, options) {
		panicOnError(err)
	}
}

func TestRowsStayRightHoweverTheyAreKept(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(keepingLoops)) {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
				cluster.putRows(keptRowKeys...)
				require.Equal(t, keptRowKeys[0], keepingLoops[name](t.Context(), table, ScanOptions{PageRows: 7}))
			})
		})
	}
}

func TestChangingARowThatIsNotKeptChangesNoOther(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		cluster.putRows(keptRowKeys...)
		var keys, values []string
		for current, err := range table.Scan(t.Context(), Range{}, ScanOptions{PageRows: 7}) {
			panicOnError(err)
			keys, values = append(keys, string(current.Key)), append(values, string(current.GetValue("f", "q")))
			cell := &current.Cells[0]
			for _, field := range [...][]byte{current.Key, cell.Family, cell.Qualifier, cell.Value} {
				clear(field[:cap(field)])
			}
			*cell = Cell{}
		}
		require.Equal(t, keptRowKeys, keys)
		require.Equal(t, keptRowKeys, values)
	})
}
