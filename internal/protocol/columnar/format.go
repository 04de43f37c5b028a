package columnar

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// Kind is how the values of a column map to numbers.
type Kind uint8

// The kinds. Their values are stored.
const (
	// KindBytes has no numbers.
	KindBytes Kind = iota
	// KindInteger is the low Length bytes of the number, big-endian.
	KindInteger
	// KindDecimal is the text of number / 10^Scale, with a minus sign if it is negative.
	KindDecimal
	// KindFloat is the big-endian IEEE 754 double float64(number) / 10^Scale.
	KindFloat
)

// maxDigitCount digits always fit into an int64.
const maxDigitCount = 18

// eachByte repeats a byte throughout a word.
const eachByte = 0x0101010101010101

var powersOfTen = func() (powers [maxDigitCount + 1]int64) {
	powers[0] = 1
	for exponent := range maxDigitCount {
		powers[exponent+1] = 10 * powers[exponent]
	}
	return powers
}()

// Format gives the bytes of a value from its number. The writer infers it for each column of each block.
type Format struct {
	Kind Kind
	// Length is the bytes of a KindInteger, or the digits to which leading zeros pad the
	// integer part of a KindDecimal.
	Length uint8
	Scale  uint8
	// MinScale is the number of fraction digits of a KindDecimal below which trailing zeros are kept.
	MinScale uint8
}

// readHeader takes a byte whose low bits are the Kind, which it returns, and the parameters.
func (f *Format) readHeader(input *sectionReader) (first byte) {
	word := input.readWord(1)
	kind := Kind(word & kindMask)
	switch *f = (Format{Kind: kind}); kind {
	case KindInteger:
		f.Length, input.headerOffset = uint8(word>>8), input.headerOffset+1
		input.require(f.Length-1 < 8)
	case KindDecimal:
		f.Length, f.Scale, f.MinScale, input.headerOffset = uint8(word>>8), uint8(word>>16), uint8(word>>24), input.headerOffset+3
		input.require(f.Length > 0 && int(f.Length)+int(f.Scale) <= maxDigitCount && f.MinScale <= f.Scale)
	case KindFloat:
		f.Scale, input.headerOffset = uint8(word>>8), input.headerOffset+1
		input.require(f.Scale <= maxDigitCount)
	}
	return byte(word)
}

func (f Format) writeHeader(output *sectionWriter) {
	switch f.Kind {
	case KindInteger:
		output.writeByte(f.Length)
	case KindDecimal:
		output.header = append(output.header, f.Length, f.Scale, f.MinScale)
	case KindFloat:
		output.writeByte(f.Scale)
	}
}

// AppendValue appends the value that number stands for. It has at most 21 bytes.
func (f Format) AppendValue(buffer []byte, number int64) []byte {
	switch f.Kind {
	case KindInteger:
		return f.appendInteger(buffer, number)
	case KindDecimal:
		return f.appendDecimal(buffer, number)
	case KindFloat:
		return binary.BigEndian.AppendUint64(buffer, convertToFloatBits(number, f.Scale))
	default:
		return buffer
	}
}

// ParseValue is the inverse of AppendValue for integers and decimals.
func (f Format) ParseValue(value []byte) (number int64, isNumber bool) {
	switch {
	case f.Kind == KindInteger && len(value) == int(f.Length):
		if len(value) == 8 {
			return int64(binary.BigEndian.Uint64(value)), true
		}
		for _, next := range value {
			number = number<<8 | int64(next)
		}
		return number, true
	case f.Kind == KindDecimal:
		if number, shape := parseDecimal(value); f.hasShape(shape) {
			return number * powersOfTen[f.Scale-shape.scale], true
		}
	}
	return 0, false
}

// AdaptToDecimal returns a format without padding that spells a decimal as value does, and has at least the Scale of f.
func (f Format) AdaptToDecimal(value []byte) (_ Format, isDecimal bool) {
	_, shape := parseDecimal(value)
	adapted := Format{Kind: KindDecimal, Length: 1, Scale: max(f.Scale, shape.scale), MinScale: min(f.MinScale, shape.scale)}
	if shape.hasTrailingZero {
		adapted.MinScale = shape.scale
	}
	return adapted, adapted.hasShape(shape)
}

func (f Format) appendInteger(buffer []byte, number int64) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(number)<<((64-8*f.Length)&63))[:len(buffer)+int(f.Length)]
}

func convertToFloatBits(number int64, scale uint8) uint64 {
	return math.Float64bits(float64(number) / float64(powersOfTen[scale]))
}

