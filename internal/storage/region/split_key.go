package region

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

type weightedKey struct {
	key    []byte
	weight uint64
}

// FindSplitKey returns an inner key that about halves the region's data, or nil
// if there is none. It may read indexes.
func (r *Region) FindSplitKey() ([]byte, error) {
	set, _ := r.acquireSources()
	if set == nil {
		return nil, ErrClosed
	}
	defer set.releaseReference()
	// A memtable is about this many times larger than its file.
	const memtableExpansion = 4
	candidates := []weightedKey{{set.active.table.FindMiddleKey(), uint64(r.getBufferState().activeBytes) / memtableExpansion}}
	for _, listed := range set.files {
		key, err := listed.reader.FindMiddleKey()
		if err != nil {
			return nil, fmt.Errorf("find the split key of region %d: %w", r.id, err)
		}
		candidates = append(candidates, weightedKey{key, listed.reference.ReferencedBytes})
	}
	return findMedianKey(r.keys, candidates), nil
}

// FindLoadSplitKeys returns ascending inner keys that divide the region's recent requests into about
// partCount equal parts. A row with the load of a whole part becomes a part of its own.
func (r *Region) FindLoadSplitKeys(partCount int) (keys [][]byte, _ error) {
	groups, totalWeight := groupByKey(r.keySample.listEntries(1))
	if slices.ContainsFunc(groups, func(group keyGroup) bool { return 2*(group.weight-group.rowWeight) > totalWeight }) { // Most scans begin at one key.
		key, err := r.FindSplitKey()
		if key == nil {
			return nil, err
		}
		return [][]byte{key}, nil
	}
	getPartIndex := func(weight uint64) uint64 { return weight * uint64(partCount) / totalWeight }
	var lowerWeight, lastPartIndex uint64
	for index, group := range groups {
		partIndex := getPartIndex(lowerWeight + group.weight/2)
		if getPartIndex(group.rowWeight) > 0 && group.rowCount >= minHotKeyCount {
			keys = append(keys, group.key, append(slices.Clip(group.key), 0))
			partIndex = getPartIndex(lowerWeight + group.weight)
		} else if index > 0 && partIndex > lastPartIndex {
			keys = append(keys, group.key)
		}
		lowerWeight, lastPartIndex = lowerWeight+group.weight, partIndex
	}
	return slices.DeleteFunc(slices.CompactFunc(keys, bytes.Equal), func(key []byte) bool {
		// A part without requests and rows would remain for good, and its opening would prolong the pause.
		return !isInnerKey(r.keys, key) || len(key) > row.MaxKeyBytes ||
			bytes.Equal(key, groups[0].key) && r.isKnownEmpty(row.Range{Start: r.keys.Start, End: key}) ||
			bytes.Compare(key, groups[len(groups)-1].key) > 0 && r.isKnownEmpty(row.Range{Start: key, End: r.keys.End})
	}), nil
}

// isKnownEmpty reports whether one page of a scan shows that keys has no row.
func (r *Region) isKnownEmpty(keys row.Range) bool {
	view := r.AcquireView()
	defer view.Release()
	var page row.PageBuilder
	_, isEnd, err := view.Scan(keys, false, ScanLimits{RowCount: 1}, &row.Selection{KeysOnly: true}, &page, true)
	return err == nil && isEnd && page.GetRowCount() == 0
}

func isInnerKey(keys row.Range, key []byte) bool {
	return keys.Contains(key) && !bytes.Equal(key, keys.Start)
}

func findMedianKey(keys row.Range, candidates []weightedKey) []byte {
	candidates = slices.DeleteFunc(candidates, func(candidate weightedKey) bool { return !isInnerKey(keys, candidate.key) })
	slices.SortFunc(candidates, func(left, right weightedKey) int { return bytes.Compare(left.key, right.key) })
	var totalWeight, lowerWeight uint64
	for _, candidate := range candidates {
		totalWeight += candidate.weight
	}
	for _, candidate := range candidates {
		lowerWeight += candidate.weight
		if 2*lowerWeight >= totalWeight {
			return bytes.Clone(candidate.key)
		}
	}
	return nil
}
