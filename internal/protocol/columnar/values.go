package columnar

// A code says where a value is.
const (
	// CodeNumber is a value that the Format gives from its number.
	CodeNumber = 0
	// CodeAbsent is a row without a value.
	CodeAbsent = 1
	// CodeFirstString and every other code are the index, from this one on, of a stored string:
	// a value of KindBytes, or an exception among numbers.
	CodeFirstString = 2
)

// The first byte of a header of values has the Kind and these flags.
const (
	kindMask = 3
	// hasCodes is clear if the codes are those of the previous column, or all CodeNumber.
	hasCodes   = 4
	hasStrings = 8
	// hasOffsets is set if the timestamp offsets of a column follow, and clear if they are those of the previous one.
	hasOffsets = 16
)

// values is a sequence of optional byte strings with random access.
type values struct {
	Format
	stringCount, stringOffset, stringBytes uint32
	codes                                  packedVector
	numbers                                vector
	stringEnds                             packedVector
}

var zeroVector = packedVector{scale: 1}

// readHeader refuses numbers with forbiddenFlags. It returns the first byte.
func (v *values) readHeader(input *sectionReader, count int, previousCodes *packedVector, forbiddenFlags uint16) byte {
	flags := v.Format.readHeader(input)
	input.require(flags < 2*hasOffsets)
	if flags&hasCodes != 0 {
		v.codes.readHeader(input, count, plainVectorFlags)
	} else {
		v.codes.setVector(previousCodes)
	}
	if v.Kind != KindBytes {
		v.numbers.readHeader(input, count, forbiddenFlags)
	} else {
		v.numbers.setVector(&zeroVector)
	}
	v.stringCount, v.stringBytes = 0, 0
	if flags&hasStrings != 0 {
		v.stringCount, v.stringBytes = uint32(input.readCount(1, count)), uint32(input.readCount(0, len(input.data)))
		v.stringEnds.readHeader(input, int(v.stringCount), plainVectorFlags)
		v.stringOffset = input.takePayload(int(v.stringBytes))
	}
	return flags
}

// isEmpty reports whether every value is known to have no bytes.
func (v *values) isEmpty() bool { return v.Kind == KindBytes && v.stringBytes == 0 }

// getString returns nil for a code without a string.
func (v *values) getString(data []byte, code int64) []byte {
	index := uint64(code - CodeFirstString)
	if index >= uint64(v.stringCount) {
		return nil
	}
	start, end := uint64(0), min(v.stringEnds.get(data, int(index)), uint64(v.stringBytes))
	if index > 0 {
		start = min(v.stringEnds.get(data, int(index)-1), end)
	}
	return data[v.stringOffset:][start:end:end]
}

// getValue returns a value whose number is read with get. It may use the memory of buffer.
func (v *values) getValue(buffer, data []byte, index int) []byte {
	if code := v.codes.get(data, index); code != CodeNumber {
		return v.getString(data, int64(code))
	}
	return v.AppendValue(buffer[:0], int64(v.numbers.get(data, index)))
}

func (v *values) hasOrderedPatches(data []byte) bool {
	return v.codes.hasOrderedPatches(data) && v.numbers.hasOrderedPatches(data)
}
