package replicate

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

func TestRefusedDataLossKeepsTheReplication(t *testing.T) {
	runSites(t, func(f *fixture) {
		require.NoError(f, f.source.table.Alter(f.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
		require.NoError(f, f.runOnce())
		_, err := f.destination.client.DeclareGone(f.Context(), client.Declaration{Names: []string{"server-1"}, AcceptDataLoss: true})
		require.ErrorContains(f, err, "is live, and all its data is present")
		require.NoError(f, f.runOnce())
	})
}

// recoverWithoutOneServer kills all servers, restarts all but one beside a new one, and declares that one gone.
func (f *fixture) recoverWithoutOneServer() {
	time.Sleep(time.Second)
	names := slices.Sorted(maps.Keys(f.source.Servers))
	for _, name := range names {
		f.source.KillServer(name)
	}
	for _, name := range append(names[1:], "added") {
		f.source.StartServer(name)
	}
	time.Sleep(30 * time.Second)
	_, err := f.source.client.DeclareGone(f.Context(), client.Declaration{Names: names[:1]})
	require.NoError(f, err)
}

func TestProtectedCopyPassesADeletionInTheUnconfirmedTimesOfAnotherRegion(t *testing.T) {
	runSites(t, func(f *fixture) {
		require.NoError(f, f.source.table.Alter(f.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
		f.protectCopy()
		f.putRow(f.source.table, "8", "day 2")
		f.deleteRow("0")
		f.putRow(f.source.table, "0", "day 3")
		f.deleteRow("8")
		f.recoverWithoutOneServer()
		f.putRow(f.source.table, "4", "day 4")
		require.NoError(f, f.runOnce())
		f.requireEqualTables()
	})
}

func TestProtectedCopyStillRefusesADeletionOfEveryRowBeforeADeclaration(t *testing.T) {
	runSites(t, func(f *fixture) {
		require.NoError(f, f.source.table.Alter(f.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
		f.protectCopy()
		f.deleteRow("0")
		f.recoverWithoutOneServer()
		f.putRow(f.source.table, "4", "after the deletion")
		require.ErrorContains(f, f.runOnce(), "deletion_protection")
		require.Len(f, f.scanRows(f.destination.table), 1)
	})
}
