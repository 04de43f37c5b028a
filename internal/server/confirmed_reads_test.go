package server_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// For 20 ms after a cut, the owner's lease is valid by its clock, as it is after a freeze of any length.
func TestConfirmingServerAnswersNothingFromItsLeaseAlone(t *testing.T) {
	newFailingMutation := func() *client.Mutation { return newPut("a", "2").If(client.ColumnEquals(family, qualifier, nil)) }
	for name, call := range map[string]func(context.Context, *client.Table) error{
		"get": func(ctx context.Context, table *client.Table) error {
			_, err := table.Get(ctx, []byte("a"), nil)
			return err
		},
		"count": func(ctx context.Context, table *client.Table) error {
			_, err := table.Count(ctx, client.Range{})
			return err
		},
		"failed condition": func(ctx context.Context, table *client.Table) error {
			_, err := table.Mutate(ctx, newFailingMutation())
			return err
		},
		"failed condition in a batch": func(ctx context.Context, table *client.Table) error {
			_, err := table.MutateBatch(ctx, []*client.Mutation{newFailingMutation()})
			return err
		},
	} {
		for _, confirmsReads := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,confirmsReads=%t", name, confirmsReads), func(t *testing.T) {
				options := memcluster.Options{ConfigureServer: func(config *server.Config) { config.ConfirmsReads = confirmsReads }}
				runCluster(t, options, func(t *testing.T, f *fixture) {
					f.mutateRow(newPut("a", "1"))
					time.Sleep(time.Second)
					require.NoError(t, call(t.Context(), f.table))
					owner := f.findOwner("a")
					peers := slices.DeleteFunc(slices.Collect(maps.Keys(f.Servers)), func(name string) bool { return name == owner })
					f.Fabric.Partition([]string{owner}, append(peers, coordinatorNames...))
					ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
					defer cancel()
					isLogged := strings.HasPrefix(name, "failed condition")
					require.Equal(t, confirmsReads || isLogged, call(ctx, f.table) != nil)
					require.NoError(t, call(t.Context(), f.table), "the successor answers")
				})
			})
		}
	}
}
