package row

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

// Range is the half-open interval [Start, End) of keys or qualifiers. An empty
// End is unbounded, so the zero Range contains everything.
type Range struct {
	Start []byte
	End   []byte
}

// NewPrefixRange returns the range of the keys that begin with prefix.
func NewPrefixRange(prefix []byte) Range {
	return Range{Start: prefix, End: AppendPrefixEnd(nil, prefix)}
}

// AppendPrefixEnd appends the least key above all that begin with prefix, if there is one.
func AppendPrefixEnd(buffer, prefix []byte) []byte {
	for length := len(prefix); length > 0; length-- {
		if prefix[length-1] != 0xff {
			buffer = append(buffer, prefix[:length]...)
			buffer[len(buffer)-1]++
			break
		}
	}
	return buffer
}

// AppendSuccessor appends the least key that is greater than key.
func AppendSuccessor(buffer, key []byte) []byte { return append(append(buffer, key...), 0) }

// GetCommonPrefixLength returns the number of leading bytes that a and b share.
func GetCommonPrefixLength(a, b []byte) int {
	length := 0
	for length < len(a) && length < len(b) && a[length] == b[length] {
		length++
	}
	return length
}

// Contains reports whether key is in the range.
func (r Range) Contains(key []byte) bool {
	return (len(r.Start) == 0 || bytes.Compare(key, r.Start) >= 0) && r.EndsAfter(key)
}

// EndsAfter reports whether key is below the end of the range.
func (r Range) EndsAfter(key []byte) bool { return len(r.End) == 0 || bytes.Compare(key, r.End) < 0 }

// IsEmpty reports whether the range contains no key.
func (r Range) IsEmpty() bool { return !r.EndsAfter(r.Start) }

// IsUnbounded reports whether the range contains every key.
func (r Range) IsUnbounded() bool { return len(r.Start) == 0 && len(r.End) == 0 }

// Intersect returns the keys in both ranges. The result may be empty.
func (r Range) Intersect(other Range) Range {
	if bytes.Compare(other.Start, r.Start) > 0 {
		r.Start = other.Start
	}
	if len(other.End) > 0 && r.EndsAfter(other.End) {
		r.End = other.End
	}
	return r
}

// IsPartition sorts ranges, and reports whether none is empty and they cover every key exactly once.
func IsPartition(ranges []Range) bool {
	slices.SortFunc(ranges, func(a, b Range) int { return bytes.Compare(a.Start, b.Start) })
	var end []byte
	for index, keys := range ranges {
		if !bytes.Equal(keys.Start, end) || keys.IsEmpty() || (len(keys.End) == 0) != (index == len(ranges)-1) {
			return false
		}
		end = keys.End
	}
	return len(ranges) > 0
}

// Clone returns a copy that shares no memory with the range.
func (r Range) Clone() Range { return Range{Start: bytes.Clone(r.Start), End: bytes.Clone(r.End)} }

// Validate checks the bounds of a key range. A bound may be the successor of
// the longest key.
func (r Range) Validate() error {
	return validateSize("range bound length", max(len(r.Start), len(r.End)), 0, MaxKeyBytes+1)
}

// Append appends the range's encoding.
func (r Range) Append(buffer []byte) []byte { return AppendBytes(AppendBytes(buffer, r.Start), r.End) }

// ReadRange reads a value written by Range.Append.
func (d *Decoder) ReadRange() Range { return Range{Start: d.ReadBytes(), End: d.ReadBytes()} }

// Decode reads a range from the start of input and returns the rest.
func (r *Range) Decode(input []byte) ([]byte, error) {
	decoder := NewDecoder(input)
	*r = decoder.ReadRange()
	return decoder.GetRest("range")
}

// TimeRange is the half-open interval [Start, End) of timestamps. A zero End is
// unbounded, so the zero TimeRange contains every timestamp.
type TimeRange struct {
	Start int64
	End   int64
}

// Contains reports whether timestamp is in the range.
func (r TimeRange) Contains(timestamp int64) bool {
	return timestamp >= r.Start && (r.End == 0 || timestamp < r.End)
}

// IsUnbounded reports whether the range contains every timestamp.
func (r TimeRange) IsUnbounded() bool { return r == TimeRange{} }

func (r TimeRange) validateBounds() error {
	if r.Start < 0 || r.End < 0 || (r.End != 0 && r.End < r.Start) {
		return fmt.Errorf("time range [%d, %d) is negative or inverted: %w", r.Start, r.End, ErrInvalid)
	}
	return nil
}

func (r TimeRange) appendEncoding(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(r.Start)), uint64(r.End))
}

func (d *Decoder) readTimeRange() TimeRange {
	return TimeRange{Start: d.ReadInt64(), End: d.ReadInt64()}
}
