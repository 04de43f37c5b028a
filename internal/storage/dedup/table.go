package dedup

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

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
	// These estimate the memory of one entry of a bucket's maps.
	requestMapEntryBytes, fingerprintEntryBytes = 48, 16
)

// idGroup is a request id without its low bits. The ids of one batch are
// consecutive, so up to 64 of them share a group.
type idGroup struct {
	issueTime int64
	prefix    uint64
}

func (g idGroup) getFingerprint() uint32 { return uint32(g.prefix >> (32 - memberBits)) }

// Entry is a set of applied ids of one group. An entry that has a
// result has one member.
type Entry struct {
	group   idGroup
	members uint64
	result  []byte
}

// GetResult returns the result of the entry's ids.
func (e Entry) GetResult() []byte { return e.result }

// MapResult returns the entry with the result that convert returns for its own.
func (e Entry) MapResult(convert func([]byte) []byte) Entry {
	return Entry{e.group, e.members, convert(e.result)}
}

// NewEntry returns the entry of one applied id.
func NewEntry(id row.RequestID, result []byte) Entry {
	random := binary.BigEndian.Uint64(id[8:])
	return Entry{idGroup{id.GetIssueTime(), random >> memberBits}, 1 << (random % (1 << memberBits)), result}
}

// Table remembers applied request ids and their results. It is complete for
// the issue times that its horizon does not cover.
type Table struct {
	Horizon
	// buckets are ordered by issue time.
	buckets []*timeBucket
	// openClaims is by row.Claim.CallHash. It is nil until EvaluateClaim needs it.
	openClaims map[uint64][]openClaim
	// inheritedClaims are the open claims of the manifest and of forgotten buckets, newest first, while openClaims is nil.
	inheritedClaims []openClaim
	// manifestClaims is the last argument of AddExpiredClaims.
	manifestClaims []byte
}

type timeBucket struct {
	number      int64
	idleTime    time.Duration
	members     map[idGroup]uint64
	resultSpans map[resultKey][2]int
	results     []byte
	// fingerprints indexes members. It is nil until HasFingerprint needs it.
	fingerprints map[uint32]bool
	// callFingerprints is members by getCallPrefix. It is nil until HasCallFingerprint needs it.
	callFingerprints map[uint64]uint64
	// resendTimes has the latest issue time for the hash of each resend mark in results.
	resendTimes map[uint64]int64
	// claimGateways maps the CallHash of each claim mark in results to its GatewayID, or to zero if it has several.
	claimGateways map[uint64]uint64
	// lastUnheldTimestamp is the highest of the hold marks in results, or zero.
	lastUnheldTimestamp int64
}

type resultKey struct {
	group  idGroup
	member uint64
}

// FindResult returns the result of an applied id, or an error if it cannot tell.
func (t *Table) FindResult(id row.RequestID, now int64) (result []byte, isApplied bool, err error) {
	if issueTime := id.GetIssueTime(); issueTime > maxIssueTime {
		return nil, false, fmt.Errorf("request id has issueTime=%d, limit %d: %w", issueTime, maxIssueTime, row.ErrInvalid)
	}
	if result, isApplied = t.GetResult(id); !isApplied {
		err = t.checkIssueTime(id.GetIssueTime(), now)
	}
	return result, isApplied, err
}

// GetResult returns the result of an id that the table remembers.
func (t *Table) GetResult(id row.RequestID) (result []byte, isFound bool) {
	entry := NewEntry(id, nil)
	index, exists := t.findBucket(entry.group)
	if !exists || t.buckets[index].members[entry.group]&entry.members == 0 {
		return nil, false
	}
	span := t.buckets[index].resultSpans[resultKey{entry.group, entry.members}]
	return t.buckets[index].results[span[0]:span[1]], true
}

// BindToRow returns the form of id that identifies a write of only the row with key. It
// has the bucket and the fingerprint of id. The other 54 bits are combined with a hash of key.
func BindToRow(id row.RequestID, key []byte) row.RequestID {
	hash := xxhash.Sum64(key)
	binary.BigEndian.PutUint64(id[:], binary.BigEndian.Uint64(id[:])^hash>>(64-bucketTimeBits))
	binary.BigEndian.PutUint32(id[12:], binary.BigEndian.Uint32(id[12:])^uint32(hash))
	return id
}

// HasFingerprint reports whether a remembered id has fingerprint.
func (t *Table) HasFingerprint(fingerprint uint32) bool {
	for _, bucket := range slices.Backward(t.buckets) {
		if bucket.fingerprints == nil {
			bucket.fingerprints = make(map[uint32]bool, len(bucket.members))
			for group := range bucket.members {
				bucket.fingerprints[group.getFingerprint()] = true
			}
		}
		if bucket.fingerprints[fingerprint] {
			return true
		}
	}
	return false
}

// AddEntry copies the ids and the result of entry into the table.
func (t *Table) AddEntry(entry Entry) {
	index, exists := t.findBucket(entry.group)
	if !exists {
		t.buckets = slices.Insert(t.buckets, index, &timeBucket{
			number: entry.group.issueTime >> bucketTimeBits, members: map[idGroup]uint64{},
		})
	}
	bucket := t.buckets[index]
	bucket.idleTime = 0
	t.HasIDsBelowFloor = t.HasIDsBelowFloor || entry.group.issueTime < t.Floor
	bucket.members[entry.group] |= entry.members
	if bucket.fingerprints != nil {
		bucket.fingerprints[entry.group.getFingerprint()] = true
	}
	if bucket.callFingerprints != nil {
		bucket.callFingerprints[entry.group.getCallPrefix()] |= entry.members
	}
	if len(entry.result) > 0 {
		bucket.indexResendMark(entry.result)
		bucket.indexHoldMark(entry.result)
		t.indexClaimMark(bucket, entry.result)
		if bucket.resultSpans == nil {
			bucket.resultSpans = map[resultKey][2]int{}
		}
		bucket.resultSpans[resultKey{entry.group, entry.members}] = [2]int{len(bucket.results), len(bucket.results) + len(entry.result)}
		bucket.results = append(bucket.results, entry.result...)
	}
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
		if isForgotten && t.openClaims == nil && len(bucket.claimGateways) > 0 {
			t.inheritClaims(nil, bucket)
		}
		return isForgotten
	})
	for len(t.Unused) > 0 && t.Unused[0].End < now-maxRetainedLead.Microseconds() {
		t.Unused = t.Unused[1:]
	}
	t.HasIDsBelowFloor = len(t.buckets) > 0 && t.buckets[0].number<<bucketTimeBits < t.Floor
	for _, bucket := range t.buckets {
		sizeBytes += int64((len(bucket.members)+len(bucket.resultSpans))*requestMapEntryBytes + (len(bucket.fingerprints)+2*len(bucket.callFingerprints)+2*len(bucket.resendTimes))*fingerprintEntryBytes +
			2*len(bucket.claimGateways)*fingerprintEntryBytes + cap(bucket.results))
	}
	return sizeBytes + t.expireOpenClaims(window)
}
