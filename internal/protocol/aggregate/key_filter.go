package aggregate

import (
	"bytes"
	"sort"
	"strconv"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// keyFilter divides the keys of a scan into stretches that a Plan reads and stretches that it skips.
// A boundary is a position between keys, so the rule is the same in both directions.
type keyFilter struct {
	plan *Plan
	// Every key before boundary is read if isInside is set, and skipped otherwise. An empty
	// boundary is the end of the scan. Neither applies until isLocated is set.
	boundary            []byte
	isInside, isLocated bool
	// boundaryNumber counts the boundaries.
	boundaryNumber int
	// prefix is that of the last result, and has had prefixRowCount results.
	prefix         []byte
	prefixRowCount int
}

func (f *keyFilter) hasPassed(key, boundary []byte) bool {
	return len(boundary) > 0 && (bytes.Compare(key, boundary) < 0) == f.plan.IsReverse
}

// admitKey reports whether the plan reads key. Its arguments must follow the order of the scan.
func (f *keyFilter) admitKey(key []byte) bool {
	if !f.isLocated || f.hasPassed(key, f.boundary) {
		f.isLocated = true
		f.locateKey(key)
	}
	return f.isInside
}

func (f *keyFilter) setBoundary(isInside bool, forward, reverse []byte) {
	if f.plan.IsReverse {
		forward = reverse
	}
	f.isInside, f.boundary, f.boundaryNumber = isInside, append(f.boundary[:0], forward...), f.boundaryNumber+1
}

func (f *keyFilter) locateKey(key []byte) {
	var keys row.Range
	if ranges := f.plan.Ranges; len(ranges) > 0 {
		index := sort.Search(len(ranges), func(index int) bool { return ranges[index].EndsAfter(key) })
		if index == len(ranges) || !ranges[index].Contains(key) {
			var next, previous row.Range
			if index < len(ranges) {
				next = ranges[index]
			}
			if index > 0 {
				previous = ranges[index-1]
			}
			f.setBoundary(false, next.Start, previous.End)
			return
		}
		keys = ranges[index]
	}
	skip := &f.plan.Skip
	if skip.PartCount > 0 {
		prefix, isFound := f.plan.Schema.CutPrefix(key, skip.PartCount)
		if !isFound { // The reducer decides on a key that does not fit.
			f.setBoundary(true, nil, nil)
			f.isLocated = false
			return
		}
		rest := key[len(prefix):]
		isBelow := bytes.Compare(rest, skip.Rest.Start) < 0
		isInside := !isBelow && skip.Rest.EndsAfter(rest)
		if !isInside && isBelow == f.plan.IsReverse {
			f.skipPrefix(prefix, skip.PartCount)
			return
		}
		// The boundary is the window's start or its end, unless the range has an earlier one.
		f.setBoundary(isInside, prefix, prefix)
		if isInside == f.plan.IsReverse {
			f.boundary = append(f.boundary, skip.Rest.Start...)
		} else if f.boundary = append(f.boundary, skip.Rest.End...); len(skip.Rest.End) == 0 {
			f.boundary = row.AppendPrefixEnd(f.boundary[:0], prefix)
		}
		if !isInside || f.plan.IsReverse && bytes.Compare(f.boundary, keys.Start) >= 0 || !f.plan.IsReverse && len(f.boundary) > 0 && keys.EndsAfter(f.boundary) {
			return
		}
	}
	f.setBoundary(true, keys.End, keys.Start)
}

// skipPrefix skips the other keys that start with prefix, which is their first partCount parts.
func (f *keyFilter) skipPrefix(prefix []byte, partCount int) {
	f.isLocated = true
	f.setBoundary(false, prefix, prefix)
	if f.plan.IsReverse {
		return
	}
	// After a padded number, the next keys that fit have the next number. Starting at its window saves a seek,
	// but passes other keys, and only if the scan has met this prefix outside its window.
	part := &f.plan.Schema.KeyParts[partCount-1]
	end, mayPassOtherKeys := len(prefix)-len(part.Separator), partCount == f.plan.Skip.PartCount && f.plan.Schema.Definition.SkipsOtherKeys
	for index := end - 1; mayPassOtherKeys && index >= end-part.Width && prefix[index]-'0' <= 9; index-- {
		if f.boundary[index]++; prefix[index] < '9' {
			f.boundary = append(f.boundary, f.plan.Skip.Rest.Start...)
			return
		}
		f.boundary[index] = '0'
	}
	f.boundary = row.AppendPrefixEnd(f.boundary[:0], prefix)
}

// countResult counts a result row with a key that fits, and skips the rest of a prefix that has reached its limit.
func (f *keyFilter) countResult(key []byte) {
	prefix, _ := f.plan.Schema.CutPrefix(key, f.plan.PrefixPartCount)
	if !bytes.Equal(prefix, f.prefix) {
		f.prefix, f.prefixRowCount = append(f.prefix[:0], prefix...), 0
	}
	if f.prefixRowCount++; f.prefixRowCount >= f.plan.PrefixLimit {
		f.skipPrefix(prefix, f.plan.PrefixPartCount)
	}
}

// GetSeekKey implements merge.SeekingReducer.
func (r *Reducer) GetSeekKey() (key []byte, isFull bool) {
	if r.isFull || !r.keys.isLocated || r.keys.isInside {
		return nil, r.isFull
	}
	return r.keys.boundary, len(r.keys.boundary) == 0
}

// NeedsRow implements merge.SeekingReducer.
func (r *Reducer) NeedsRow(key []byte) bool {
	if isAdmitted := r.keys.admitKey(key); !isAdmitted || r.Schema == nil {
		return isAdmitted
	}
	fits, err := r.DecodeKey(key, make([]schema.Value, len(r.Schema.Columns)))
	return fits || err != nil
}

// DecodeKey decides for every reader on a key within the plan's Ranges and Skip. If it fits, DecodeKey sets its parts
// in values. Otherwise it is an error, unless the schema leaves it out, or it does not end with a number of
// GetSuffixRange. The file of such a key may be left out, so an error would depend on flushes and compactions.
func (p *Plan) DecodeKey(key []byte, values []schema.Value) (fits bool, _ error) {
	if fits = p.Schema.DecodeKey(key, values); fits || p.Schema.Definition.SkipsOtherKeys {
		return fits, nil
	}
	if suffixes := p.GetSuffixRange(); suffixes.Format != columnar.NoSuffix && !suffixes.ContainsSuffix(key) {
		return false, nil
	}
	return false, p.Schema.NewKeyError(key)
}

// GetSuffixRange implements merge.SeekingReducer, for a skip scan of the digits that end each key.
func (p *Plan) GetSuffixRange() columnar.SuffixRange {
	if p.Skip.PartCount == 0 || p.Skip.PartCount != len(p.Schema.KeyParts)-1 {
		return columnar.SuffixRange{}
	}
	part := &p.Schema.KeyParts[p.Skip.PartCount]
	if part.Separator != "" || part.Width > int(columnar.MaxDecimalSuffix) {
		return columnar.SuffixRange{}
	}
	suffixes := columnar.SuffixRange{Format: columnar.SuffixFormat(part.Width), Highest: uint64(part.GetMaxNumber())}
	if start, err := strconv.ParseUint(string(p.Skip.Rest.Start), 10, 64); err == nil && len(p.Skip.Rest.Start) == part.Width {
		suffixes.Lowest = start
	}
	if end, err := strconv.ParseUint(string(p.Skip.Rest.End), 10, 64); err == nil && len(p.Skip.Rest.End) == part.Width && end > 0 {
		suffixes.Highest = end - 1
	}
	return suffixes
}