func (f Format) appendDecimal(buffer []byte, number int64) []byte {
	rest, scale := uint64(number), int(f.Scale)
	if number < 0 {
		buffer, rest = append(buffer, '-'), -rest
	}
	if rest < 1e8 && f.Length+f.Scale <= 8 {
		var text [maxNumberBytes - 1]byte
		return append(buffer, text[:f.putShortDecimal(&text, rest)]...)
	}
	for scale > int(f.MinScale) && rest%10 == 0 {
		rest, scale = rest/10, scale-1
	}
	digitCount := int(f.Length) + scale
	for digitCount <= maxDigitCount && rest >= uint64(powersOfTen[digitCount]) {
		digitCount++
	}
	start := len(buffer)
	buffer = slices.Grow(buffer, digitCount+1)[:start+digitCount]
	if scale > 0 {
		buffer = buffer[:len(buffer)+1]
		rest = putDigits(buffer[len(buffer)-scale:], rest)
		buffer[len(buffer)-scale-1] = '.'
	}
	putDigits(buffer[start:start+digitCount-scale], rest)
	return buffer
}

// putValue is AppendValue into output. It returns the length.
func (f Format) putValue(output *[maxNumberBytes - 1]byte, number int64) int {
	if f.Kind == KindDecimal && uint64(number) < 1e8 && f.Length+f.Scale <= 8 {
		return f.putShortDecimal(output, uint64(number))
	}
	return len(f.AppendValue(output[:0], number))
}

// putShortDecimal takes a number of up to 8 digits, and has no loop whose length depends on it.
func (f Format) putShortDecimal(output *[maxNumberBytes - 1]byte, number uint64) (length int) {
	digits, point := spreadDigits(number), 8-int(f.Scale)
	start := min(bits.TrailingZeros64(digits)/8, point-int(f.Length))
	scale := max(int(f.Scale)-bits.LeadingZeros64(digits)/8, int(f.MinScale))
	digits += '0' * eachByte
	length = (point - start) & 15
	binary.LittleEndian.PutUint64(output[:], digits>>(8*start&63))
	output[length] = '.'
	binary.LittleEndian.PutUint64(output[length+1:], digits>>(8*point&63))
	return length + scale + min(scale, 1)
}

// spreadDigits returns the 8 digits of a number below 10⁸ in a byte each, with the first in the lowest.
func spreadDigits(number uint64) uint64 {
	halves := number/10_000 | number%10_000<<32
	hundreds := halves * 10_486 >> 20 & 0x0000007f0000007f
	pairs := (halves-100*hundreds)<<16 | hundreds
	tens := pairs * 103 >> 10 & 0x000f000f000f000f
	return (pairs-10*tens)<<8 | tens
}

var digitPairs = func() (pairs [100]uint16) {
	for number := range uint16(len(pairs)) {
		pairs[number] = ('0' + number/10) | ('0'+number%10)<<8
	}
	return pairs
}()

// putDigits fills digits with the low digits of number, and returns the others.
func putDigits(digits []byte, number uint64) uint64 {
	for ; len(digits) >= 8; digits, number = digits[:len(digits)-8], number/1e8 {
		binary.LittleEndian.PutUint64(digits[len(digits)-8:], spreadDigits(number%1e8)+'0'*eachByte)
	}
	for ; len(digits) >= 2; digits, number = digits[:len(digits)-2], number/100 {
		binary.LittleEndian.PutUint16(digits[len(digits)-2:], digitPairs[number%100])
	}
	if len(digits) == 1 {
		digits[0] = byte('0' + number%10)
		return number / 10
	}
	return number
}

// decimalShape is the spelling of a decimal number. Its integerDigits is 0 for any other text.
type decimalShape struct {
	integerDigits, scale            uint8
	hasLeadingZero, hasTrailingZero bool
}

// parseDecimal returns the digits of text as one number.
func parseDecimal(text []byte) (coefficient int64, shape decimalShape) {
	isNegative := len(text) > 0 && text[0] == '-'
	if isNegative {
		text = text[1:]
	}
	point, scale := len(text), 0
	for index, character := range text {
		switch {
		case character-'0' <= 9:
			coefficient = 10*coefficient + int64(character-'0')
		case character == '.' && scale == 0 && index+1 < len(text):
			point, scale = index, len(text)-index-1
		default:
			return 0, shape
		}
	}
	if point == 0 || point+scale > maxDigitCount || isNegative && coefficient == 0 {
		return 0, shape
	}
	if isNegative {
		coefficient = -coefficient
	}
	return coefficient, decimalShape{uint8(point), uint8(scale), point > 1 && text[0] == '0', scale > 0 && text[len(text)-1] == '0'}
}

// hasShape reports whether AppendValue spells a number in that shape.
func (f Format) hasShape(shape decimalShape) bool {
	return (shape.integerDigits == f.Length || shape.integerDigits > f.Length && !shape.hasLeadingZero) &&
		(shape.scale == f.MinScale || shape.scale > f.MinScale && !shape.hasTrailingZero) &&
		shape.scale <= f.Scale && shape.integerDigits+f.Scale <= maxDigitCount
}
