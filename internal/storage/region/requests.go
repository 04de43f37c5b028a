package region

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// requestWindow is how long a region remembers a request id after it saw it.
	// minRequestWindow replaces it while the ids exceed their memory budget.
	requestWindow    = 75 * time.Second
	minRequestWindow = 10 * time.Second
	// maxIssueTime keeps arithmetic on issue times from overflowing.
	maxIssueTime = 1 << 62
	// bucketTimeBits makes a bucket span about four seconds of issue times.
	bucketTimeBits = 22
	// memberBits is the number of low id bits that one bitmap covers.
	memberBits = 6
	// These estimate the memory of one entry of a bucket's maps.
	requestMapEntryBytes, fingerprintEntryBytes = 48, 16
)

// requestGroup is a request id without its low bits. The ids of one batch are
// consecutive, so up to 64 of them share a group.
type requestGroup struct {
	issueTime int64
	prefix    uint64
}

func (g requestGroup) getFingerprint() uint32 { return uint32(g.prefix >> (32 - memberBits)) }

// requestEntry is a set of applied ids of one group. An entry that has a
// result has one member.
type requestEntry struct {
	group   requestGroup
	members uint64
	result  []byte
}

func newRequestEntry(id row.RequestID, result []byte) requestEntry {
	random := binary.BigEndian.Uint64(id[8:])
	return requestEntry{requestGroup{id.GetIssueTime(), random >> memberBits}, 1 << (random % (1 << memberBits)), result}
}

// requestTable remembers applied request ids and their results. It is complete for
// the issue times that its horizon does not cover.
type requestTable struct {
	requestHorizon
	// buckets are ordered by issue time.
	buckets []*requestBucket
}

type requestBucket struct {
	number      int64
	idleTime    time.Duration
	members     map[requestGroup]uint64
	resultSpans map[resultKey][2]int
	results     []byte
	// fingerprints indexes members. It is nil until hasFingerprint needs it.
	fingerprints map[uint32]bool
}

type resultKey struct {
	group  requestGroup
	member uint64
}

// findResult returns the result of an applied id, or an error if it cannot tell.
func (t *requestTable) findResult(id row.RequestID, now int64) (result []byte, isApplied bool, err error) {
	entry := newRequestEntry(id, nil)
	if issueTime := entry.group.issueTime; issueTime > maxIssueTime {
		return nil, false, fmt.Errorf("request id has issueTime=%d, limit %d: %w", issueTime, maxIssueTime, ErrInvalid)
	}
	index, exists := t.findBucket(entry.group)
	if !exists || t.buckets[index].members[entry.group]&entry.members == 0 {
		return nil, false, t.checkIssueTime(entry.group.issueTime, now)
	}
	span := t.buckets[index].resultSpans[resultKey{entry.group, entry.members}]
	return t.buckets[index].results[span[0]:span[1]], true, nil
}

// assignIssueTime completes an id that has no issue time with the start of the
// bucket that holds it, or else of the current one. So such an id is never stale:
// once it is forgotten, it applies again.
func (t *requestTable) assignIssueTime(id row.RequestID, now int64) row.RequestID {
	for _, bucket := range t.buckets {
		binary.BigEndian.PutUint64(id[:], uint64(bucket.number<<bucketTimeBits))
		if entry := newRequestEntry(id, nil); bucket.members[entry.group]&entry.members != 0 {
			return id
		}
	}
	binary.BigEndian.PutUint64(id[:], uint64(max(t.floor, now)>>bucketTimeBits<<bucketTimeBits))
	return id
}

