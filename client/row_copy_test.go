package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeptRowsDoNotChange(t *testing.T) {
	keys := formatKeys(200, 1)
	for name, readRows := range map[string]func(*testing.T, *Table, func(Row, error)){
		"Scan": func(t *testing.T, table *Table, keepRow func(Row, error)) {
			for current, err := range table.Scan(t.Context(), Range{}, ScanOptions{PageRows: 7}) {
				keepRow(current, err)
			}
		},
		"StartGet and StartGetFirst": func(t *testing.T, table *Table, keepRow func(Row, error)) {
			done := make(chan struct{})
			onDone := func(current Row, err error) {
				keepRow(current, err)
				done <- struct{}{}
			}
			for index, key := range keys {
				if index%2 == 0 {
					table.StartGet(t.Context(), []byte(key), nil, onDone)
				} else {
					table.StartGetFirst(t.Context(), Range{Start: []byte(key)}, false, nil, onDone)
				}
				<-done
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
				cluster.putRows(keys...)
				var rows []Row
				readRows(t, table, func(current Row, err error) {
					if err == nil {
						rows = append(rows, current)
					}
				})
				require.Len(t, rows, len(keys))
				for index, kept := range rows {
					require.Equal(t, keys[index], string(kept.Key))
					require.Equal(t, keys[index], string(kept.GetValue("f", "q")))
					// Neither a change nor an append may reach the next row.
					clear(kept.Cells[0].Qualifier)
					_, _ = append(kept.Cells, Cell{}), append(kept.Cells[0].Value, "overwritten"...)
				}
			})
		})
	}
}

func TestCloneEqualsItsRow(t *testing.T) {
	family := []byte("f")
	for _, source := range []Row{{}, {Key: []byte("key")}, {Key: []byte("key"), Cells: []Cell{
		{family, []byte{}, 3, []byte{}}, {family, []byte("a"), 2, []byte("new")}, {family, []byte("a"), 1, []byte("old")}, {[]byte("g"), []byte("a"), 0, nil},
	}}} {
		require.Equal(t, source, source.Clone())
	}
}
