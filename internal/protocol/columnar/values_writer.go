package columnar

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
)

// exceptionBits is about what a value costs that its column's Format cannot give.
const exceptionBits = 96

// span locates a value in a buffer. The zero span is an absent value, so no value is at offset 0.
type span struct{ start, end uint32 }

func (s span) isAbsent() bool { return s.start == 0 }

func (s span) getBytes(content []byte) []byte { return content[s.start:s.end] }

// valuesWriter infers the Format of a sequence of values and writes them.
type valuesWriter struct {
	vectorWriter
	content []byte
	spans   []span
	// codes has CodeFirstString for every string, until assignStringCodes.
	codes, numbers []int64
	shapes         []decimalShape
	// previousCodes is empty if they are all CodeNumber.
	previousCodes []int64
	strings       []span
	stringEnds    []int64
	// slots is a hash table of the indexes in strings, plus 1.
	slots []uint32
}

func (w *valuesWriter) resetValues(content []byte, spans []span) {
	w.content, w.spans = content, spans
	w.codes, w.numbers, w.strings = resizeSlice(w.codes, len(spans)), resizeSlice(w.numbers, len(spans)), w.strings[:0]
}

// writeColumnValues writes the values at spans in content, after those of the previous column.
func (w *valuesWriter) writeColumnValues(content []byte, spans []span, ticks []int64) {
	w.resetValues(content, spans)
	format, numberCount := w.convertValues()
	w.writeConvertedValues(format, numberCount, ticks, true)
}

// writeKeyParts writes values for reading with getValue.
func (w *valuesWriter) writeKeyParts(content []byte, spans []span) {
	w.resetValues(content, spans)
	w.previousCodes = w.previousCodes[:0]
	format, numberCount := w.convertValues()
	w.writeConvertedValues(format, numberCount, nil, false)
}

// writeStringValues writes values for reading with getString.
func (w *valuesWriter) writeStringValues(content []byte, spans []span) {
	w.resetValues(content, spans)
	w.previousCodes = w.previousCodes[:0]
	w.markAllUnconverted()
	w.writeConvertedValues(Format{}, 0, nil, false)
}

func (w *valuesWriter) writeConvertedValues(format Format, numberCount int, ticks []int64, allowsDeltas bool) {
	flags := byte(format.Kind)
	if numberCount < len(w.spans) {
		w.assignStringCodes()
		w.fillUnusedNumbers(numberCount)
	} else {
		w.codes = w.codes[:0]
	}
	if !slices.Equal(w.codes, w.previousCodes) {
		flags |= hasCodes
	}
	if len(w.strings) > 0 {
		flags |= hasStrings
	}
	w.writeByte(flags)
	format.writeHeader(&w.sectionWriter)
	if flags&hasCodes != 0 {
		w.writeOptionalVector(w.codes)
	}
	if format.Kind != KindBytes {
		w.writeModel(w.numbers, ticks, allowsDeltas)
	}
	if len(w.strings) > 0 {
		w.writeStrings()
	}
	w.codes, w.previousCodes = w.previousCodes, w.codes
}

// writeOptionalVector writes zeros if values is empty.
func (w *vectorWriter) writeOptionalVector(values []int64) {
	if len(values) == 0 {
		w.writeVectorStart(0, 0, 0)
		return
	}
	w.writeVector(values)
}

// convertValues sets codes and numbers.
func (w *valuesWriter) convertValues() (format Format, numberCount int) {
	presentCount, length := w.findCommonLength()
	if format, numberCount = w.convertDecimals(presentCount); 2*numberCount > presentCount {
		return format, numberCount
	}
	if length > 0 && length <= 8 {
		format, numberCount = Format{Kind: KindInteger, Length: uint8(length)}, w.convertIntegers(length)
		if scale, isFloat := w.selectFloatScale(); isFloat && length == 8 {
			format, numberCount = Format{Kind: KindFloat, Scale: scale}, w.convertFloats(scale)
		}
		if 4*numberCount > 3*presentCount && !w.hasFewDistantNumbers() {
			return format, numberCount
		}
	}
	w.markAllUnconverted()
	return Format{}, 0
}

