package metastore

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Region is a region's route and manifest. The zero value is an absent region.
// Every change of the route also changes ManifestRevision.
type Region struct {
	Route            *pb.Route
	Manifest         *pb.Manifest
	ManifestRevision int64
}

// GetRegions returns the region for each of regionIDs, in order.
func (s *Store) GetRegions(ctx context.Context, regionIDs []uint64) ([]Region, error) {
	regions := make([]Region, 0, len(regionIDs))
	for batch := range slices.Chunk(regionIDs, MaxTxnOperationCount/2) {
		txn := &Txn{}
		for _, regionID := range batch {
			txn.Reads = append(txn.Reads, FormatKey(routePrefix, regionID), FormatKey(manifestPrefix, regionID))
		}
		result, err := CommitTxn(ctx, s.kv, txn)
		if err != nil {
			return nil, fmt.Errorf("read %d regions: %w", len(batch), err)
		}
		for entries := range slices.Chunk(result.Entries, 2) {
			var region Region
			if entries[0].Revision != 0 {
				if err := region.setRoute(entries[0]); err != nil {
					return nil, err
				}
				if err := region.setManifest(entries[1]); err != nil {
					return nil, err
				}
			}
			regions = append(regions, region)
		}
	}
	return regions, nil
}

func (r *Region) setRoute(entry *Entry) (err error) {
	r.Route, err = decodeRecord[pb.Route](entry)
	if err == nil {
		r.Route.Version = entry.Revision
	}
	return err
}

func (r *Region) setManifest(entry *Entry) (err error) {
	r.Manifest, err = decodeRecord[pb.Manifest](entry)
	r.ManifestRevision = entry.Revision
	return err
}

// CommitManifest replaces the manifest at revision on behalf of its owner
// incarnation, and returns the new revision. ErrFenced and ErrConflict mean
// that the caller has lost the region; its manifest may have committed first.
// ErrRejected means that one of conditions, which must stay false once they are
// false, does not hold, and that no attempt has committed or can.
func (s *Store) CommitManifest(
	ctx context.Context, incarnation uint64, manifest *pb.Manifest, revision int64, conditions ...*Condition,
) (newRevision int64, err error) {
	manifest = proto.CloneOf(manifest)
	manifest.OperationId = drawRandomID()
	put := NewPut(FormatKey(manifestPrefix, manifest.RegionId), manifest)
	live := RequireLive(incarnation)
	txn := &Txn{
		Conditions: append([]*Condition{RequireRevision(put.Key, revision), live}, conditions...),
		Puts:       []*Entry{put},
		Background: true,
	}
	result, err := s.commitOrRead(ctx, txn, []string{put.Key, live.Key})
	switch {
	case err != nil:
	case result.Committed:
		return result.Revision, nil
	case bytes.Equal(result.Entries[0].Value, put.Value):
		return result.Entries[0].Revision, nil
	case result.Entries[1].Revision == 0:
		err = ErrFenced
	case result.Entries[0].Revision == revision:
		err = ErrRejected
	default:
		err = ErrConflict
	}
	return 0, fmt.Errorf("commit manifest of region %d: incarnation=%d, revision=%d: %w",
		manifest.RegionId, incarnation, revision, err)
}

// commitOrRead commits txn, and reads keys only if a condition fails. The
// failure rules out every other attempt, so the later read is conclusive.
func (s *Store) commitOrRead(ctx context.Context, txn *Txn, keys []string) (*TxnResult, error) {
	result, err := CommitTxn(ctx, s.kv, txn)
	if err != nil || result.Committed {
		return result, err
	}
	result, err = CommitTxn(ctx, s.kv, &Txn{Reads: keys})
	if err != nil {
		return nil, err
	}
	return &TxnResult{Revision: result.Revision, Entries: result.Entries}, nil
}
