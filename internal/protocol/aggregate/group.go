package aggregate

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Group is the aggregate of one or more rows whose keys have the same prefix.
type Group struct {
	Prefix        []byte
	Count         int64
	Sum, Min, Max Number
}

// AddGroup adds the rows of other, which follow those of g.
func (g *Group) AddGroup(other *Group) {
	if g.Count == 0 {
		g.Count, g.Sum, g.Min, g.Max = other.Count, other.Sum, other.Min, other.Max
		return
	}
	g.Count += other.Count
	g.Sum = addNumbers(g.Sum, other.Sum)
	if compareNumbers(other.Min, g.Min) < 0 {
		g.Min = other.Min
	}
	if compareNumbers(other.Max, g.Max) > 0 {
		g.Max = other.Max
	}
}

// addValue is AddGroup for one row. Most values have the scale of their group, and need no call.
func (g *Group) addValue(value Number) {
	sum, fits := addInt64(g.Sum.small, value.small)
	if g.Count == 0 || !fits || value.large != nil || !g.Sum.isSmallAt(value.scale) || !g.Min.isSmallAt(value.scale) || !g.Max.isSmallAt(value.scale) {
		g.AddGroup(&Group{nil, 1, value, value, value})
		return
	}
	g.Count++
	g.Sum.small, g.Min.small, g.Max.small = sum, min(g.Min.small, value.small), max(g.Max.small, value.small)
}

// maxSummedNumber bounds the magnitude of numbers of which a block's sum fits into an int64.
const maxSummedNumber = math.MaxInt64 / columnar.MaxRowCount

// addVector is addValue for each value that format gives from numbers, which is not empty.
func (g *Group) addVector(numbers []int64, format columnar.Format) {
	sum, lowest, highest := int64(0), numbers[0], numbers[0]
	for _, number := range numbers {
		sum, lowest, highest = sum+number, min(lowest, number), max(highest, number)
	}
	if lowest < -maxSummedNumber || highest > maxSummedNumber {
		for _, number := range numbers {
			g.addValue(convertNumber(number, format))
		}
		return
	}
	// A sum has the scale of the value with the most fraction digits.
	scale := int(format.MinScale)
	if g.Count > 0 {
		scale = max(scale, min(g.Sum.scale, int(format.Scale)))
	}
	for index := 0; scale < int(format.Scale) && index < len(numbers); {
		if numbers[index]%powersOfTen[int(format.Scale)-scale] != 0 {
			scale++
		} else {
			index++
		}
	}
	if scale < int(format.Scale) {
		sum /= powersOfTen[int(format.Scale)-scale]
	}
	g.AddGroup(&Group{nil, int64(len(numbers)), Number{small: sum, scale: scale}, convertNumber(lowest, format), convertNumber(highest, format)})
}

// convertNumber returns the Number of the value that format gives from number, with its trailing zeros.
func convertNumber(number int64, format columnar.Format) Number {
	scale := format.Scale
	for ; scale > format.MinScale && number%10 == 0; scale-- {
		number /= 10
	}
	return Number{small: number, scale: int(scale)}
}

func (g *Group) appendEncoding(buffer []byte) []byte {
	buffer = binary.AppendUvarint(row.AppendBytes(buffer, g.Prefix), uint64(g.Count))
	return g.Max.appendEncoding(g.Min.appendEncoding(g.Sum.appendEncoding(buffer)))
}

// Decode reads a group from the start of input and returns the rest. Prefix aliases input.
func (g *Group) Decode(input []byte) ([]byte, error) {
	decoder := row.NewDecoder(input)
	g.Prefix, g.Count = decoder.ReadBytes(), decoder.ReadInt64()
	for _, field := range [...]*Number{&g.Sum, &g.Min, &g.Max} {
		number, isValid := readNumber(&decoder)
		if !isValid {
			return nil, fmt.Errorf("decode group %.64q: invalid coefficient or scale=%d: %w", g.Prefix, number.scale, row.ErrMalformed)
		}
		*field = number
	}
	return decoder.GetRest("group")
}