func (w *valuesWriter) markAllUnconverted() {
	for index := range w.spans {
		w.markUnconverted(index)
	}
}

func (w *valuesWriter) markUnconverted(index int) {
	w.codes[index] = CodeFirstString
	if w.spans[index].isAbsent() {
		w.codes[index] = CodeAbsent
	}
}

// findCommonLength returns the length of the majority of the values, if they have one.
func (w *valuesWriter) findCommonLength() (presentCount int, length uint32) {
	lead := 0
	for _, value := range w.spans {
		switch {
		case value.isAbsent():
			continue
		case value.end-value.start == length:
			lead++
		case lead == 0:
			length, lead = value.end-value.start, 1
		default:
			lead--
		}
		presentCount++
	}
	return presentCount, length
}

func (w *valuesWriter) convertIntegers(length uint32) (numberCount int) {
	content, codes, numbers := w.content, w.codes[:len(w.spans)], w.numbers[:len(w.spans)]
	clear(codes)
	for index, value := range w.spans {
		switch {
		case value.end-value.start != length:
			w.markUnconverted(index)
			numbers[index] = 0
			continue
		case length == 8:
			numbers[index] = int64(binary.BigEndian.Uint64(content[value.start:value.end]))
		default:
			var number int64
			for _, next := range value.getBytes(content) {
				number = number<<8 | int64(next)
			}
			numbers[index] = number
		}
		numberCount++
	}
	return numberCount
}

// hasFewDistantNumbers reports whether a sample suggests an enumeration, such as short words.
func (w *valuesWriter) hasFewDistantNumbers() bool {
	drawn := drawSample(w.numbers)
	drawn.sortElements()
	distinct := slices.Compact(drawn[:])
	if len(w.numbers) < 2*sampleCount || len(distinct) > sampleCount/2 || distinct[0] == 0 {
		return false
	}
	// Text has no zero bytes, whereas a number in a wider field starts with some.
	first := w.spans[getSampleIndex(0, len(w.spans))].getBytes(w.content)
	return bits.Len64(uint64(distinct[len(distinct)-1]-distinct[0])) > 8 && len(first) > 0 && first[0] != 0
}

func convertFloat(floatBits int64, scale uint8) (number int64, isExact bool) {
	scaled := math.RoundToEven(math.Float64frombits(uint64(floatBits)) * float64(powersOfTen[scale]))
	if math.Abs(scaled) < 1<<53 {
		number = int64(scaled)
	}
	return number, convertToFloatBits(number, scale) == uint64(floatBits)
}

// selectFloatScale takes numbers as doubles, and finds the decimal exponent that makes a sample integers.
func (w *valuesWriter) selectFloatScale() (scale uint8, isFloat bool) {
	drawn := drawSample(w.numbers)
	if !slices.ContainsFunc(drawn[:], func(number int64) bool { return getDistance(number, 0) >= 1<<52 }) {
		return 0, false
	}
	bestBits := sampleCount * exceptionBits / 2
	for candidate := range uint8(10) {
		sizeBits := sampleCount * int(candidate) * 10 / 3
		for _, number := range drawn {
			if _, isExact := convertFloat(number, candidate); !isExact {
				sizeBits += exceptionBits
			}
		}
		if sizeBits < bestBits {
			bestBits, scale, isFloat = sizeBits, candidate, true
		}
	}
	return scale, isFloat
}

func (w *valuesWriter) convertFloats(scale uint8) (numberCount int) {
	for index, floatBits := range w.numbers {
		number, isExact := convertFloat(floatBits, scale)
		if isExact && w.codes[index] == CodeNumber {
			w.numbers[index] = number
			numberCount++
		} else {
			w.markUnconverted(index)
		}
	}
	return numberCount
}

