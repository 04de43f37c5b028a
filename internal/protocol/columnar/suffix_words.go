package columnar

import "math/bits"

// Most suffixes of a series are the previous one with another 8 bytes, their word: the last
// digits, the time of day, or all of a short suffix.

const secondsPerDay = 24 * 60 * 60

// getWordOffset returns the start of the word in a suffix.
func (f SuffixFormat) getWordOffset() int {
	if f >= timeSuffix {
		return timeBytes - 8
	}
	return max(f.GetLength()-8, 0)
}

// putWords sets each element of words to the little-endian word of that of suffixes.
func (f SuffixFormat) putWords(words []uint64, suffixes []int64) {
	words = words[:len(suffixes)]
	switch {
	case f <= MaxDecimalSuffix:
		shift := 8 * max(8-int(f), 0) & 63
		for index, suffix := range suffixes {
			words[index] = (spreadDigits(uint64(suffix)%1e8) + '0'*eachByte) >> shift
		}
	case f == binarySuffix:
		for index, suffix := range suffixes {
			words[index] = bits.ReverseBytes64(uint64(suffix))
		}
	default:
		for index, suffix := range suffixes {
			seconds := uint32(uint64(suffix) % secondsPerDay)
			words[index] = uint64(digitPairs[seconds/3600]) | ':'<<16 | uint64(digitPairs[seconds/60%60])<<24 | ':'<<40 | uint64(digitPairs[seconds%60])<<48
		}
	}
}

// countWordRun returns the number of suffixes from index on, up to maxCount, that differ only in their word.
func (f SuffixFormat) countWordRun(suffixes []int64, index, step, maxCount int) (count int) {
	first := uint64(suffixes[index])
	low, length := first-first%1e8, uint64(1e8)
	switch {
	case f <= 8 || f == binarySuffix:
		return maxCount
	case f >= timeSuffix:
		low, length = first-first%secondsPerDay, secondsPerDay
	}
	for count = 1; count < maxCount && uint64(suffixes[index+count*step])-low < length; {
		count++
	}
	return count
}
