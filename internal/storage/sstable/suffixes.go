package sstable

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	maxPrefixLength        = 128
	maxSuffixIntervalCount = 4
	// minPrefixCount is the number of distinct prefixes that justifies a summary.
	minPrefixCount = 5
	// maxKeySampleBytes bounds the keys from which the prefix length is learned.
	maxKeySampleBytes = 1 << 20
)

// suffixSummary bounds the keys near any point of a file in constant space.
//
// Composite keys, such as a device id followed by a time, make every file span
// all devices, so a file's first and last key exclude nothing. But each file has
// a narrow range of times. The summary splits keys at a fixed length and keeps a
// few closed intervals that contain every suffix. With the intervals
// ["#100", "#199"] and ["#status", "#status"], no key below "d7#s" is above
// "d7#199", so a reverse scan from there need not open the file until it has
// descended that far. The bounds are correct for any keys and any split.
type suffixSummary struct {
	// prefixLength is zero if there is no summary. Shorter keys have no suffix.
	prefixLength int
	// intervals are sorted and disjoint, and they include their End.
	intervals []row.Range
}

// appendUpperBound appends a key that no key below end exceeds, if it knows one.
func (s *suffixSummary) appendUpperBound(bound, end []byte) []byte {
	if s.prefixLength == 0 || len(end) < s.prefixLength || len(s.intervals) == 0 {
		return bound
	}
	prefix, suffix := end[:s.prefixLength], end[s.prefixLength:]
	for index := len(s.intervals) - 1; index >= 0; index-- {
		interval := &s.intervals[index]
		if bytes.Compare(interval.End, suffix) < 0 {
			return append(append(bound, prefix...), interval.End...)
		}
		if bytes.Compare(interval.Start, suffix) < 0 {
			return bound
		}
	}
	if prefix[len(prefix)-1] == 0 {
		return bound
	}
	// No key below end has this prefix, so the preceding prefix bounds them.
	bound = append(bound, prefix...)
	bound[len(bound)-1]--
	return append(bound, s.intervals[len(s.intervals)-1].End...)
}

// appendLowerBound appends a key that no key from start on precedes, if it knows one.
func (s *suffixSummary) appendLowerBound(bound, start []byte) []byte {
	if s.prefixLength == 0 || len(start) < s.prefixLength {
		return bound
	}
	prefix := start[:s.prefixLength]
	index, isContained := s.findInterval(start[s.prefixLength:])
	if !isContained && index < len(s.intervals) {
		return append(append(bound, prefix...), s.intervals[index].Start...)
	}
	if isContained || prefix[len(prefix)-1] == math.MaxUint8 {
		return bound
	}
	// No key from start on has this prefix, so the following prefix bounds them.
	bound = append(bound, prefix...)
	bound[len(bound)-1]++
	return bound
}

// findInterval returns the index of the first interval that is not below suffix.
func (s *suffixSummary) findInterval(suffix []byte) (index int, isContained bool) {
	for index := range s.intervals {
		if bytes.Compare(s.intervals[index].End, suffix) >= 0 {
			return index, bytes.Compare(s.intervals[index].Start, suffix) <= 0
		}
	}
	return len(s.intervals), false
}

// mayContainKey returns false only if the file lacks key.
func (s *suffixSummary) mayContainKey(key []byte) bool {
	if s.prefixLength == 0 || len(key) < s.prefixLength {
		return true
	}
	_, isContained := s.findInterval(key[s.prefixLength:])
	return isContained
}

// addKeys widens the summary to contain every key from first to last, which have one length.
func (s *suffixSummary) addKeys(first, last []byte) {
	if s.prefixLength == 0 || len(first) < s.prefixLength {
		return
	}
	if !bytes.Equal(first[:s.prefixLength], last[:s.prefixLength]) { // The keys between them may have any suffix.
		*s = suffixSummary{}
		return
	}
	start, end := first[s.prefixLength:], last[s.prefixLength:]
	if index, isContained := s.findInterval(end); !isContained || bytes.Compare(s.intervals[index].Start, start) > 0 {
		s.addInterval(row.Range{Start: bytes.Clone(start), End: bytes.Clone(end)})
	}
}

// addInterval widens the summary to contain added. When there are too many
// intervals it joins the two whose gap is the narrowest, judged by their common
// prefix.
func (s *suffixSummary) addInterval(added row.Range) {
	start, _ := s.findInterval(added.Start)
	end := start
	for ; end < len(s.intervals) && bytes.Compare(s.intervals[end].Start, added.End) <= 0; end++ {
		added = row.Range{Start: selectLesser(added.Start, s.intervals[end].Start), End: selectGreater(added.End, s.intervals[end].End)}
	}
	s.intervals = slices.Replace(s.intervals, start, end, added)
	if len(s.intervals) <= maxSuffixIntervalCount {
		return
	}
	narrowest, longest := 0, -1
	for index := range maxSuffixIntervalCount {
		if length := row.GetCommonPrefixLength(s.intervals[index].End, s.intervals[index+1].Start); length > longest {
			narrowest, longest = index, length
		}
	}
	s.intervals[narrowest].End = s.intervals[narrowest+1].End
	s.intervals = slices.Delete(s.intervals, narrowest+1, narrowest+2)
}

