package dedup

import "encoding/binary"

// A wait mark ends a result without cells. It says that each server timestamp of the region above
// the mark's has waited for the end of its millisecond. See journal/bug-B52-move-fails-rounded-write.md.
const (
	// A result without cells has a kind, whether the condition held, and a cell count of 0.
	emptyResultBytes, waitMarkBytes = 3, 8
	// Release 0.5.0 may have stored a nonce before the mark.
	nonceBytes = 6
)

func (r Result) acceptsWaitMark() bool {
	return (len(r) == emptyResultBytes || len(r) == emptyResultBytes+nonceBytes) && r[0] == resultValue && r[emptyResultBytes-1] == 0
}

// cutWaitMark returns r without its wait mark, and the mark's timestamp or zero.
func (r Result) cutWaitMark() (_ Result, timestamp int64) {
	if offset := len(r) - waitMarkBytes; offset > 0 && r[:offset].acceptsWaitMark() {
		return r[:offset], int64(binary.BigEndian.Uint64(r[offset:]))
	}
	return r, 0
}

// AppendWaitMark returns a copy of r with a wait mark. It reports false, and returns r, if that has cells or a rejection.
func (r Result) AppendWaitMark(timestamp int64) (_ Result, isMarked bool) {
	if len(r) != 0 && !r.acceptsWaitMark() {
		return r, false
	}
	marked := make(Result, max(len(r), emptyResultBytes))
	copy(marked, r)
	return binary.BigEndian.AppendUint64(marked, uint64(max(timestamp, 1))), true
}

// GetWaitMark returns the highest timestamp of a remembered wait mark, or zero if there is none.
func (t *Table) GetWaitMark() (timestamp int64) {
	for _, bucket := range t.buckets {
		timestamp = max(timestamp, bucket.waitMark)
	}
	return timestamp
}
