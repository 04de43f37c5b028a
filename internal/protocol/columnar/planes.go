package columnar

import (
	"math/bits"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// minSectionRowCount rows repay the first record of a section, which is not transposed.
const minSectionRowCount = 16

// AppendSection is AppendRecords into a section of a compact page. The planes of a section are the
// bytes of the vectors, so only its first record is built. It adds no row unless enough word rows follow.
func (d *RowDecoder) AppendSection(page *row.PageBuilder, index, step, maxCount, maxBytes int) (count int) {
	format := d.block.GetRunAt(index).Format
	if count = d.countWordRows(index-d.start, step, d.countSeriesRows(index, step, maxCount)); count < minSectionRowCount || format > binarySuffix {
		return 0
	}
	d.record = d.appendKey(d.record[:0], index)
	keyBytes, position := len(d.record), index-d.start
	d.record = d.appendCells(d.record, position)
	if count = min(count, maxBytes/len(d.record)); count < minSectionRowCount {
		return 0
	}
	section := planeWriter{buffer: page.StartSection(d.record, count), step: step}
	section.maskStart = len(section.buffer) - (len(d.record)+7)/8

	start := min(position, position+(count-1)*step)
	suffixes := d.getSuffixes()[start : start+count]
	if format == binarySuffix {
		section.addWords(keyBytes-8, suffixes, true)
	} else {
		d.digits = resizeSlice(d.digits, count)
		for group := (format.GetLength() - 1) / 8; group >= 0; group-- {
			if unit := powersOfTen[8*group]; suffixes[0]/unit != suffixes[count-1]/unit {
				putDigitGroups(d.digits, suffixes, unit)
				section.addWords(keyBytes-8*(group+1), d.digits, false)
			}
		}
	}
	section.addWords(keyBytes, d.timestamps[start:start+count], false)
	for column := range d.columns {
		section.addWords(keyBytes+wordCellBytes*(column+1)+1, d.columns[column].numbers[start:start+count], true)
	}
	page.FinishSection(section.buffer, count, len(d.record))
	return count
}

// putDigitGroups fills output with the text of the eight digits of each of numbers from unit up.
func putDigitGroups(output, numbers []int64, unit int64) {
	for index, number := range numbers {
		if unit > 1 {
			number /= unit
		}
		output[index] = int64(spreadDigits(uint64(number)%1e8) + '0'*eachByte)
	}
}

// planeWriter appends the planes of a section in the order of their offsets, and sets their bits in its mask.
type planeWriter struct {
	buffer          []byte
	maskStart, step int
}

// addWords takes the eight bytes at offset of each record, in ascending order of the keys.
func (w *planeWriter) addWords(offset int, words []int64, isBigEndian bool) {
	first, others := words[0], words[1:]
	if w.step < 0 {
		first, others = words[len(words)-1], words[:len(words)-1]
	}
	differences, shiftMask := findDifferences(first, others), 0
	if isBigEndian {
		differences, shiftMask = bits.ReverseBytes64(differences), 56
	}
	for differences != 0 {
		shift, start := bits.TrailingZeros64(differences)&^7, len(w.buffer)
		differences &^= 0xff << shift
		w.buffer[w.maskStart+(offset+shift/8)/8] |= 1 << ((offset + shift/8) % 8)
		w.buffer = slices.Grow(w.buffer, len(others))[:start+len(others)]
		putPlane(w.buffer[start:], others, uint(shift^shiftMask))
		if w.step < 0 {
			slices.Reverse(w.buffer[start:])
		}
	}
}

func findDifferences(first int64, others []int64) uint64 {
	var differences int64
	for ; len(others) >= 4; others = others[4:] {
		differences |= (first ^ others[0]) | (first ^ others[1]) | (first ^ others[2]) | (first ^ others[3])
	}
	for _, other := range others {
		differences |= first ^ other
	}
	return uint64(differences)
}

func putPlane(plane []byte, words []int64, shift uint) {
	shift &= 63
	index := 0
	for ; index+8 <= len(words); index += 8 {
		output, input := (*[8]byte)(plane[index:index+8]), (*[8]int64)(words[index:index+8])
		output[0], output[1], output[2], output[3] = byte(input[0]>>shift), byte(input[1]>>shift), byte(input[2]>>shift), byte(input[3]>>shift)
		output[4], output[5], output[6], output[7] = byte(input[4]>>shift), byte(input[5]>>shift), byte(input[6]>>shift), byte(input[7]>>shift)
	}
	for ; index < len(words); index++ {
		plane[index] = byte(words[index] >> shift)
	}
}