// suffixSummaryBuilder learns the prefix length from the first keys of a file.
type suffixSummaryBuilder struct {
	summary suffixSummary
	// sample has the first and the last key of each run. The last is empty if they are one.
	sample      []byte
	hasSelected bool
	// branchCounts[n] counts the adjacent keys that first differ at byte n.
	branchCounts [maxPrefixLength + 1]int
	// abbreviations has abbreviateSuffix of the ends of intervals that the summary had. A summary only widens.
	abbreviations [maxSuffixIntervalCount]struct{ start, end uint64 }
	// These are the scratch memory of addRuns.
	previous, first, last []byte
}

func (b *suffixSummaryBuilder) addKey(previousKey, key []byte) {
	if !b.hasSelected {
		b.addKeys(previousKey, key, key)
	} else {
		b.includeKey(key)
	}
}

// includeKey widens the summary to contain key.
func (b *suffixSummaryBuilder) includeKey(key []byte) {
	if b.summary.prefixLength == 0 || len(key) < b.summary.prefixLength {
		return
	}
	if suffix := key[b.summary.prefixLength:]; len(suffix) >= 8 && b.isInsideInterval(abbreviateSuffix(suffix)) || b.summary.mayContainKey(key) {
		return
	}
	b.summary.addKeys(key, key)
	for index, interval := range b.summary.intervals {
		b.abbreviations[index].start, b.abbreviations[index].end = abbreviateSuffix(interval.Start), abbreviateSuffix(interval.End)
	}
}

// isInsideInterval reports whether the summary contains every suffix with abbreviation. It has no
// branch on the comparisons, which random suffixes would mispredict.
func (b *suffixSummaryBuilder) isInsideInterval(abbreviation uint64) bool {
	var count uint64
	for _, interval := range &b.abbreviations {
		_, isAboveStart := bits.Sub64(interval.start, abbreviation, 0)
		_, isBelowEnd := bits.Sub64(abbreviation, interval.end, 0)
		count += isAboveStart & isBelowEnd
	}
	return count > 0
}

// addRuns takes only the ends of each run.
func (b *suffixSummaryBuilder) addRuns(previousKey []byte, keys *columnar.Keys) {
	for runIndex := range keys.GetRunCount() {
		run := keys.GetRun(runIndex)
		b.first = keys.AppendPrefix(b.first[:0], runIndex)
		b.last, b.previous = run.Format.AppendSuffix(append(b.previous[:0], b.first...), run.GetSuffix(run.End-1)), b.last
		b.first = run.Format.AppendSuffix(b.first, run.First)
		b.addKeys(previousKey, b.first, b.last)
		previousKey = b.last
	}
}

func (b *suffixSummaryBuilder) addKeys(previousKey, first, last []byte) {
	if b.hasSelected {
		b.summary.addKeys(first, last)
		return
	}
	if len(previousKey) > 0 {
		b.branchCounts[min(row.GetCommonPrefixLength(previousKey, first), maxPrefixLength)]++
	}
	if length := row.GetCommonPrefixLength(first, last); length < len(first) {
		b.branchCounts[min(length, maxPrefixLength)]++
	} else {
		last = nil
	}
	b.sample = bytesutil.GrowPooled(b.sample, len(first)+len(last)+2*binary.MaxVarintLen16)
	b.sample = row.AppendBytes(row.AppendBytes(b.sample, first), last)
	if len(b.sample) >= maxKeySampleBytes {
		b.finishSummary()
	}
}

// finishSummary splits the keys at the first byte where none branch after several have:
// the delimiter, or the constant high bytes of the field, that follows an id.
func (b *suffixSummaryBuilder) finishSummary() suffixSummary {
	prefixCount := 1
	for length := 0; length < maxPrefixLength && !b.hasSelected; length++ {
		if b.branchCounts[length] == 0 && prefixCount >= minPrefixCount {
			b.summary.prefixLength = length
			break
		}
		prefixCount += b.branchCounts[length]
	}
	for sample := row.NewDecoder(b.sample); !sample.IsEmpty(); {
		if first, last := sample.ReadBytes(), sample.ReadBytes(); last != nil {
			b.summary.addKeys(first, last)
		} else {
			b.includeKey(first)
		}
	}
	bytesutil.ReleaseBuffer(b.sample)
	b.sample, b.hasSelected = nil, true
	return b.summary
}
