package replicate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

func TestCopyFollowsTheErasureDeadlineAndTheSchema(t *testing.T) {
	runSites(t, func(f *fixture) {
		requireFollowed := func(deadline time.Duration, replicate func()) {
			require.NoError(f, f.source.table.Alter(f.Context(), client.TableChange{ErasureDeadline: &deadline}))
			definition := client.TableSchema{Key: "{id}", Columns: "id bigint, q" + deadline.String() + " text", Family: "a"}
			require.NoError(f, f.source.table.SetSchema(f.Context(), definition))
			f.putRow(f.source.table, "1", deadline.String())
			replicate()
			info, err := f.destination.table.Describe(f.Context())
			require.NoError(f, err)
			require.Equal(f, deadline, info.ErasureDeadline)
			copied, _ := info.GetSchema()
			require.Equal(f, definition, copied)
			f.requireEqualTables()
		}
		require.NoError(f, f.runOnce())
		requireFollowed(90*24*time.Hour, func() { require.NoError(f, f.runOnce()) })
		f.startProcess()
		requireFollowed(0, func() { time.Sleep(definitionInterval) })
	})
}

func TestCopyTakesNoDefinitionFromAnotherTableWithItsName(t *testing.T) {
	runSites(t, func(f *fixture) {
		ctx, definition := f.Context(), client.TableSchema{Key: "{id}", Columns: "id bigint, kwh numeric", Family: "a"}
		require.NoError(f, f.source.table.SetSchema(ctx, definition))
		require.NoError(f, f.runOnce())
		source, err := f.source.table.Describe(ctx)
		require.NoError(f, err)
		require.NoError(f, f.source.table.Drop(ctx))
		require.NoError(f, f.source.client.CreateTable(ctx, client.TableSpec{Name: source.Name, Families: source.Families, ChangeRetention: source.ChangeRetention}))
		require.ErrorIs(f, f.runOnce(), client.ErrDiscontinuity)
		info, err := f.destination.table.Describe(ctx)
		require.NoError(f, err)
		copied, _ := info.GetSchema()
		require.Equal(f, definition, copied)
	})
}

func TestCopyRefusesAnotherWritersDefinition(t *testing.T) {
	runSites(t, func(f *fixture) {
		require.NoError(f, f.runOnce())
		definition := client.TableSchema{Key: "{id}", Columns: "id bigint, kwh numeric", Family: "a"}
		require.ErrorIs(f, f.destination.table.SetSchema(f.Context(), definition), client.ErrInvalid)
		require.ErrorIs(f, f.destination.table.Alter(f.Context(), client.TableChange{ErasureDeadline: new(90 * 24 * time.Hour)}), client.ErrInvalid)
	})
}
