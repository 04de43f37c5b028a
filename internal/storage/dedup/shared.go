package dedup

import (
	"slices"
	"sync/atomic"
)

// sharedSet is immutable. The tables that have it divide its memory among them.
type sharedSet struct {
	idSet
	tableCount atomic.Int64
	// pool is nil unless the set is listed there, under digest. It is complete when isLoaded is closed.
	pool     *SetPool
	digest   setDigest
	isLoaded chan struct{}
}

// Clone returns an independent table with the same ids, in time proportional to the number of buckets.
// The parts of a split would otherwise each decode millions of ids while their requests wait.
func (t *Table) Clone() Table {
	clone := Table{Horizon: t.Horizon}
	for _, bucket := range t.buckets {
		if bucket.entryCount > 0 {
			set := &sharedSet{idSet: bucket.idSet}
			set.tableCount.Store(1)
			bucket.shared, bucket.idSet = append(slices.Clip(bucket.shared), set), idSet{}
		}
		for _, set := range bucket.shared {
			set.tableCount.Add(1)
		}
		cloned := *bucket
		cloned.idSet = idSet{}
		clone.buckets = append(clone.buckets, &cloned)
	}
	return clone
}

// Reset empties the table.
func (t *Table) Reset() {
	for _, bucket := range t.buckets {
		bucket.releaseSharedSets()
	}
	*t = Table{}
}

func (b *timeBucket) releaseSharedSets() {
	for _, set := range b.shared {
		if set.tableCount.Add(-1) == 0 && set.pool != nil {
			set.pool.removeUnusedSet(set)
		}
	}
}

// sharesEntry reports whether a lookup would find each id of entry, with its result, in a shared set. A standby
// reads them again from each file that its owner compacts.
func (b *timeBucket) sharesEntry(entry Entry) bool {
	for members := entry.members; members != 0; members &= members - 1 {
		member := Entry{group: entry.group, members: members & -members}
		if _, isOwn := b.getResult(member); isOwn {
			return false
		}
		if result, isFound := b.getSharedResult(member); !isFound || !slices.Equal(result, entry.result) {
			return false
		}
	}
	return true
}

func (b *timeBucket) getSharedResult(entry Entry) (result Result, isFound bool) {
	for next := len(b.shared) - 1; next >= 0 && !isFound; next-- {
		result, isFound = b.shared[next].getResult(entry)
	}
	return result, isFound
}
