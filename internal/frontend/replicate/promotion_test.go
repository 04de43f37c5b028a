package replicate

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func (s site) stepClusterTime(offset time.Duration) {
	s.GetClock("coordinator-1").SetOffset(offset)
	time.Sleep(3 * time.Second)
}

func (f *fixture) requireVisibleWrite() {
	f.putRow(f.destination.table, "7", "later")
	require.Equal(f, "later", string(f.scanRows(f.destination.table)[1].GetValue("a", "q")))
}

// A running process copies a future timestamp during the promotion, which is canceled once the table is writable.
func TestInterruptedPromotionHidesNoWrite(t *testing.T) {
	const linkDelay = 100 * time.Millisecond
	for roundTripCount := range 10 {
		t.Run(fmt.Sprint(roundTripCount), func(t *testing.T) {
			runSites(t, func(f *fixture) {
				f.putRow(f.source.table, "7", "first")
				f.startProcess()
				f.source.stepClusterTime(time.Minute)
				config := f.destination.GetClientConfig()
				config.Network = f.destination.Fabric.GetHost("operator")
				slowClient, err := client.Open(config)
				require.NoError(f, err)
				defer slowClient.Close()
				f.destination.DelayLinks("operator", []string{"coordinator-1", "server-1", "server-2", "server-3", "server-4"}, linkDelay)
				ctx, cancel := context.WithCancel(f.Context())
				go func() { _, _ = Promote(ctx, slowClient, tableName) }()
				time.Sleep(time.Duration(roundTripCount) * 2 * linkDelay)
				f.putRow(f.source.table, "7", "ahead")
				require.Eventually(f, func() bool {
					info, err := f.destination.table.Describe(f.Context())
					return err == nil && !info.IsFollower
				}, time.Minute, time.Millisecond)
				cancel()
				time.Sleep(time.Second)
				f.requireVisibleWrite()
			})
		})
	}
}

func TestPromotionFailsAfterALaterProcessHasReplacedItsToken(t *testing.T) {
	runSites(t, func(f *fixture) {
		staleToken := f.acquireWriter().sourceClock.writerToken
		f.acquireWriter()
		require.ErrorIs(f, replaceToken(f.Context(), f.destination.client, tableName, staleToken, 0), client.ErrInvalid)
	})
}

// A leader of release 0.4.0 checks the token only then.
func TestPromotionSetsAFamilyAndChangesNone(t *testing.T) {
	runSites(t, func(f *fixture) {
		require.NoError(f, f.source.table.Alter(f.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "a", MaxVersions: 3, MinVersions: 2, TTL: time.Hour}}}))
		f.protectCopy()
		expected, err := f.destination.table.Describe(f.Context())
		require.NoError(f, err)
		_, err = Promote(f.Context(), f.destination.client, tableName)
		require.NoError(f, err)
		actual, err := f.destination.table.Describe(f.Context())
		require.NoError(f, err)
		require.Equal(f, expected.Families, actual.Families)
		records, err := f.destination.client.ListAuditRecords(f.Context())
		require.NoError(f, err)
		records = slices.DeleteFunc(records, func(record client.AuditRecord) bool { return record.Operation != "alter_table" })
		require.Contains(f, records[len(records)-1].Arguments, "set_families")
	})
}

func TestPromotionWithoutProgressHidesNoWrite(t *testing.T) {
	runSites(t, func(f *fixture) {
		f.copyFutureTimestamp()
		require.NoError(f, f.destination.client.Table(ProgressTableName).Purge(f.Context()))
		_, err := Promote(f.Context(), f.destination.client, tableName)
		require.NoError(f, err)
		f.requireVisibleWrite()
	})
}

func (f *fixture) copyFutureTimestamp() {
	require.NoError(f, f.runOnce())
	f.source.stepClusterTime(40 * time.Second)
	f.putRow(f.source.table, "7", "ahead")
	require.NoError(f, f.runOnce())
}

func TestPromotionWaitsForFutureTimestampsBesideAnEarlierRelease(t *testing.T) {
	runSites(t, func(f *fixture) {
		f.destination = startSite(f.T, memcluster.Options{ClusterVersion: clusterversion.V2, ConfigureServer: func(config *server.Config) {
			config.Record.Version = &pb.NodeVersion{Release: "0.4.0", MinClusterVersion: 1, MaxClusterVersion: 2}
		}})
		f.copyFutureTimestamp()
		_, err := Promote(f.Context(), f.destination.client, tableName)
		require.ErrorContains(f, err, "has release 0.4.0")
		require.NoError(f, f.runOnce(), "the table is still a copy")

		time.Sleep(20 * time.Second)
		_, err = Promote(f.Context(), f.destination.client, tableName)
		require.NoError(f, err)
		require.Greater(f, time.Now().UnixMicro(), f.scanRows(f.destination.table)[1].Cells[0].Timestamp)
	})
}

func TestPromotionReportsNoTimeAfterAMissingWrite(t *testing.T) {
	for _, isStepReplicated := range []bool{false, true} {
		t.Run(fmt.Sprint("isStepReplicated=", isStepReplicated), func(t *testing.T) {
			runSites(t, func(f *fixture) {
				f.copyFutureTimestamp()
				f.source.stepClusterTime(0)
				if isStepReplicated { // The destination's time then gives no bound.
					f.destination.stepClusterTime(time.Minute)
					require.NoError(f, f.runOnce())
				}
				writeTime := time.Now()
				f.putRow(f.source.table, "7", "missing")
				promotion, err := Promote(f.Context(), f.destination.client, tableName)
				require.NoError(f, err)
				require.WithinRange(f, promotion.CompleteUntil, writeTime.Add(-10*time.Second), writeTime.Add(-time.Microsecond))
			})
		})
	}
}

// Change times do not step back, so the feed after CompleteUntil has a write whose cluster time is earlier.
func TestChangesAfterThePromotionTimeIncludeAWriteAfterAnUnseenBackwardStep(t *testing.T) {
	runSites(t, func(f *fixture) {
		const offset = -time.Minute
		time.Sleep(-2 * offset)
		require.NoError(f, f.runOnce())
		f.source.stepClusterTime(offset)
		f.putRow(f.source.table, "7", "missing")
		promotion, err := Promote(f.Context(), f.destination.client, tableName)
		require.NoError(f, err)
		changeCount := 0
		for batch, err := range f.source.table.ReadChanges(f.Context(), client.NewChangeCursor(client.Range{}, promotion.CompleteUntil.UnixMicro()), client.ChangeOptions{}) {
			require.NoError(f, err)
			changeCount += len(batch.Changes)
		}
		require.Equal(f, 1, changeCount)
	})
}

func TestPromotionAfterAnUnseenBackwardStepReportsNoTimeAfterAMissingWrite(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runSites(t, func(f *fixture) {
		const offset = -time.Minute
		time.Sleep(-2 * offset)
		require.NoError(f, f.runOnce())
		f.source.stepClusterTime(offset)
		writeTime := time.Now().Add(offset)
		f.putRow(f.source.table, "7", "missing")
		promotion, err := Promote(f.Context(), f.destination.client, tableName)
		require.NoError(f, err)
		openbug.RequireCorrect(f, promotion.CompleteUntil.Before(writeTime), "CompleteUntil is %v after the missing write", promotion.CompleteUntil.Sub(writeTime))
	})
}
