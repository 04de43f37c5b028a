package columnar

import (
	"encoding/binary"
	"math"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// SuffixRange bounds the number of every key, of some set, that ends with a valid suffix in Format. For keys
// of a device id and a time it is their range of times, whatever the length of the id. With NoSuffix it says nothing.
type SuffixRange struct {
	Format          SuffixFormat
	Lowest, Highest uint64
}

// NewSuffixRange returns the range from the suffix of the key lowest to that of highest, which is included.
func NewSuffixRange(lowest, highest []byte) SuffixRange {
	format, first := findSuffix(lowest)
	if lastFormat, last := findSuffix(highest); lastFormat == format {
		return SuffixRange{format, first, last}
	}
	return SuffixRange{}
}

// IsDisjoint reports whether no key of r's set can have a suffix in other.
func (r SuffixRange) IsDisjoint(other SuffixRange) bool {
	return r.Format != NoSuffix && r.Format == other.Format && (r.Highest < other.Lowest || r.Lowest > other.Highest)
}

// KeySuffix remembers the number of one key in the last format that was tested. The zero KeySuffix has none.
type KeySuffix struct {
	format  SuffixFormat
	isValid bool
	number  uint64
}

// ParseKey returns s with the number of key in format. s must be zero, or from earlier calls for that key.
// A get calls it and ExcludesSuffix for each file. One function for both would be too large to inline.
func (s *KeySuffix) ParseKey(key []byte, format SuffixFormat) *KeySuffix {
	if s.format != format {
		s.resetFormat(key, format)
	}
	return s
}

//go:noinline
func (s *KeySuffix) resetFormat(key []byte, format SuffixFormat) {
	s.number, s.isValid = format.parseKey(key)
	s.format, s.isValid = format, s.isValid && format != NoSuffix
}

// ExcludesSuffix reports whether r's set lacks the key of suffix, which must be in r.Format.
func (r *SuffixRange) ExcludesSuffix(suffix *KeySuffix) bool {
	return suffix.isValid && suffix.number-r.Lowest > r.Highest-r.Lowest
}

// ExcludesKey reports whether r's set lacks key. suffix is as for ParseKey.
func (r *SuffixRange) ExcludesKey(key []byte, suffix *KeySuffix) bool {
	return r.ExcludesSuffix(suffix.ParseKey(key, r.Format))
}

// ContainsSuffix reports whether key ends with a valid suffix in r.Format, whose number is in r.
func (r SuffixRange) ContainsSuffix(key []byte) bool {
	number, isValid := r.Format.parseKey(key)
	return isValid && number >= r.Lowest && number <= r.Highest
}

func (f SuffixFormat) parseKey(key []byte) (number uint64, isValid bool) {
	return f.parseSuffix(key[max(len(key)-f.GetLength(), 0):])
}

// Append appends nothing for NoSuffix.
func (r SuffixRange) Append(buffer []byte) []byte {
	if r.Format == NoSuffix {
		return buffer
	}
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(r.Format)), r.Lowest), r.Highest)
}

// Decode reads the result of Append, which ends the input.
func (r *SuffixRange) Decode(input *row.Decoder) {
	if !input.IsEmpty() {
		*r = SuffixRange{SuffixFormat(input.ReadUvarint()), input.ReadUvarint(), input.ReadUvarint()}
	}
}

// SuffixRangeBuilder computes a SuffixRange in the format of the first key that has a suffix.
type SuffixRangeBuilder struct {
	bounds SuffixRange
	// isUnknown is set if that is binary: any 8 bytes are valid, also those of the keys before it.
	isUnknown bool
	key       []byte
	// lowestWord and highestWord are the first 8 bytes of two valid suffixes, if those have suffixBytes of at least 8.
	lowestWord, highestWord uint64
	suffixBytes             int
}

// AddKey adds a key to the set.
func (b *SuffixRangeBuilder) AddKey(key []byte) {
	var word uint64
	if start := len(key) - b.suffixBytes; b.suffixBytes >= 8 && start >= 0 {
		word = binary.BigEndian.Uint64(key[start:])
	}
	// A suffix between two valid ones changes nothing, whether it is valid or not.
	if b.isUnknown || word > b.lowestWord && word < b.highestWord {
		return
	}
	if b.bounds.Format == NoSuffix {
		format, number := findSuffix(key)
		b.bounds, b.isUnknown = SuffixRange{format, number, number}, format == binarySuffix
		b.lowestWord, b.suffixBytes = math.MaxUint64, format.GetLength()
	} else if number, isValid := b.bounds.Format.parseKey(key); isValid {
		b.bounds.Lowest, b.bounds.Highest = min(b.bounds.Lowest, number), max(b.bounds.Highest, number)
		b.lowestWord, b.highestWord = min(b.lowestWord, word), max(b.highestWord, word)
	}
}

// AddKeys is AddKey for each of keys. Of a run in the range's format it takes only the ends.
func (b *SuffixRangeBuilder) AddKeys(keys *Keys) {
	for index := 0; index < keys.count && !b.isUnknown; index++ {
		b.key = keys.AppendKey(b.key[:0], index)
		b.AddKey(b.key)
		if run := keys.GetRunAt(index); run.Format == b.bounds.Format {
			index = max(index, run.End-2)
		}
	}
}

// GetRange returns the range of the added keys.
func (b *SuffixRangeBuilder) GetRange() SuffixRange {
	if b.isUnknown {
		return SuffixRange{}
	}
	return b.bounds
}
