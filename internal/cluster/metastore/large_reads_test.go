package metastore_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
	"github.com/kobalt-grid/regiondb/internal/testing/memnet"
)

// largeManifestKV has every region, and every part of a snapshot, with the same large manifest.
type largeManifestKV struct {
	metastore.KV
	valuesByPrefix map[string][]byte
}

func (kv largeManifestKV) Txn(ctx context.Context, txn *metastore.Txn) (*metastore.TxnResult, error) {
	result, err := kv.KV.Txn(ctx, txn)
	for index, key := range txn.Reads {
		for prefix, value := range kv.valuesByPrefix {
			if err == nil && strings.HasPrefix(key, prefix) {
				result.Entries[index] = &metastore.Entry{Key: key, Value: value, Revision: 1}
			}
		}
	}
	return result, err
}

func TestReadOfManifestsBeyondOneReplyIsDivided(t *testing.T) {
	const manifestBytes = 1 << 20
	manifest := &pb.Manifest{Files: []*pb.FileReference{{StartKey: make([]byte, manifestBytes)}}}
	kv := largeManifestKV{memkv.New(), map[string][]byte{
		"route/": metastore.NewPut("", &pb.Route{}).Value, "manifest/": metastore.NewPut("", manifest).Value,
		"snapshot-part/": metastore.NewPut("", &pb.SnapshotPart{Manifest: manifest}).Value,
	}}
	synctest.Test(t, func(t *testing.T) {
		fabric := memnet.New(1)
		serveKV(t, fabric, "coordinator", kv)
		remote := metastore.NewRemote(fabric.GetHost("server"), metastore.NewCoordinatorDirectory([]string{"coordinator:1"}))
		defer remote.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		ids := make([]uint64, rpc.MaxPayloadBytes/manifestBytes+1)
		regions, err := metastore.NewStore(remote).GetRegions(ctx, ids)
		require.NoError(t, err)
		require.Len(t, regions, len(ids))
		require.Len(t, regions[len(ids)-1].Manifest.Files, 1)
		parts, err := metastore.NewStore(remote).GetParts(ctx, ids)
		require.NoError(t, err)
		require.Len(t, parts, len(ids))
	})
}
