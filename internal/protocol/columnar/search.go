package columnar

import (
	"bytes"
	"cmp"
	"math/bits"
	"sort"
)

// comparePart orders part and the same length of key. If they are equal, it returns the rest of key.
func comparePart(part, key []byte) (order int, rest []byte) {
	length := min(len(part), len(key))
	return bytes.Compare(part, key[:length]), key[length:]
}

// searchedPrefix is a searched key without sharedPrefix. The middles of the numbers in [lowest, lowest+count)
// have length bytes, and compare with as many of text as they do with number.
type searchedPrefix struct {
	text                  []byte
	number, lowest, count uint64
	length                int
}

func (k *Keys) parsePrefix(text []byte) searchedPrefix {
	middles := &k.middles
	prefix := searchedPrefix{text: text, length: int(middles.Length)}
	switch {
	case middles.codes.flags != 0:
	case middles.Kind == KindInteger && prefix.length <= len(text):
		for _, next := range text[:prefix.length] {
			prefix.number = prefix.number<<8 | uint64(next)
		}
		prefix.count = 1<<(8*prefix.length) - 1
	case middles.Kind == KindDecimal && middles.Scale == 0:
		for first := middles.numbers.get(k.data, 0); prefix.length < maxDigitCount && first >= uint64(powersOfTen[prefix.length]); prefix.length++ {
			prefix.lowest = uint64(powersOfTen[prefix.length])
		}
		if number, isValid := parseDigits(text[:min(prefix.length, len(text))]); isValid && prefix.length <= len(text) {
			prefix.number, prefix.count = number, uint64(powersOfTen[prefix.length])-prefix.lowest
		}
	}
	return prefix
}

// comparePrefix is comparePart for the prefix of a run.
func (k *Keys) comparePrefix(runIndex int, prefix *searchedPrefix) (order int, rest []byte) {
	if number := k.middles.numbers.get(k.data, runIndex); number-prefix.lowest < prefix.count {
		order, rest = cmp.Compare(number, prefix.number), prefix.text[prefix.length:]
	} else {
		order, rest = k.compareValue(&k.middles, runIndex, prefix.text)
	}
	if order != 0 {
		return order, nil
	}
	return k.compareValue(&k.tails, runIndex, rest)
}

func (k *Keys) compareValue(parts *values, runIndex int, key []byte) (order int, rest []byte) {
	if parts.isEmpty() {
		return 0, key
	}
	var scratch [maxNumberBytes]byte
	return comparePart(parts.getValue(scratch[:], k.data, runIndex), key)
}

// searchedSuffix is the end of a searched key, and its number in a format.
type searchedSuffix struct {
	text    []byte
	format  SuffixFormat
	number  uint64
	isValid bool
}

// parseText keeps the number of the previous call if it can. Each text is an end of the same key.
func (s *searchedSuffix) parseText(format SuffixFormat, text []byte) {
	if format != s.format || len(text) != len(s.text) {
		s.text, s.format = text, format
		s.number, s.isValid = format.parseSuffix(text)
	}
}

// isBelow reports whether the text is below the suffix for number.
func (s *searchedSuffix) isBelow(number uint64) bool {
	if s.isValid {
		return s.format != NoSuffix && s.number < number
	}
	var scratch [maxNumberBytes]byte
	return bytes.Compare(s.text, s.format.AppendSuffix(scratch[:0], number)) < 0
}

// differOnlyInNumbers reports whether runs with equal numbers of their middles are known to have one prefix and format.
func (k *Keys) differOnlyInNumbers() bool {
	return k.middles.codes.flags|k.tails.codes.flags == 0 && k.tails.numbers.isConstant() && k.formats.isConstant()
}

// Search returns the index of the first key at or above key, or the count, and whether that is key.
func (k *Keys) Search(key []byte) (index int, isFound bool) {
	order, key := comparePart(k.sharedPrefix, key)
	if order > 0 {
		return 0, false
	}
	if order < 0 {
		return k.count, false
	}
	prefix, suffix := k.parsePrefix(key), searchedSuffix{isValid: true}
	// If hasSeries is set, the runs whose middle is seriesNumber have the key's prefix, and suffix is its number.
	hasSeries, seriesNumber := false, uint64(0)
	// This finds the last run that does not start above key, or the first run. Most steps
	// are decided by one number, and have no branch on its order, which would be mispredicted.
	low := 0
	for length := k.runCount; length > 1; length -= length / 2 {
		var isAbove uint64
		middle := low + length/2
		switch number := k.middles.numbers.get(k.data, middle); {
		case hasSeries && number == seriesNumber:
			_, isAbove = bits.Sub64(suffix.number, k.getFirstSuffix(middle), 0)
		case number-prefix.lowest < prefix.count && number != prefix.number:
			_, isAbove = bits.Sub64(prefix.number, number, 0)
		default:
			order, rest := k.comparePrefix(middle, &prefix)
			if order == 0 {
				suffix.parseText(k.getFormat(middle), rest)
				hasSeries, seriesNumber = suffix.isValid && suffix.format != NoSuffix && k.differOnlyInNumbers(), number
			} else if order < 0 && middle == k.runCount-1 { // A skip scan mostly searches a block for a key after it.
				return k.count, false
			}
			if order > 0 || order == 0 && suffix.isBelow(k.getFirstSuffix(middle)) {
				isAbove = 1
			}
		}
		low += length / 2 & int(isAbove-1)
	}
	run := k.GetRun(low)
	if hasSeries && k.middles.numbers.get(k.data, low) == seriesNumber {
		return run.searchSuffix(&suffix)
	}
	order, rest := k.comparePrefix(low, &prefix)
	switch {
	case order > 0:
		return run.Start, false
	case order < 0:
		return run.End, false
	}
	suffix.parseText(run.Format, rest)
	return run.searchSuffix(&suffix)
}

func (r *Run) searchSuffix(suffix *searchedSuffix) (index int, isFound bool) {
	number := suffix.number
	switch {
	case !suffix.isValid:
		// The end of a closed range is a key and a zero byte. Such a text directly follows its number.
		if length := r.Format.GetLength(); r.Format != NoSuffix && len(suffix.text) > length {
			if number, isValid := r.Format.parseSuffix(suffix.text[:length]); isValid {
				if index, isFound = r.searchSuffix(&searchedSuffix{number: number, isValid: true}); isFound {
					index++
				}
				return index, false
			}
		}
		return r.Start + sort.Search(r.End-r.Start, func(distance int) bool { return suffix.isBelow(r.GetSuffix(r.Start + distance)) }), false
	case r.Format == NoSuffix || number <= r.First:
		return r.Start, r.Start < r.End && (r.Format == NoSuffix || number == r.First)
	}
	index = r.Start + int(min((number-r.First-1)/max(r.Step, 1)+1, uint64(r.End-r.Start)))
	return index, index < r.End && r.GetSuffix(index) == number
}
