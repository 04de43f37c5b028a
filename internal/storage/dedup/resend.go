package dedup

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// The result of a write with row.ConditionNewFingerprint ends in a resend mark: a hash of its
// fingerprint and row, and its issue time, raised above that of each earlier mark. Earlier releases store and ignore it.
const (
	// markedResultPrefix bytes precede the mark: a kind of 0, whether the condition held, and a cell count of 0.
	markedResultPrefix = 3
	markedResultBytes  = markedResultPrefix + 16
)

func hashResend(id row.RequestID, key []byte) uint64 {
	return xxhash.Sum64(key) ^ uint64(id.GetFingerprint())
}

// AppendResendMark appends the mark of a write to the row with key to its result, which has no cells.
func (t *Table) AppendResendMark(result []byte, id row.RequestID, key []byte) []byte {
	markTime := max(id.GetIssueTime(), findLastResendTime(t.buckets, id, key)+1)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(result, hashResend(id, key)), uint64(markTime))
}

// isResultWithoutCells reports whether result has the prefix of a mark, and sizeBytes in total.
func isResultWithoutCells(result []byte, sizeBytes int) bool {
	return len(result) == sizeBytes && result[0] == 0 && result[markedResultPrefix-1] == 0
}

// indexResendMark ignores a result without a mark.
func (b *timeBucket) indexResendMark(result []byte) {
	if !isResultWithoutCells(result, markedResultBytes) {
		return
	}
	if b.resendTimes == nil {
		b.resendTimes = map[uint64]int64{}
	}
	hash, issueTime := binary.BigEndian.Uint64(result[markedResultPrefix:]), int64(binary.BigEndian.Uint64(result[markedResultPrefix+8:]))
	b.resendTimes[hash] = max(b.resendTimes[hash], issueTime)
}

// HasLaterResend reports whether the row with key had a resend that has the fingerprint of id and was issued after it.
func (t *Table) HasLaterResend(id row.RequestID, key []byte) bool {
	index, _ := t.findBucket(idGroup{issueTime: id.GetIssueTime()})
	return findLastResendTime(t.buckets[index:], id, key) > id.GetIssueTime()
}

// GetResendVersion returns the current row.Mutation.ResendVersion for the fingerprint of id and the row with key.
func (t *Table) GetResendVersion(id row.RequestID, key []byte) uint64 {
	return uint64(findLastResendTime(t.buckets, id, key)) & row.MaxCallNonce
}

// findLastResendTime returns zero if buckets have no mark with the fingerprint of id and the row with key.
func findLastResendTime(buckets []*timeBucket, id row.RequestID, key []byte) (markTime int64) {
	for _, bucket := range buckets {
		if len(bucket.resendTimes) > 0 {
			markTime = max(markTime, bucket.resendTimes[hashResend(id, key)])
		}
	}
	return markTime
}

// getCallPrefix returns the part of the call fingerprint that the ids of g share.
func (g idGroup) getCallPrefix() uint64 { return g.prefix & (row.CallFingerprintMask >> memberBits) }

// HasCallFingerprint reports whether a remembered id, of any issue time, has the call
// fingerprint of id. That id may be bound to the row with key.
func (t *Table) HasCallFingerprint(id row.RequestID, key []byte) bool {
	entries := [...]Entry{NewEntry(id, nil), NewEntry(BindToRow(id, key), nil)}
	for _, bucket := range t.buckets {
		if bucket.callFingerprints == nil {
			bucket.callFingerprints = make(map[uint64]uint64, len(bucket.members))
			for group, members := range bucket.members {
				bucket.callFingerprints[group.getCallPrefix()] |= members
			}
		}
		for _, entry := range entries {
			if bucket.callFingerprints[entry.group.getCallPrefix()]&entry.members != 0 {
				return true
			}
		}
	}
	return false
}
