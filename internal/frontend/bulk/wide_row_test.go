package bulk

import (
	"context"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// checkWideRowIsAtomic reads a row of 60 MiB while each write gives its first
// and its last column the same value, and while its region moves.
func checkWideRowIsAtomic(f fixture) {
	table, key := f.createTable("changing"), []byte("r")
	for _, qualifier := range []string{"b", "c", "d", "e"} {
		f.setCell(table, "r", "m", qualifier, 1, strings.Repeat(qualifier, 15<<20))
	}
	writeCounter := func(counter int64) error {
		value := strconv.AppendInt(nil, counter, 10)
		_, err := table.Mutate(f.Context(), client.NewMutation(key).Set("m", "a", value).SetAt("v", "z", 1, value))
		return err
	}
	require.NoError(f, writeCounter(0))
	ctx, stopWrites := context.WithCancel(f.Context())
	defer stopWrites()
	var group errgroup.Group
	group.Go(func() (err error) {
		for counter := int64(1); err == nil && ctx.Err() == nil; counter++ {
			err = writeCounter(counter)
		}
		return err
	})
	group.Go(func() error { return table.MoveRegion(f.Context(), key, "") })
	var counters []string
	scanner := tableScanner{table: table}
	scanner.visitRow = func(next client.Row) error {
		for _, cell := range next.Cells {
			if qualifier := string(cell.Qualifier); qualifier == "a" || qualifier == "z" {
				counters = append(counters, string(cell.Value))
			}
		}
		return nil
	}
	require.NoError(f, scanner.scanRange(f.Context(), client.Range{}))
	stopWrites()
	require.NoError(f, group.Wait())
	require.Len(f, counters, 2)
	require.Equal(f, counters[0], counters[1])
}

func TestPinnedRowKeepsOneStateUntilThePinEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := fixture{T: t, client: memcluster.Start(t, memcluster.Options{ServerCount: 4}).OpenClient()}
		ctx, table, key := t.Context(), f.createTable("pinned"), []byte("r")
		for name, endPin := range map[string]func(*client.PinnedRow) error{
			"unpin":   func(pinned *client.PinnedRow) error { return pinned.Unpin(ctx) },
			"timeout": func(*client.PinnedRow) error { time.Sleep(11 * time.Second); return nil },
			"move":    func(*client.PinnedRow) error { return table.MoveRegion(ctx, key, "") },
		} {
			f.setCell(table, "r", "m", "q", 1, "pinned")
			pinned, err := table.PinRow(ctx, key)
			require.NoError(t, err)
			f.setCell(table, "r", "m", "q", 1, "later")
			require.NoError(t, table.Compact(ctx))
			actual, err := pinned.Get(ctx, nil)
			require.NoError(t, err)
			require.Equal(t, "r m:q=pinned", formatRow(actual))
			require.NoError(t, endPin(pinned))
			synctest.Wait()
			_, err = pinned.Get(ctx, nil)
			require.ErrorIs(t, err, client.ErrConflict, name)
		}
	})
}

func TestWideRowHasTheFamiliesAndVersionsOfItsPin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := fixture{T: t, client: memcluster.Start(t, memcluster.Options{ServerCount: 3}).OpenClient()}
		table := f.createTable("altered")
		f.setCell(table, "first", "m", "q", 1, "")
		for _, qualifier := range []string{"a", "b", "c", "d"} {
			f.setCell(table, "wide", "m", qualifier, 1, strings.Repeat(qualifier, 15<<20))
		}
		var values []string
		scanner := tableScanner{table: table}
		scanner.visitRow = func(next client.Row) error {
			if string(next.Key) == "first" {
				require.NoError(t, table.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "m", MaxVersions: 2}, {Name: "n"}}}))
				mutation := client.NewMutation([]byte("wide")).SetAt("m", "z", 2, []byte("newer")).SetAt("m", "z", 1, []byte("older"))
				_, err := table.Mutate(t.Context(), mutation.Set("n", "z", []byte("added")))
				return err
			}
			for _, cell := range next.Cells {
				if string(cell.Qualifier) == "z" {
					values = append(values, string(cell.Value))
				}
			}
			return nil
		}
		require.NoError(t, scanner.scanRange(t.Context(), client.Range{}))
		require.Equal(t, []string{"newer", "older", "added"}, values)
	})
}

func TestWideRowIsReadWithoutACoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := memcluster.Start(t, memcluster.Options{ServerCount: 3})
		f := fixture{T: t, client: cluster.OpenClient()}
		table, expectedQualifiers := f.createTable("wide"), []string{"a", "b", "c", "d"}
		for _, qualifier := range expectedQualifiers {
			f.setCell(table, "wide", "m", qualifier, 1, strings.Repeat(qualifier, 15<<20))
		}
		for _, name := range []string{"coordinator-1", "coordinator-2", "coordinator-3"} {
			cluster.KillCoordinator(name)
		}
		var qualifiers []string
		require.NoError(t, ScanRows(t.Context(), table, client.Range{}, client.Selection{}, func(part client.Row) error {
			for _, cell := range part.Cells {
				qualifiers = append(qualifiers, string(cell.Qualifier))
			}
			return nil
		}))
		require.Equal(t, expectedQualifiers, qualifiers)
	})
}
