package dedup

import (
	"encoding/binary"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// A nonce mark is the row.Mutation.CallNonce of a call, in the result of its first applied write
// of an idGroup. A hold mark may follow it. Earlier releases store and ignore it.
const (
	nonceMarkBytes         = 6
	nonceMarkedResultBytes = markedResultPrefix + nonceMarkBytes
)

// EncodeNonceMark returns an empty result with a nonce mark.
func EncodeNonceMark(nonce uint64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, nonceMarkedResultBytes-8, nonceMarkedResultBytes), nonce)
}

// HasCallNonce reports whether the group of id has a nonce mark that satisfies isMatch.
func (t *Table) HasCallNonce(id row.RequestID, isMatch func(nonce uint64) bool) bool {
	group := NewEntry(id, nil).group
	index, exists := t.findBucket(group)
	if !exists {
		return false
	}
	bucket := t.buckets[index]
	for members := bucket.members[group]; members != 0; members &= members - 1 {
		span := bucket.resultSpans[resultKey{group, members & -members}]
		result, _ := cutHoldMark(bucket.results[span[0]:span[1]])
		if isResultWithoutCells(result, nonceMarkedResultBytes) && isMatch(binary.BigEndian.Uint64(result[nonceMarkedResultBytes-8:])) {
			return true
		}
	}
	return false
}
