package coordinator

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
)

// laggingKV starts no watch before caughtUp is closed.
type laggingKV struct {
	*memkv.KV
	caughtUp chan struct{}
}

func (kv laggingKV) Watch(ctx context.Context, afterRevision int64, apply func([]metastore.Event) error) error {
	<-kv.caughtUp
	return kv.KV.Watch(ctx, afterRevision, apply)
}

// See journal/bug-B2801-lagging-coordinator-omits-removal.md.
func TestLaggingCoordinatorReportsTheRemovalOfARecordThatItNeverHad(t *testing.T) {
	for name, record := range map[string]*metastore.Entry{
		"table":  metastore.NewPut(metastore.FormatKey("table/", 7), &pb.Table{Id: 7, Name: "brief", State: pb.Table_STATE_CREATING}),
		"server": metastore.NewPut(metastore.FormatKey("server/", 7), &pb.Server{Id: 7, Name: "brief"}),
	} {
		for _, isCompacted := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				ctx, kv, caughtUp := t.Context(), memkv.New(), make(chan struct{})
				commitTxn := func(txn *metastore.Txn) {
					_, err := kv.Txn(ctx, txn)
					require.NoError(t, err)
					synctest.Wait()
				}
				current, lagging := newTracker(kv, slog.New(slog.DiscardHandler)), newTracker(laggingKV{kv, caughtUp}, slog.New(slog.DiscardHandler))
				for _, follower := range []*tracker{current, lagging} {
					go func() { assert.NoError(t, follower.mirror.Run(ctx)) }()
				}
				synctest.Wait()
				commitTxn(&metastore.Txn{Puts: []*metastore.Entry{record}})
				polled := catalog.NewReplica()
				countRecords := func() int { return len(polled.GetSnapshot().ListTables()) + len(polled.GetSnapshot().ListServers()) }
				require.NoError(t, polled.Apply(current.getCatalog().GetDeltaSince(0)))
				require.Equal(t, 1, countRecords())

				commitTxn(&metastore.Txn{Deletes: []string{record.Key}})
				commitTxn(&metastore.Txn{Puts: []*metastore.Entry{metastore.NewPut("cluster/settings", &pb.Settings{BalancerPaused: true})}})
				if isCompacted {
					kv.CompactHistory()
				}
				close(caughtUp)
				require.NoError(t, lagging.mirror.Sync(ctx))
				require.NoError(t, polled.Apply(lagging.getCatalog().GetDeltaSince(polled.GetSnapshot().GetVersion())))
				assert.Zero(t, countRecords(), "%s, isCompacted=%v", name, isCompacted)
			})
		}
	}
}
