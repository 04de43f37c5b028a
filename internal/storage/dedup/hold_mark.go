package dedup

import "encoding/binary"

// A hold mark ends a result without cells. It says that the region holds each server timestamp above
// lastUnheldTimestamp until the end of its millisecond. Earlier releases store and ignore it.
const holdMarkBytes = 8

// acceptsHoldMark reports whether result has no cells, no rejection, and no mark but a nonce mark.
func acceptsHoldMark(result []byte) bool {
	return isResultWithoutCells(result, markedResultPrefix) || isResultWithoutCells(result, nonceMarkedResultBytes)
}

// cutHoldMark returns result without its hold mark, and the mark's timestamp or zero.
func cutHoldMark(result []byte) (_ []byte, lastUnheldTimestamp int64) {
	if offset := len(result) - holdMarkBytes; offset > 0 && acceptsHoldMark(result[:offset]) {
		return result[:offset], int64(binary.BigEndian.Uint64(result[offset:]))
	}
	return result, 0
}

// AppendHoldMark returns a copy of result with a hold mark. It reports
// false, and returns result, if that has cells, a rejection or a resend mark.
func AppendHoldMark(result []byte, lastUnheldTimestamp int64) (_ []byte, isMarked bool) {
	if len(result) != 0 && !acceptsHoldMark(result) {
		return result, false
	}
	marked := make([]byte, max(len(result), markedResultPrefix), nonceMarkedResultBytes+holdMarkBytes)
	copy(marked, result)
	return binary.BigEndian.AppendUint64(marked, uint64(max(lastUnheldTimestamp, 1))), true
}

// RaiseHoldMark returns a copy of result whose hold mark is at least timestamp, or result if it has no hold mark.
func RaiseHoldMark(result []byte, timestamp int64) []byte {
	if unmarked, markedTimestamp := cutHoldMark(result); markedTimestamp != 0 {
		result, _ = AppendHoldMark(unmarked, max(timestamp, markedTimestamp))
	}
	return result
}

// indexHoldMark ignores a result without a hold mark.
func (b *timeBucket) indexHoldMark(result []byte) {
	_, markedTimestamp := cutHoldMark(result)
	b.lastUnheldTimestamp = max(b.lastUnheldTimestamp, markedTimestamp)
}

// GetLastUnheldTimestamp returns the highest timestamp of a remembered hold mark, or zero if there is none.
func (t *Table) GetLastUnheldTimestamp() (timestamp int64) {
	for _, bucket := range t.buckets {
		timestamp = max(timestamp, bucket.lastUnheldTimestamp)
	}
	return timestamp
}
