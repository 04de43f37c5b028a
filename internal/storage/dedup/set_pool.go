package dedup

import (
	"hash/maphash"
	"sync"
)

// minPooledEntryCount is the size from which a bucket of a file is shared.
const minPooledEntryCount = 256

// SetPool lets the tables of one process share the buckets that they load with equal ids. A stored id does not
// name its row, so each part of a split has all ids of its parent, also in the files that it writes itself.
// The zero value is empty. It is safe for concurrent use.
type SetPool struct {
	mutex sync.Mutex
	sets  map[setDigest]*sharedSet
}

// setDigest identifies the entries of a set, in any order, by 128 bits. The seeds are secret, because callers choose the ids.
type setDigest struct {
	entryCount int
	sums       [2]uint64
}

var digestSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func (d *setDigest) addEntry(entry Entry) {
	d.entryCount++
	for index, seed := range digestSeeds {
		fields := [4]uint64{uint64(entry.group.issueTime), entry.group.prefix, entry.members}
		if len(entry.result) > 0 {
			fields[3] = maphash.Bytes(seed, entry.result)
		}
		d.sums[index] += maphash.Comparable(seed, fields)
	}
}

// acquireSet counts one more table of the set with digest. If isNew, the caller must fill the set.
func (p *SetPool) acquireSet(digest setDigest) (set *sharedSet, isNew bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sets == nil {
		p.sets = map[setDigest]*sharedSet{}
	}
	if set = p.sets[digest]; set == nil {
		set, isNew = &sharedSet{pool: p, digest: digest, isLoaded: make(chan struct{})}, true
		p.sets[digest] = set
	}
	set.tableCount.Add(1)
	return set, isNew
}

func (p *SetPool) removeUnusedSet(set *sharedSet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if set.tableCount.Load() == 0 && p.sets[set.digest] == set {
		delete(p.sets, set.digest)
	}
}

// loadedBucket is one bucket of the entries of LoadEntries. set is nil unless it is shared.
type loadedBucket struct {
	number int64
	digest setDigest
	set    *sharedSet
	isNew  bool
	target *timeBucket
}

// LoadEntries adds the entries that visitEntries visits, which must be the same at each call. It shares
// their large buckets through pool, unless that is nil.
func (t *Table) LoadEntries(pool *SetPool, visitEntries func(visit func(Entry)) error) error {
	if pool == nil {
		return visitEntries(t.AddEntry)
	}
	buckets, last := map[int64]*loadedBucket{}, &loadedBucket{number: -1}
	findBucket := func(entry Entry) *loadedBucket {
		if number := entry.group.issueTime >> bucketTimeBits; number != last.number {
			if last = buckets[number]; last == nil {
				last = &loadedBucket{number: number}
				buckets[number] = last
			}
		}
		return last
	}
	if err := visitEntries(func(entry Entry) { findBucket(entry).digest.addEntry(entry) }); err != nil {
		return err
	}
	var pooled []*loadedBucket
	for _, bucket := range buckets {
		if bucket.digest.entryCount >= minPooledEntryCount {
			bucket.set, bucket.isNew = pool.acquireSet(bucket.digest)
			pooled = append(pooled, bucket)
		}
	}
	err := visitEntries(func(entry Entry) {
		bucket := findBucket(entry)
		if bucket.set == nil {
			t.AddEntry(entry)
		} else if bucket.target = t.prepareBucket(entry); bucket.isNew {
			bucket.set.addEntry(entry)
		}
	})
	// No set is awaited before all of this call are complete, so two calls cannot wait for each other.
	for _, bucket := range pooled {
		if bucket.isNew {
			close(bucket.set.isLoaded)
		}
	}
	for _, bucket := range pooled {
		<-bucket.set.isLoaded
		shared := bucket.target.shared
		bucket.target.shared = append(shared[:len(shared):len(shared)], bucket.set) // A clone may have the same array.
	}
	return err
}
