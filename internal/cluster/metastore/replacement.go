package metastore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Replacement describes a create (no Old), a drop (no New), a move, a split, a
// merge or a recovery. Several hundred regions fit in one replacement.
type Replacement struct {
	// Old needs Route and ManifestRevision.
	Old []Region
	// New needs Route and Manifest, without the new owner's log. Each epoch
	// must exceed the epochs in its manifest's logs.
	New []Region
	// Caller is the live incarnation that owns Old. It is zero for a
	// coordinator, which can reassign only the regions of expired incarnations.
	Caller uint64
	// ConfirmedExpiry is zero, or a fenced incarnation whose expiry the grantors have
	// confirmed to this coordinator. Its record need not say so yet.
	ConfirmedExpiry uint64
	// ActivationRevision is zero, or that of the activation of the owner of Old, as a coordinator
	// has seen it before it read Old. A later activation changes no ManifestRevision.
	ActivationRevision int64
	// Conditions are further guards, which must stay false once they are false.
	// A create needs RequireTable, and the table must change before one of its
	// regions is deleted; otherwise a delayed attempt could create it again.
	Conditions []*Condition
}

// ReplaceRegions commits replacement atomically and returns the new regions as
// stored. After an error, the caller knows:
//
//   - ErrInvalid, ErrRejected: Old is unchanged, and no attempt can still commit.
//   - ErrConflict: a region of Old changed or a region of New exists, possibly
//     through an earlier attempt of this call.
//   - ErrFenced: Caller is fenced.
//   - Any other error: nothing; an attempt may still commit.
func (s *Store) ReplaceRegions(ctx context.Context, replacement Replacement) ([]Region, error) {
	regions, err := s.replaceRegions(ctx, replacement)
	if err != nil {
		return nil, fmt.Errorf("replace %d regions by %d: %w", len(replacement.Old), len(replacement.New), err)
	}
	return regions, nil
}

func (s *Store) replaceRegions(ctx context.Context, replacement Replacement) ([]Region, error) {
	if err := replacement.validateRegions(); err != nil {
		return nil, err
	}
	if replacement.Caller == 0 && len(replacement.New) > 0 {
		if err := s.checkOwnersExpired(ctx, replacement); err != nil {
			return nil, err
		}
	}
	regions, txn := replacement.buildTxn()
	var conditionKeys []string
	for _, condition := range txn.Conditions {
		conditionKeys = append(conditionKeys, condition.Key)
	}
	result, err := s.commitOrRead(ctx, txn, conditionKeys)
	if err != nil {
		return nil, err
	}
	revision := result.Revision
	if !result.Committed {
		revision, err = replacement.resolveFailure(txn, result.Entries)
		if err != nil {
			return nil, err
		}
	}
	for index := range regions {
		regions[index].Route.Version, regions[index].ManifestRevision = revision, revision
	}
	return regions, nil
}

func (r Replacement) validateRegions() error {
	if len(r.Old) == 0 && len(r.Conditions) == 0 {
		return fmt.Errorf("a create has no condition on its table: %w", ErrInvalid)
	}
	for _, region := range r.Old {
		if route := region.Route; r.Caller != 0 && route.Incarnation != r.Caller {
			return fmt.Errorf("region %d belongs to incarnation %d, caller is %d: %w",
				route.RegionId, route.Incarnation, r.Caller, ErrInvalid)
		}
	}
	for _, region := range r.New {
		for _, log := range region.Manifest.GetLogs() {
			if log.Epoch >= region.Route.Epoch {
				return fmt.Errorf("region %d: epoch=%d, expected above %d: %w",
					region.Route.RegionId, region.Route.Epoch, log.Epoch, ErrInvalid)
			}
		}
	}
	if len(r.Old) > 0 && len(r.New) > 0 && !slices.Equal(getCoverage(r.Old), getCoverage(r.New)) {
		return fmt.Errorf("old regions cover %q, new regions cover %q: %w", getCoverage(r.Old), getCoverage(r.New), ErrInvalid)
	}
	return nil
}

// keyRange is a table's keys in [start, end). An empty end is unbounded.
type keyRange struct {
	table      string
	start, end string
}

// getCoverage returns the regions' key ranges in order, joining adjacent ones.
func getCoverage(regions []Region) []keyRange {
	sorted := slices.SortedFunc(slices.Values(regions), func(a, b Region) int {
		return cmp.Or(cmp.Compare(a.Route.TableId, b.Route.TableId), bytes.Compare(a.Route.StartKey, b.Route.StartKey))
	})
	var ranges []keyRange
	for _, region := range sorted {
		next := keyRange{FormatKey(tablePrefix, region.Route.TableId), string(region.Route.StartKey), string(region.Route.EndKey)}
		isEmpty := next.end != "" && next.end <= next.start
		if last := len(ranges) - 1; last >= 0 && !isEmpty && next.start != "" &&
			ranges[last].table == next.table && ranges[last].end == next.start {
			ranges[last].end = next.end
		} else {
			ranges = append(ranges, next)
		}
	}
	return ranges
}