func (w *valuesWriter) convertDecimals(presentCount int) (format Format, numberCount int) {
	// paddedCounts and trimmedCounts count the values of each scale with and without a trailing zero.
	var paddedCounts, trimmedCounts [maxDigitCount]int
	format, w.shapes = Format{Kind: KindDecimal, Length: 1}, resizeSlice(w.shapes, len(w.spans))
	validCount, invalidCount := 0, 0
	for index, value := range w.spans {
		number, shape := parseDecimal(value.getBytes(w.content))
		w.numbers[index], w.shapes[index] = number, shape
		switch {
		case value.isAbsent():
			continue
		case shape.integerDigits == 0:
			invalidCount++
			if invalidCount > sampleCount+validCount {
				return Format{}, 0
			}
			continue
		case shape.hasTrailingZero:
			paddedCounts[shape.scale]++
		default:
			trimmedCounts[shape.scale]++
		}
		validCount++
		if shape.hasLeadingZero {
			format.Length = shape.integerDigits
		}
	}
	bestBits := math.MaxInt
	for minScale, paddedCount := range paddedCounts {
		coveredCount := paddedCount
		for scale := minScale; scale+int(format.Length) <= maxDigitCount && (minScale == 0 || paddedCount > 0); scale++ {
			coveredCount += trimmedCounts[scale]
			if sizeBits := (presentCount-coveredCount)*exceptionBits + presentCount*scale*10/3; sizeBits < bestBits {
				bestBits, format.Scale, format.MinScale = sizeBits, uint8(scale), uint8(minScale)
			}
		}
	}
	for index, shape := range w.shapes {
		if format.hasShape(shape) {
			w.codes[index], w.numbers[index] = CodeNumber, w.numbers[index]*powersOfTen[format.Scale-shape.scale]
			numberCount++
		} else {
			w.markUnconverted(index)
		}
	}
	return format, numberCount
}

// fillUnusedNumbers sets the numbers that stand for no value, so that they cost few bits: to
// the previous number or, if they are the majority, to a constant from which the others are patches.
func (w *valuesWriter) fillUnusedNumbers(numberCount int) {
	if numberCount == 0 {
		return
	}
	filler, isSparse := w.numbers[slices.Index(w.codes, CodeNumber)], 2*numberCount < len(w.codes)
	for index, code := range w.codes {
		if code != CodeNumber {
			w.numbers[index] = filler
		} else if !isSparse {
			filler = w.numbers[index]
		}
	}
}

// assignStringCodes lists the strings. Equal ones share a code, until most have been distinct.
func (w *valuesWriter) assignStringCodes() {
	const minDistinctCount = 64
	w.slots = resizeSlice(w.slots, 2<<bits.Len(uint(len(w.spans))))
	clear(w.slots)
	stringCount, mask := 0, uint64(len(w.slots)-1)
	for index, code := range w.codes {
		if code != CodeFirstString {
			continue
		}
		stringCount++
		value, slot := w.spans[index].getBytes(w.content), new(uint32)
		if len(w.strings) < minDistinctCount+stringCount*3/4 {
			for hash := xxh3.Hash(value); ; hash++ {
				slot = &w.slots[hash&mask]
				if *slot == 0 || string(w.strings[*slot-1].getBytes(w.content)) == string(value) {
					break
				}
			}
		}
		if *slot == 0 {
			w.strings = append(w.strings, w.spans[index])
			*slot = uint32(len(w.strings))
		}
		w.codes[index] = CodeFirstString + int64(*slot) - 1
	}
}

func (w *valuesWriter) writeStrings() {
	w.stringEnds = w.stringEnds[:0]
	var end int64
	for _, value := range w.strings {
		end += int64(value.end - value.start)
		w.stringEnds = append(w.stringEnds, end)
	}
	w.writeUvarint(uint64(len(w.strings)))
	w.writeUvarint(uint64(end))
	w.writeVector(w.stringEnds)
	for _, value := range w.strings {
		w.payload = append(w.payload, value.getBytes(w.content)...)
	}
}
