package replicate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func TestPromotedCopyAcceptsWritesAfterARegionClockAheadOfItsChangeTimes(t *testing.T) {
	const rewriteCount = 50
	for name, writeRow := range map[string]func(*fixture){
		"restore": func(*fixture) {},
		"put":     func(f *fixture) { f.putRow(f.source.table, "7", "source") },
		"ingestion": func(f *fixture) {
			require.NoError(f, f.source.table.Ingest(f.Context(), newSortedRun(newPut("7", "source"))))
		},
	} {
		for _, isCopiedFirst := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isCopiedFirst=%t", name, isCopiedFirst), func(t *testing.T) {
				runSites(t, func(f *fixture) {
					ctx, other := f.Context(), f.source.client.Table("other")
					require.NoError(t, f.source.client.CreateTable(ctx, client.TableSpec{Name: "other", Families: []client.Family{{Name: "a", MaxVersions: 2}}}))
					for _, offset := range []time.Duration{10 * time.Minute, 0} {
						require.NoError(t, f.source.table.Alter(ctx, client.TableChange{ChangeRetention: new(time.Duration)}))
						f.source.GetClock("coordinator-1").SetOffset(offset)
						time.Sleep(3 * time.Second)
						f.putRow(other, "7", "ahead")
					}
					require.NoError(t, other.CreateSnapshot(ctx, "snapshot"))
					require.NoError(t, f.source.table.Alter(ctx, client.TableChange{ChangeRetention: new(time.Hour)}))
					if isCopiedFirst {
						require.NoError(t, f.runOnce())
					}
					require.NoError(t, f.source.table.RestoreRange(ctx, "snapshot", client.Range{Start: []byte("6")}))
					require.NoError(t, f.runOnce())
					for range rewriteCount {
						writeRow(f)
					}
					require.NoError(t, f.runOnce())
					_, err := Promote(ctx, f.destination.client, tableName)
					require.NoError(t, err)
					f.putRow(f.destination.table, "7", "later")
					require.Equal(t, "later", string(f.scanRows(f.destination.table)[1].GetValue("a", "q")))
				})
			})
		}
	}
}

func TestProtectedCopyFollowsAProtectedSourceAfterABackwardStep(t *testing.T) {
	for name, remainingKey := range map[string]string{"same region": "1", "region with a later clock": "7"} {
		t.Run(name, func(t *testing.T) {
			runSites(t, func(f *fixture) {
				f.protectCopy()
				require.NoError(t, f.source.table.Alter(f.Context(), client.TableChange{SetAttributes: map[string][]byte{row.ProtectionAttribute: []byte("true")}}))
				f.replaceRowsAfterBackwardStep(remainingKey)
				require.NoError(t, f.runOnce())
				f.requireEqualTables()
			})
		})
	}
}

func (f *fixture) replaceRowsAfterBackwardStep(remainingKey string) {
	f.deleteRow("8")
	f.source.GetClock("coordinator-1").SetOffset(-30 * time.Second)
	time.Sleep(3 * time.Second)
	f.putRow(f.source.table, remainingKey, "remains")
	f.deleteRow("0")
}

func TestProtectedCopyFollowsAnUnprotectedSourceAfterABackwardStep(t *testing.T) {
	runSites(t, func(f *fixture) {
		f.protectCopy()
		f.replaceRowsAfterBackwardStep("7")
		require.NoError(t, f.runOnce())
		f.requireEqualTables()
	})
}