// checkOwnersExpired needs no transaction condition, since expiry is final.
func (s *Store) checkOwnersExpired(ctx context.Context, replacement Replacement) error {
	for _, id := range listOwners(replacement.Old) {
		if id == replacement.ConfirmedExpiry {
			continue
		}
		incarnation, err := s.GetIncarnation(ctx, id)
		if err != nil {
			return err
		}
		if incarnation.State != pb.Incarnation_STATE_EXPIRED {
			return fmt.Errorf("old owner %d has state %v, expected expired: %w", id, incarnation.State, ErrRejected)
		}
	}
	return nil
}

func listOwners(regions []Region) []uint64 {
	owners := make([]uint64, len(regions))
	for index, region := range regions {
		owners[index] = region.Route.Incarnation
	}
	slices.Sort(owners)
	return slices.Compact(owners)
}

// buildTxn returns the new regions and the transaction that stores them.
func (r Replacement) buildTxn() ([]Region, *Txn) {
	txn := &Txn{}
	oldIDs, newIDs := map[uint64]bool{}, map[uint64]bool{}
	for _, region := range r.Old {
		oldIDs[region.Route.RegionId] = true
		txn.Conditions = append(txn.Conditions,
			RequireRevision(FormatKey(manifestPrefix, region.Route.RegionId), region.ManifestRevision))
	}
	regions := make([]Region, len(r.New))
	for index, region := range r.New {
		route, manifest := proto.CloneOf(region.Route), proto.CloneOf(region.Manifest)
		route.Version = 0
		manifest.RegionId, manifest.OperationId = route.RegionId, drawRandomID()
		manifest.Logs = append(manifest.Logs, &pb.LogSource{Incarnation: route.Incarnation, Epoch: route.Epoch})
		regions[index], newIDs[route.RegionId] = Region{Route: route, Manifest: manifest}, true
		manifestKey := FormatKey(manifestPrefix, route.RegionId)
		txn.Puts = append(txn.Puts, NewPut(manifestKey, manifest), NewPut(FormatKey(routePrefix, route.RegionId), route))
		if !oldIDs[route.RegionId] {
			txn.Conditions = append(txn.Conditions, RequireRevision(manifestKey, 0))
		}
	}
	for _, region := range r.Old {
		if id := region.Route.RegionId; !newIDs[id] {
			txn.Deletes = append(txn.Deletes, FormatKey(manifestPrefix, id), FormatKey(routePrefix, id))
		}
	}
	if r.Caller != 0 {
		txn.Conditions = append(txn.Conditions, RequireLive(r.Caller))
	} else if len(r.New) > 0 {
		for _, owner := range listOwners(r.Old) {
			txn.Conditions = append(txn.Conditions, RequireRevision(FormatKey(activationPrefix, owner), r.ActivationRevision))
		}
	}
	for _, owner := range listOwners(r.New) {
		txn.Conditions = append(txn.Conditions, RequireLive(owner))
	}
	txn.Conditions = append(txn.Conditions, r.Conditions...)
	return regions, txn
}

// resolveFailure returns the revision at which an earlier attempt of txn
// committed, or else the reason for the failure. entries holds the current
// state of the keys of txn's conditions.
func (r Replacement) resolveFailure(txn *Txn, entries []*Entry) (revision int64, err error) {
	values := make(map[string][]byte, len(txn.Puts))
	for _, put := range txn.Puts {
		values[put.Key] = put.Value
	}
	var changedManifest, changedOther *Entry
	isFenced := false
	for index, entry := range entries {
		switch prefix, id := parseKey(entry.Key); {
		case IsSatisfied(txn.Conditions[index], entry.Revision):
		case entry.Revision != 0 && bytes.Equal(entry.Value, values[entry.Key]):
			return entry.Revision, nil
		case prefix == manifestPrefix:
			changedManifest = entry
		case prefix == livePrefix && id == r.Caller:
			isFenced = true
		default:
			changedOther = entry
		}
	}
	switch {
	case isFenced:
		return 0, fmt.Errorf("caller %d: %w", r.Caller, ErrFenced)
	case changedManifest != nil:
		return 0, fmt.Errorf("key %q has revision %d: %w", changedManifest.Key, changedManifest.Revision, ErrConflict)
	default:
		return 0, fmt.Errorf("key %q has revision %d: %w", changedOther.GetKey(), changedOther.GetRevision(), ErrRejected)
	}
}
