package aggregate

import (
	"math/bits"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// numberDictionary has the values of some numbers of one format, each in the slot of its low byte.
// A number whose slot another one has, or whose value does not fit, is an exception.
type numberDictionary struct {
	format columnar.Format
	// A free slot has a number with another low byte. indexes has the position in slots and values of the others.
	numbers *[256]int64
	indexes [256]uint8
	slots   []uint8
	values  []schema.Value
	// generation increases when the dictionary is cleared.
	generation   int
	hasCollision bool
}

func (d *numberDictionary) enterBlock(format columnar.Format) {
	if d.numbers == nil {
		d.numbers = new([256]int64)
	} else if format == d.format && !d.hasCollision {
		return
	}
	for slot := range d.numbers {
		d.numbers[slot] = int64(^slot)
	}
	d.format, d.slots, d.values, d.generation, d.hasCollision = format, d.slots[:0], d.values[:0], d.generation+1, false
}

// markUnlistedNumbers adds the batch's numbers to the dictionary, and sets exceptions for those that it cannot take.
func (c *cellInput) markUnlistedNumbers(exceptions []uint8) {
	d, listed, differences := c.dictionary, c.dictionary.numbers, int64(0)
	for _, number := range c.numbers {
		differences |= listed[uint8(number)] ^ number
	}
	for index := 0; differences != 0 && index < len(c.numbers); index++ {
		number := c.numbers[index]
		slot := uint8(number)
		if listed[slot] == number || c.codes != nil && c.codes[index] != columnar.CodeNumber {
			continue
		}
		if !d.isFree(number) {
			exceptions[index], d.hasCollision = 1, true
			continue
		}
		if c.text = d.format.AppendValue(c.text[:0], number); !c.listValue(d, number, c.text) {
			exceptions[index] = 1
		}
	}
}

func (d *numberDictionary) isFree(number int64) bool {
	return uint8(d.numbers[uint8(number)]) != uint8(number)
}

// listValue adds the value of stored to d if it fits. The slot of number must be free.
func (c *cellInput) listValue(d *numberDictionary, number int64, stored []byte) (fits bool) {
	value, fits := c.DecodeCell(stored)
	if slot := uint8(number); fits {
		d.numbers[slot], d.indexes[slot], d.slots, d.values = number, uint8(len(d.slots)), append(d.slots, slot), append(d.values, value)
	}
	return fits
}

// shortValueFormat, which no block has, stands for the results of packShortValue.
var shortValueFormat = columnar.Format{Kind: columnar.KindInteger}

// packShortValue returns a different number for each value of up to 7 bytes. Its low byte depends on all of them.
func packShortValue(value []byte) (number int64, isShort bool) {
	if len(value) > 7 {
		return 0, false
	}
	packed := uint64(len(value))
	for _, next := range value {
		packed = packed<<8 | uint64(next)
	}
	const oddMultiplier = 0x9e3779b97f4a7c15
	return int64(bits.RotateLeft64(packed*oddMultiplier, 8)), true
}

// dictionaryResults is a condition's result for the first count entries of one generation of a dictionary, by slot.
type dictionaryResults struct {
	dictionary        *numberDictionary
	generation, count int
	results           *[256]uint8
}

func (c *condition) compareListedNumbers(cell *cellInput) {
	d, known := cell.dictionary, &c.dictionaryResults
	if known.results == nil {
		known.results = new([256]uint8)
	}
	if known.dictionary != d || known.generation != d.generation {
		known.dictionary, known.generation, known.count = d, d.generation, 0
	}
	results, mask := known.results, c.mask[:len(cell.numbers)]
	for ; known.count < len(d.slots); known.count++ {
		results[d.slots[known.count]] = uint8(convertFlag(c.testValue(d.values[known.count])))
	}
	for index, number := range cell.numbers {
		mask[index] = results[uint8(number)]
	}
}
