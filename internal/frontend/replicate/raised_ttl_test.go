package replicate

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

func TestRaisedTTLWhoseReportsSpanRoundsRevivesNoCell(t *testing.T) {
	runSites(t, func(f *fixture) {
		f.setTTL(time.Minute)
		expiryTime, mutation := time.Now().Add(time.Minute), client.NewMutation([]byte("7"))
		for age := time.Duration(0); age < 10*time.Second; age += 100 * time.Millisecond {
			mutation.SetAt("b", age.String(), time.Now().Add(-age).UnixMicro(), []byte("v"))
		}
		_, err := f.source.table.Mutate(f.Context(), mutation)
		require.NoError(f, err)
		require.NoError(f, f.runOnce())
		f.destination.KillCoordinator("coordinator-1")
		f.destination.GetClock("coordinator-1").SetOffset(time.Hour) // The destination freezes expiry.
		f.destination.StartCoordinator("coordinator-1")

		// Some cells expire after the first region has raised the TTL, and before their own does.
		time.Sleep(time.Until(expiryTime) - 8*time.Second)
		owner := f.source.FindOwner(tableName, []byte("7"))
		require.NotEqual(f, owner, f.source.FindOwner(tableName, []byte("0")))
		f.source.DelayLinks(owner, []string{"coordinator-1"}, 400*time.Millisecond)
		time.AfterFunc(3*time.Second, func() { f.source.DelayLinks(owner, []string{"coordinator-1"}, 0) })
		f.setTTL(24 * time.Hour)
		writer := f.acquireWriter()
		var firstTime int64
		for batch, err := range f.source.table.ReadChanges(f.Context(), writer.progress.Applied.Clip(client.Range{End: []byte("3")}), client.ChangeOptions{}) {
			require.NoError(f, err)
			for _, report := range batch.Changes {
				firstTime = report.Time
			}
		}
		for batch, err := range f.source.table.ReadChanges(f.Context(), writer.progress.Applied, client.ChangeOptions{Until: firstTime}) {
			require.NoError(f, err)
			require.NoError(f, writer.applyRound(f.Context(), batch))
		}
		info, err := f.destination.table.Describe(f.Context())
		require.NoError(f, err)
		require.Equal(f, 24*time.Hour, info.Families[1].TTL)
		require.NoError(f, f.runOnce())
		f.requireEqualTables()
	})
}

// callbackWriter passes each log line to a function.
type callbackWriter func(line string)

func (w callbackWriter) Write(line []byte) (int, error) {
	w(string(line))
	return len(line), nil
}

func TestFamilyThatIsDroppedDuringTheScanForItsRaisedTTLEndsNoProcess(t *testing.T) {
	runSites(t, func(f *fixture) {
		f.setTTL(time.Minute)
		f.putRow(f.source.table, "1", "first")
		require.NoError(f, f.runOnce())
		f.setTTL(time.Hour)
		options, scanCount := newOptions(true), 0
		options.Monitor.Logger = slog.New(slog.NewTextHandler(callbackWriter(func(line string) {
			if strings.Contains(line, "scanning the source") {
				scanCount++
				require.NoError(f, f.source.table.Alter(f.Context(), client.TableChange{DropFamilies: []string{"b"}}))
			}
		}), nil))
		require.NoError(f, Run(f.Context(), f.source.client, f.destination.client, tableName, options))
		require.Equal(f, 1, scanCount)
		require.NoError(f, f.runOnce())
		f.requireEqualTables()
	})
}
