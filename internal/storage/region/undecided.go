package region

import (
	"bytes"
	"fmt"
	"sort"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

// undecidedRows is the rows that the undecided tail of an inherited log changes. Those
// records may have been acknowledged, and may yet be discarded, so neither the old nor
// the new contents of the rows can be read. It is immutable after Open.
type undecidedRows struct {
	// incarnation names the log. It is zero if the region has no undecided record.
	incarnation uint64
	ranges      rangeSet
	// clock is that of the last record. Reads may have seen the cells of all rows expire by it, and a
	// later owner may lack it. So a read of such a cell fails until the manifest has this clock.
	clock regionclock.RecordTime
}

// GetUndecidedLog returns the incarnation whose log has undecided records of the region,
// or zero. Such a region serves reads of the other rows and cannot be started: open it
// again when that log is final.
func (r *Region) GetUndecidedLog() uint64 { return r.undecided.incarnation }

// addRecord must be followed by uniteRanges.
func (u *undecidedRows) addRecord(incarnation uint64, payload []byte) error {
	var added record
	if err := added.decodePayload(payload); err != nil {
		return err
	}
	u.incarnation, u.clock = incarnation, added.RecordTime
	switch added.kind {
	case recordDelta:
		u.ranges = append(u.ranges, row.Range{Start: bytes.Clone(added.delta.Key), End: row.AppendSuccessor(nil, added.delta.Key)})
	case recordDeleteRange:
		u.ranges = append(u.ranges, added.keys.Clone())
	}
	return nil
}

func (u *undecidedRows) uniteRanges() { u.ranges = merge.UniteRanges(u.ranges) }

// rangeSet is sorted and disjoint.
type rangeSet []row.Range

// clipBeforeFirst returns the part of keys that a scan covers before it reaches first, a range
// of s. That part is invalid if the scan starts inside first.
func (s rangeSet) clipBeforeFirst(keys row.Range, reverse bool) (preceding, first row.Range, startsInside bool) {
	firstIndex, _ := merge.SearchRanges(s, keys.Start)
	lastIndex := sort.Search(len(s), func(index int) bool { return !keys.EndsAfter(s[index].Start) }) - 1
	switch {
	case firstIndex > lastIndex:
		return keys, row.Range{}, false
	case reverse:
		keys.Start = s[lastIndex].End
		return keys, s[lastIndex], len(keys.Start) == 0 || keys.IsEmpty()
	default:
		keys.End = s[firstIndex].Start
		return keys, s[firstIndex], len(keys.End) == 0 || keys.IsEmpty()
	}
}

func (u *undecidedRows) checkKey(key []byte) error {
	if index, containsKey := merge.SearchRanges(u.ranges, key); containsKey {
		return u.newError(u.ranges[index])
	}
	return nil
}

// clipScan returns the part of keys that a scan covers before its first undecided row.
// It fails if that part is empty.
func (u *undecidedRows) clipScan(keys row.Range, reverse bool) (row.Range, error) {
	preceding, first, startsInside := u.ranges.clipBeforeFirst(keys, reverse)
	if startsInside {
		return preceding, u.newError(first)
	}
	return preceding, nil
}

func (u *undecidedRows) newError(keys row.Range) error {
	return fmt.Errorf("a write at key %.64q in the log of incarnation=%d awaits three copies: %w", keys.Start, u.incarnation, ErrUnavailable)
}
