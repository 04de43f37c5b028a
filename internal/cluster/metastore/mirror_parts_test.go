package metastore_test

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
)

// smallPageKV lists five entries a millisecond.
type smallPageKV struct{ *memkv.KV }

func (kv smallPageKV) ListPage(ctx context.Context, request *metastore.PageRequest) (*metastore.Page, error) {
	time.Sleep(time.Millisecond)
	request.Limit = 5
	return kv.KV.ListPage(ctx, request)
}

// See journal/bug-H2016-coordinators-restart-slowly-with-snapshots.md.
func TestMirrorLoadsPartsWhileTheyChange(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			const partCount = 200
			ctx, kv, random := t.Context(), smallPageKV{memkv.New()}, rand.New(rand.NewPCG(seed, 0))
			// revisionsAt holds the revision of each part at each revision of the store.
			partRevisions, revisionsAt := map[uint64]int64{}, map[int64]map[uint64]int64{}
			changePart := func(id uint64, isDeleted bool) {
				key := metastore.FormatKey("snapshot-part/", id)
				txn := &metastore.Txn{Puts: []*metastore.Entry{metastore.NewPut(key, &pb.SnapshotPart{Manifest: &pb.Manifest{RegionId: id}})}}
				if isDeleted {
					txn = &metastore.Txn{Deletes: []string{key}}
				}
				result, err := kv.Txn(ctx, txn)
				require.NoError(t, err)
				if partRevisions[id] = result.Revision; isDeleted {
					delete(partRevisions, id)
				}
				revisionsAt[result.Revision] = maps.Clone(partRevisions)
			}
			_, err := kv.Txn(ctx, &metastore.Txn{Puts: []*metastore.Entry{metastore.NewPut(metastore.FormatKey("table/", 1), &pb.Table{Id: 1})}})
			require.NoError(t, err)
			for id := range uint64(partCount) {
				changePart(1+id, false)
			}
			incompleteCount, completeStates := 0, map[int64]map[uint64]int64{}
			mirror := metastore.NewMirror(kv, slog.New(slog.DiscardHandler), func(state *metastore.State, _ *metastore.Changes) {
				assert.Len(t, state.Tables, 1, "seed %d", seed)
				if !state.HasAllParts {
					incompleteCount++
					return
				}
				completeStates[state.Revision] = map[uint64]int64{}
				for id, part := range state.Parts {
					completeStates[state.Revision][id] = part.Revision
				}
			})
			go func() { assert.NoError(t, mirror.Run(ctx)) }()
			for range 200 {
				time.Sleep(time.Duration(random.IntN(2000)) * time.Microsecond)
				changePart(1+random.Uint64N(partCount+20), random.IntN(3) == 0)
				if seed%2 == 1 && random.IntN(20) == 0 {
					kv.CompactHistory()
				}
			}
			require.NoError(t, mirror.WaitForParts(ctx))
			require.NoError(t, mirror.Sync(ctx))
			synctest.Wait()
			require.Positive(t, incompleteCount, "seed %d", seed)
			for revision, mirrored := range completeStates {
				require.Equal(t, revisionsAt[revision], mirrored, "seed %d, revision %d", seed, revision)
			}
		})
	}
}
