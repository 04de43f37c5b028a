package aggregate

import (
	"bytes"
	"math/bits"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// maxCode is above the code of every string of a block.
const maxCode = columnar.CodeFirstString + columnar.MaxRowCount

// The entries of a codeCache.
const codeUnknown, codeFalse, codeTrue = 0, 1, 2

// codeCache has a result for each code of a column of one block.
type codeCache struct {
	blockNumber int
	entries     *[maxCode + 1]uint8
}

func (c *codeCache) getEntries(blockNumber int) *[maxCode + 1]uint8 {
	if c.entries == nil {
		c.entries = new([maxCode + 1]uint8)
	} else if c.blockNumber != blockNumber {
		clear(c.entries[:])
	}
	c.blockNumber = blockNumber
	return c.entries
}

// A stage is the first step that reads a cell. A row that an earlier step rejects needs no decoding of it.
type stage uint8

const (
	stageFilter stage = iota
	stageSortKeys
	stageResults
)

// cellInput is a column outside the key that a plan reads.
type cellInput struct {
	*schema.Column
	index int
	// isFirst stands for the first cell of each row, whatever its name.
	isFirst bool
	stage   stage
	// formula is nil for a stored column.
	formula *formula
	// needsNumbers is set for a sum, a minimum, a maximum or a formula, which take no strings as a vector.
	needsNumbers bool
	// pending is the current row's cell, if isPending says that it is not decoded yet.
	pending   []byte
	isPending bool
	// skippedCount is the distance in the Reducer's layout from the previous input that it has, or -1 if it lacks this one.
	skippedCount int
	// gathered has only the Format of gatheredNumbers.
	gathered        columnar.Column
	gatheredNumbers []int64

	// stored is the column of the current block, or nil. If hasNumbers is set, convertNumber reads its numbers.
	stored      *columnar.Column
	position    int
	blockNumber int
	hasNumbers  bool
	// usesDictionary is set instead for a column such as a short text, which a block also stores as numbers.
	usesDictionary bool
	// codes and numbers are those of the batch. codes is nil if every row has a number, and so is present.
	codes, numbers []int64
	present        []uint8
	// codeBuffer and numberBuffer have the block's rows [decodedStart, decodedEnd).
	codeBuffer, numberBuffer []int64
	decodedStart, decodedEnd int
	// correctionCount is that of the vectors when the buffers were decoded.
	correctionCount     int
	presentBuffer, text []byte
	// dictionary is blockValues, or for gathered rows shortValues.
	dictionary               *numberDictionary
	blockValues, shortValues numberDictionary
	exceptionalCodes         codeCache
}

func (c *cellInput) enterBlock(vectors *columnar.Vectors, blockNumber int) {
	c.stored, c.blockNumber, c.decodedEnd = nil, blockNumber, 0
	for rest := vectors.ColumnSet; rest != 0 && c.stored == nil; rest &= rest - 1 {
		c.position = bits.TrailingZeros64(rest)
		if column := &vectors.Block.Columns[c.position]; c.isFirst || bytes.Equal(column.Qualifier, c.Cell.Qualifier) && bytes.Equal(column.Family, c.Cell.Family) {
			c.stored = column
		}
	}
	c.hasNumbers = c.stored != nil && c.readsNumbers(c.stored.Format)
	if c.usesDictionary = c.stored != nil && c.stored.Kind != columnar.KindBytes && !c.hasNumbers && !c.needsNumbers; c.usesDictionary {
		c.dictionary = &c.blockValues
		c.dictionary.enterBlock(c.stored.Format)
	}
}

// readsNumbers reports whether convertNumber applies to the numbers of format.
func (c *cellInput) readsNumbers(format columnar.Format) bool {
	switch format.Kind {
	case columnar.KindDecimal:
		return !c.IsBinary && (c.Type == schema.TypeNumeric || c.Type == schema.TypeDouble || c.Type == schema.TypeBigint && format.Scale == 0)
	case columnar.KindInteger:
		return c.IsBinary && c.Type == schema.TypeBigint && format.Length == 8
	default:
		return format.Kind == columnar.KindFloat && c.IsBinary && c.Type == schema.TypeDouble
	}
}

// convertNumber returns what DecodeCell makes of the bytes of a number. It is monotonic.
func (c *cellInput) convertNumber(number int64) schema.Value {
	const maxExactDouble = 1 << 53
	switch format := &c.stored.Format; {
	case c.Type == schema.TypeBigint:
		return schema.NewBigint(number)
	case c.Type == schema.TypeNumeric:
		scale := format.Scale
		for ; scale > format.MinScale && number%10 == 0; scale-- {
			number /= 10
		}
		return schema.NewNumeric(number, int(scale))
	case c.IsBinary || number > -maxExactDouble && number < maxExactDouble:
		return schema.NewDouble(float64(number) / float64(schema.GetPowerOfTen(int(format.Scale))))
	default:
		value, _ := c.DecodeCell(format.AppendValue(nil, number))
		return value
	}
}

// decodeCode returns the value of a code other than CodeNumber.
func (c *cellInput) decodeCode(code int64) (_ schema.Value, fits bool) {
	if code == columnar.CodeAbsent {
		return schema.Value{}, true
	}
	return c.DecodeCell(c.stored.GetString(code))
}

// loadVectors sets codes and numbers to those of the rows [start, end). It decodes the whole block
// if neededEnd is 0, and otherwise no row from there on.
func (c *cellInput) loadVectors(vectors *columnar.Vectors, start, end, neededEnd int) {
	c.codes, c.numbers = nil, nil
	if c.stored == nil {
		return
	}
	hasCodes, hasNumbers := !c.stored.HasOnlyNumbers(), c.stored.Kind != columnar.KindBytes
	if neededEnd == 0 {
		if hasCodes {
			c.codes = vectors.GetCodes(c.position)[start:end]
		}
		if hasNumbers {
			c.numbers = vectors.GetNumbers(c.position)[start:end]
		}
		return
	}
	if end > c.decodedEnd || c.correctionCount != vectors.GetCorrectionCount() {
		c.decodedStart, c.decodedEnd, c.correctionCount = start, neededEnd, vectors.GetCorrectionCount()
		if c.codeBuffer = resizeSlice(c.codeBuffer, convertFlag(hasCodes)*(neededEnd-start)); hasCodes {
			c.stored.DecodeCodes(start, c.codeBuffer)
		}
		if c.numberBuffer = resizeSlice(c.numberBuffer, convertFlag(hasNumbers)*(neededEnd-start)); hasNumbers {
			vectors.DecodeNumbers(c.position, start, c.numberBuffer)
		}
	}
	if hasCodes {
		c.codes = c.codeBuffer[start-c.decodedStart : end-c.decodedStart]
	}
	if hasNumbers {
		c.numbers = c.numberBuffer[start-c.decodedStart : end-c.decodedStart]
	}
}

// markExceptions sets present, and sets exceptions for the rows whose cell only the row path can take.
func (c *cellInput) markExceptions(exceptions []uint8) {
	if c.usesDictionary {
		c.markUnlistedNumbers(exceptions)
	}
	if c.present = nil; c.stored != nil && c.codes == nil {
		if !c.hasNumbers && !c.usesDictionary {
			fillMask(exceptions, true)
		}
		return
	}
	c.presentBuffer = resizeSlice(c.presentBuffer, len(exceptions))
	present := c.presentBuffer
	if c.present = present; c.stored == nil {
		clear(present)
		return
	}
	fillMask(present, true)
	results := c.exceptionalCodes.getEntries(c.blockNumber)
	for index, code := range c.codes[:len(exceptions)] {
		if result := &results[min(uint64(code), maxCode)]; *result == codeFalse {
			continue
		} else if code == columnar.CodeAbsent {
			present[index] = 0
			exceptions[index] |= uint8(convertFlag(c.isFirst))
		} else {
			if *result == codeUnknown {
				*result = codeFalse + uint8(convertFlag(c.isExceptional(code)))
			}
			exceptions[index] |= *result - codeFalse
		}
	}
}

func (c *cellInput) isExceptional(code int64) bool {
	if code == columnar.CodeNumber {
		return !c.hasNumbers && !c.usesDictionary
	} else if c.needsNumbers {
		return true
	}
	_, fits := c.decodeCode(code)
	return !fits
}

// loadRow sets value to the cell of the batch's row at index, or makes that pending.
func (c *cellInput) loadRow(index int, value *schema.Value) {
	code := int64(columnar.CodeNumber)
	if c.codes != nil {
		code = c.codes[index]
	}
	switch c.isPending = false; {
	case c.stored == nil || code == columnar.CodeAbsent:
		*value = schema.Value{}
	case code != columnar.CodeNumber || c.numbers == nil:
		c.pending, c.isPending = c.stored.GetString(code), true
	case c.hasNumbers:
		*value = c.convertNumber(c.numbers[index])
	case c.usesDictionary && c.dictionary.numbers[uint8(c.numbers[index])] == c.numbers[index]:
		*value = c.dictionary.values[c.dictionary.indexes[uint8(c.numbers[index])]]
	default:
		c.text = c.stored.AppendValue(c.text[:0], c.numbers[index])
		c.pending, c.isPending = c.text, true
	}
}
