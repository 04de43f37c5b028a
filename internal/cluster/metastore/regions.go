package metastore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Region is a region's route and manifest, with the activations that apply to them. The zero value is
// an absent region. Every change of the route but an activation also changes ManifestRevision.
type Region struct {
	Route            *pb.Route
	Manifest         *pb.Manifest
	ManifestRevision int64
	// HasDerivedRoute is set if Route results from an activation, until its owner stores it.
	HasDerivedRoute bool
	// storedRoute is nil unless applyActivations has replaced it.
	storedRoute *pb.Route
}

// GetRegions returns the region for each of regionIDs, in order. It needs one read less
// if likelyOwners has their incarnations.
func (s *Store) GetRegions(ctx context.Context, regionIDs []uint64, likelyOwners ...uint64) ([]Region, error) {
	regions := make([]Region, 0, len(regionIDs))
	err := readInBatches(regionIDs, MaxTxnOperationCount/8, func(batch []uint64) error {
		for owners := slices.Clip(likelyOwners); ; {
			read, unreadOwners, err := s.readRegions(ctx, batch, owners)
			if err != nil {
				return fmt.Errorf("read %d regions: %w", len(batch), err)
			}
			if len(unreadOwners) == 0 {
				regions = append(regions, read...)
				return nil
			}
			owners = append(owners, unreadOwners...)
		}
	})
	if err != nil {
		return nil, err
	}
	return regions, nil
}

// readRegions reads the regions and the activations of owners at one revision, because an
// activation can be deleted. The regions are valid only if unreadOwners is empty.
func (s *Store) readRegions(ctx context.Context, regionIDs, owners []uint64) (regions []Region, unreadOwners []uint64, err error) {
	txn := &Txn{}
	for _, owner := range owners {
		txn.Reads = append(txn.Reads, FormatKey(activationPrefix, owner))
	}
	for _, regionID := range regionIDs {
		txn.Reads = append(txn.Reads, FormatKey(routePrefix, regionID), FormatKey(manifestPrefix, regionID))
	}
	result, err := CommitTxn(ctx, s.kv, txn)
	if err != nil {
		return nil, nil, err
	}
	activations := map[uint64]Activation{}
	for index, owner := range owners {
		if activations[owner], err = decodeActivation(result.Entries[index]); err != nil && !errors.Is(err, ErrNotFound) {
			return nil, nil, err
		}
	}
	for entries := range slices.Chunk(result.Entries[len(owners):], 2) {
		var region Region
		if entries[0].Revision != 0 {
			if err := cmp.Or(region.setRoute(entries[0]), region.setManifest(entries[1])); err != nil {
				return nil, nil, err
			}
		}
		regions = append(regions, region.applyActivations(func(owner uint64) Activation {
			if _, isRead := activations[owner]; !isRead {
				activations[owner], unreadOwners = Activation{}, append(unreadOwners, owner)
			}
			return activations[owner]
		}))
	}
	return regions, unreadOwners, nil
}

func (r *Region) setRoute(entry *Entry) (err error) {
	r.storedRoute = nil
	if r.Route, err = decodeRecord[pb.Route](entry); err == nil {
		r.Route.Version = cmp.Or(r.Route.Version, entry.Revision)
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
	return s.CommitManifestAndRoute(ctx, incarnation, manifest, nil, revision, conditions...)
}

// CommitManifestAndRoute is CommitManifest that also stores derivedRoute, unless that is nil.
// The route keeps its version, so the catalog does not change.
func (s *Store) CommitManifestAndRoute(
	ctx context.Context, incarnation uint64, manifest *pb.Manifest, derivedRoute *pb.Route, revision int64, conditions ...*Condition,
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
	if derivedRoute != nil {
		txn.Puts = append(txn.Puts, NewPut(FormatKey(routePrefix, derivedRoute.RegionId), derivedRoute))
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
