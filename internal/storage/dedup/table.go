package dedup

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// Window is how long a region remembers a request id after it saw it.
	Window = 75 * time.Second
	// MinWindow replaces it while the ids exceed their memory budget.
	MinWindow = 10 * time.Second
	// maxIssueTime keeps arithmetic on issue times from overflowing.
	maxIssueTime = 1 << 62
	// bucketTimeBits makes a bucket span about four seconds of issue times.
	bucketTimeBits = 22
	// memberBits is the number of low id bits that one bitmap covers.
	memberBits = 6
)

// idGroup is a request id without its low bits. The ids of one batch are
// consecutive, so up to 64 of them share a group.
type idGroup struct {
	issueTime int64
	prefix    uint64
}

// Entry is a set of applied ids of one group. An entry that has a
// result has one member.
type Entry struct {
	group   idGroup
	members uint64
	result  Result
}

// NewEntry returns the entry of one applied id.
func NewEntry(id row.RequestID, result Result) Entry {
	random := binary.BigEndian.Uint64(id[8:])
	return Entry{idGroup{id.GetIssueTime(), random >> memberBits}, 1 << (random % (1 << memberBits)), result}
}

// Table remembers applied request ids and their results. It is complete for
// the issue times that its horizon does not cover.
type Table struct {
	Horizon
	// buckets are ordered by issue time.
	buckets []*timeBucket
}

type timeBucket struct {
	number   int64
	idleTime time.Duration
	idSet
	// shared holds the ids that precede a split.
	shared []*sharedSet
	// waitMark is the highest of the wait marks in its results, or zero.
	waitMark int64
}

// FindResult returns the result of an applied id, or an error if it cannot tell.
func (t *Table) FindResult(id row.RequestID, now int64) (result Result, isApplied bool, err error) {
	if issueTime := id.GetIssueTime(); issueTime > maxIssueTime {
		return nil, false, fmt.Errorf("request id has issueTime=%d, limit %d: %w", issueTime, maxIssueTime, row.ErrInvalid)
	}
	if result, isApplied = t.getResult(id); !isApplied {
		err = t.checkIssueTime(id.GetIssueTime(), now)
	}
	return result, isApplied, err
}

// getResult returns the result of an id that the table remembers.
func (t *Table) getResult(id row.RequestID) (result Result, isFound bool) {
	entry := NewEntry(id, nil)
	index, exists := t.findBucket(entry.group)
	if !exists {
		return nil, false
	}
	bucket := t.buckets[index]
	if result, isFound = bucket.getResult(entry); isFound {
		return result, true
	}
	return bucket.getSharedResult(entry)
}

// bindToRow returns the form of id that identifies a write of only the row with key. It
// has the bucket and bytes 8 to 11 of id. The other 54 bits are combined with a hash of key.
func bindToRow(id row.RequestID, key []byte) row.RequestID {
	hash := xxhash.Sum64(key)
	binary.BigEndian.PutUint64(id[:], binary.BigEndian.Uint64(id[:])^hash>>(64-bucketTimeBits))
	binary.BigEndian.PutUint32(id[12:], binary.BigEndian.Uint32(id[12:])^uint32(hash))
	return id
}

// AddEntry copies the ids and the result of entry into the table.
func (t *Table) AddEntry(entry Entry) {
	if bucket := t.prepareBucket(entry); len(bucket.shared) == 0 || !bucket.sharesEntry(entry) {
		bucket.addEntry(entry)
	}
}

// prepareBucket returns the bucket of entry, and records all of entry but its ids.
func (t *Table) prepareBucket(entry Entry) *timeBucket {
	index, exists := t.findBucket(entry.group)
	if !exists {
		t.buckets = slices.Insert(t.buckets, index, &timeBucket{number: entry.group.issueTime >> bucketTimeBits})
	}
	bucket := t.buckets[index]
	bucket.idleTime = 0
	t.HasIDsBelowFloor = t.HasIDsBelowFloor || entry.group.issueTime < t.Floor
	_, markedTimestamp := entry.result.cutWaitMark()
	bucket.waitMark = max(bucket.waitMark, markedTimestamp)
	return bucket
}

// AppendHotSpans appends the memory that the lookup of a new id needs.
func (t *Table) AppendHotSpans(spans []prefetch.Span) []prefetch.Span {
	if len(t.buckets) == 0 {
		return spans
	}
	last := t.buckets[len(t.buckets)-1:]
	return append(spans, prefetch.GetSliceSpan(last), prefetch.GetObjectSpan(last[0]))
}

// findBucket searches from the end, where nearly every id belongs.
func (t *Table) findBucket(group idGroup) (index int, exists bool) {
	number := group.issueTime >> bucketTimeBits
	index = len(t.buckets)
	for index > 0 && t.buckets[index-1].number >= number {
		index--
	}
	return index, index < len(t.buckets) && t.buckets[index].number == number
}

// ExpireEntries ages the buckets by elapsed, and drops those that have been idle for
// window if the horizon can cover them. It returns the remaining memory.
func (t *Table) ExpireEntries(elapsed, window time.Duration, now int64) (sizeBytes int64) {
	t.FollowTime(now)
	t.buckets = slices.DeleteFunc(t.buckets, func(bucket *timeBucket) bool {
		bucket.idleTime += elapsed
		isForgotten := now != 0 && t.forgetBucket(bucket, now, window)
		if isForgotten {
			bucket.releaseSharedSets()
		}
		return isForgotten
	})
	for len(t.Unused) > 0 && t.Unused[0].End < now-maxRetainedLead.Microseconds() {
		t.Unused = t.Unused[1:]
	}
	t.HasIDsBelowFloor = len(t.buckets) > 0 && t.buckets[0].number<<bucketTimeBits < t.Floor
	for _, bucket := range t.buckets {
		sizeBytes += bucket.getSizeBytes()
		for _, set := range bucket.shared {
			sizeBytes += set.getSizeBytes() / set.tableCount.Load()
		}
	}
	return sizeBytes
}