// hasFingerprint reports whether a remembered id has fingerprint.
func (t *requestTable) hasFingerprint(fingerprint uint32) bool {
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

func (t *requestTable) addEntry(entry requestEntry) {
	index, exists := t.findBucket(entry.group)
	if !exists {
		t.buckets = slices.Insert(t.buckets, index, &requestBucket{
			number: entry.group.issueTime >> bucketTimeBits, members: map[requestGroup]uint64{},
		})
	}
	bucket := t.buckets[index]
	bucket.idleTime = 0
	bucket.members[entry.group] |= entry.members
	if bucket.fingerprints != nil {
		bucket.fingerprints[entry.group.getFingerprint()] = true
	}
	if len(entry.result) > 0 {
		if bucket.resultSpans == nil {
			bucket.resultSpans = map[resultKey][2]int{}
		}
		bucket.resultSpans[resultKey{entry.group, entry.members}] = [2]int{len(bucket.results), len(bucket.results) + len(entry.result)}
		bucket.results = append(bucket.results, entry.result...)
	}
}

// findBucket searches from the end, where nearly every id belongs.
func (t *requestTable) findBucket(group requestGroup) (index int, exists bool) {
	number := group.issueTime >> bucketTimeBits
	index = len(t.buckets)
	for index > 0 && t.buckets[index-1].number >= number {
		index--
	}
	return index, index < len(t.buckets) && t.buckets[index].number == number
}

// expireEntries ages the buckets by elapsed, and drops those that have been idle for
// window if the horizon can cover them. It returns the remaining memory.
func (t *requestTable) expireEntries(elapsed, window time.Duration, now int64) (sizeBytes int64) {
	t.followTime(now)
	t.buckets = slices.DeleteFunc(t.buckets, func(bucket *requestBucket) bool {
		bucket.idleTime += elapsed
		start, end := bucket.number<<bucketTimeBits, (bucket.number+1)<<bucketTimeBits
		return now != 0 && (end <= t.floor || bucket.idleTime > window && t.forgetRange(start, end, now, window))
	})
	for _, bucket := range t.buckets {
		sizeBytes += int64((len(bucket.members)+len(bucket.resultSpans))*requestMapEntryBytes + len(bucket.fingerprints)*fingerprintEntryBytes + cap(bucket.results))
	}
	return sizeBytes
}

// requestBlock is an encoded list of entries: the side block of a file.
type requestBlock struct {
	data       []byte
	newestTime int64
	// lastGroup is the group of the last entry, if that has no result.
	lastGroup requestGroup
}

func (b *requestBlock) addEntry(entry requestEntry) {
	if entry.group == b.lastGroup && len(entry.result) == 0 {
		members := b.data[len(b.data)-9:]
		binary.LittleEndian.PutUint64(members, binary.LittleEndian.Uint64(members)|entry.members)
		return
	}
	if len(b.data) == 0 {
		b.data = append(b.data, recordVersion)
	}
	for _, field := range [...]uint64{uint64(entry.group.issueTime), entry.group.prefix, entry.members} {
		b.data = binary.LittleEndian.AppendUint64(b.data, field)
	}
	b.data = row.AppendBytes(b.data, entry.result)
	b.newestTime, b.lastGroup = max(b.newestTime, entry.group.issueTime), entry.group
	if len(entry.result) > 0 {
		b.lastGroup = requestGroup{}
	}
}

// skipDuplicateEntries returns a visitor that passes on each entry that has a new
// id. Both halves of a split keep all ids, so without it every split, merge and
// compaction would double a region's request blocks.
func skipDuplicateEntries(visit func(requestEntry)) func(requestEntry) {
	type entryKey struct {
		group     requestGroup
		hasResult bool
	}
	visitedMembers := map[entryKey]uint64{}
	return func(entry requestEntry) {
		key := entryKey{entry.group, len(entry.result) > 0}
		if members := visitedMembers[key]; entry.members&^members != 0 {
			visitedMembers[key] = members | entry.members
			visit(entry)
		}
	}
}

// decodeRequestBlock calls visit for each entry of data at or above floor.
func decodeRequestBlock(data []byte, floor int64, visit func(requestEntry)) error {
	if len(data) == 0 {
		return nil
	}
	if data[0] != recordVersion {
		return fmt.Errorf("request block has version=%d, expected %d: %w", data[0], recordVersion, row.ErrMalformed)
	}
	decoder := row.NewDecoder(data[1:])
	for !decoder.IsEmpty() {
		fields, result := decoder.ReadFixed(24), decoder.ReadBytes()
		if len(fields) < 24 {
			break
		}
		group := requestGroup{int64(binary.LittleEndian.Uint64(fields)), binary.LittleEndian.Uint64(fields[8:])}
		if group.issueTime >= max(floor, 1) {
			visit(requestEntry{group, binary.LittleEndian.Uint64(fields[16:]), result})
		}
	}
	return decoder.Finish("request block")
}
