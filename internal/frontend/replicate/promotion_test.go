package replicate

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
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

// Change times do not step back, so the feed after CompleteUntil has a write whose cluster time is earlier.
func TestChangesAfterThePromotionTimeIncludeAWriteAfterABackwardStep(t *testing.T) {
	for _, isStepReplicated := range []bool{false, true} {
		t.Run(fmt.Sprint("isStepReplicated=", isStepReplicated), func(t *testing.T) {
			runSites(t, func(f *fixture) {
				f.copyFutureTimestamp()
				f.source.stepClusterTime(-time.Minute)
				if isStepReplicated {
					require.NoError(f, f.runOnce())
				}
				f.putRow(f.source.table, "8", "missing")
				promotion, err := Promote(f.Context(), f.destination.client, tableName)
				require.NoError(f, err)
				var keys []string
				for batch, err := range f.source.table.ReadChanges(f.Context(), client.NewChangeCursor(client.Range{}, promotion.CompleteUntil.UnixMicro()), client.ChangeOptions{}) {
					require.NoError(f, err)
					for _, next := range batch.Changes {
						keys = append(keys, string(next.Key))
					}
				}
				require.Contains(f, keys, "8")
				require.NotContains(f, keys, "0")
			})
		})
	}
}
