package dedup

import (
	"slices"
	"sync/atomic"
)

// sharedSet is immutable. The tables that have it divide its memory among them.
type sharedSet struct {
	idSet
	tableCount atomic.Int64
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
		set.tableCount.Add(-1)
	}
}
