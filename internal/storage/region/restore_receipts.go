package region

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

const (
	// Manifest.RestoreReceipts has the newest restoreReceiptCount receipts. The leader runs one restore of a table
	// at a time, so only one that has lost its lock needs another receipt than the last.
	restoreReceiptCount = 8
	// summaryRestoreID marks a receipt that replaces the earlier ones. The restores that precede it are refused in its keys.
	summaryRestoreID = 0
)

// RestoreRangeOnce replaces the part of keys in the region, which must contain keys.Start, by the rows of
// source, and records it in a receipt. It returns the end of the keys from keys.Start that this call or an
// earlier one with restoreID has replaced. id has the restore's start time. commit, unless nil, stores the new
// manifest on the condition that source is still stored.
func (r *Region) RestoreRangeOnce(ctx context.Context, restoreID uint64, id row.RequestID, keys row.Range, source *pb.Manifest, check change.DeletionCheck, commit ManifestCommitter) (endKey []byte, _ error) {
	if err := errors.Join(keys.Validate(), r.checkContains(keys.Start)); err != nil {
		return nil, err
	}
	receipt := &pb.RestoreReceipt{RestoreId: restoreID, StartTime: id.GetIssueTime()}
	keys, isReplaced, err := r.findReplacedKeys(receipt, keys.Intersect(r.keys))
	if isReplaced || err != nil {
		return bytes.Clone(keys.End), err
	}
	if commit == nil {
		commit = r.commit
	}
	receipt.StartKeys, receipt.EndKeys = [][]byte{keys.Start}, [][]byte{keys.End}
	clusterTime, _ := r.engine.config.Clock.ReadTime()
	binary.BigEndian.PutUint64(id[:], uint64(clusterTime))
	err = r.ingestManifest(ctx, id, keys, source, check, linkedFiles{
		commit: func(ctx context.Context, manifest *pb.Manifest) error {
			manifest.RestoreReceipts = uniteRestoreReceipts(manifest.RestoreReceipts, receipt)
			return commit(ctx, manifest)
		},
		findDuplicate: func(row.RequestID) error {
			current, isReplaced, err := r.findReplacedKeys(receipt, keys)
			if err == nil && (isReplaced || !bytes.Equal(current.End, keys.End)) {
				err = fmt.Errorf("another attempt has restored keys of region %d: %w", r.id, ErrUnavailable)
			}
			return cmp.Or(err, ErrIngestionAborted)
		},
	})
	return bytes.Clone(keys.End), err
}

// HasRestored reports whether RestoreRangeOnce would find a duplicate.
func (r *Region) HasRestored(restoreID uint64, id row.RequestID, keys row.Range) bool {
	_, isReplaced, err := r.findReplacedKeys(&pb.RestoreReceipt{RestoreId: restoreID, StartTime: id.GetIssueTime()}, keys.Intersect(r.keys))
	return isReplaced && err == nil
}

// findReplacedKeys returns the longest prefix of keys that the restore has replaced either wholly or not at all.
func (r *Region) findReplacedKeys(restore *pb.RestoreReceipt, keys row.Range) (prefix row.Range, isReplaced bool, _ error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.state.checkOwned(); err != nil {
		return keys, false, err
	}
	receipts := r.manifest.RestoreReceipts
	index, isFound := slices.BinarySearchFunc(receipts, restore, compareRestoreReceipts)
	overlapsKeys := func(replaced row.Range) bool { return !replaced.Intersect(keys).IsEmpty() }
	for _, later := range receipts[index:] {
		if later.RestoreId == summaryRestoreID && slices.ContainsFunc(listReplacedRanges(later), overlapsKeys) {
			return keys, false, fmt.Errorf("region %d has applied %d later restores, and has forgotten this one: %w", r.id, len(receipts)-index-1, ErrInvalid)
		}
	}
	if isFound {
		for _, replaced := range listReplacedRanges(receipts[index]) {
			if replaced.Contains(keys.Start) {
				return keys.Intersect(replaced), true, nil
			} else if replaced.EndsAfter(keys.Start) {
				return keys.Intersect(row.Range{End: replaced.Start}), false, nil
			}
		}
	}
	return keys, false, nil
}

func compareRestoreReceipts(left, right *pb.RestoreReceipt) int {
	return cmp.Or(cmp.Compare(left.StartTime, right.StartTime), cmp.Compare(left.RestoreId, right.RestoreId))
}

func listReplacedRanges(receipt *pb.RestoreReceipt) (ranges []row.Range) {
	for index, startKey := range receipt.StartKeys {
		ranges = append(ranges, row.Range{Start: startKey, End: receipt.EndKeys[index]})
	}
	return ranges
}

// uniteRestoreReceipts replaces the oldest receipts of a full list with a summary.
func uniteRestoreReceipts(left []*pb.RestoreReceipt, right ...*pb.RestoreReceipt) []*pb.RestoreReceipt {
	united := slices.Clone(left)
	for _, added := range right {
		index, isFound := slices.BinarySearchFunc(united, added, compareRestoreReceipts)
		if !isFound {
			united = slices.Insert(united, index, added)
			continue
		}
		combined := &pb.RestoreReceipt{RestoreId: added.RestoreId, StartTime: added.StartTime}
		for _, keys := range merge.UniteRanges(listReplacedRanges(united[index]), listReplacedRanges(added)) {
			combined.StartKeys, combined.EndKeys = append(combined.StartKeys, keys.Start), append(combined.EndKeys, keys.End)
		}
		united[index] = combined
	}
	if lastDroppedIndex := len(united) - restoreReceiptCount - 1; lastDroppedIndex >= 0 {
		summary := &pb.RestoreReceipt{RestoreId: summaryRestoreID, StartTime: united[lastDroppedIndex].StartTime, StartKeys: [][]byte{nil}, EndKeys: [][]byte{nil}}
		if united[lastDroppedIndex].RestoreId != summaryRestoreID {
			summary.StartTime++
		}
		united = slices.Replace(united, 0, lastDroppedIndex+1, summary)
	}
	return united
}
