package aggregate

import (
	"encoding/binary"
	"fmt"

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
	if !fits || value.large != nil || !g.Sum.isSmallAt(value.scale) || !g.Min.isSmallAt(value.scale) || !g.Max.isSmallAt(value.scale) {
		g.AddGroup(&Group{nil, 1, value, value, value})
		return
	}
	g.Count++
	g.Sum.small, g.Min.small, g.Max.small = sum, min(g.Min.small, value.small), max(g.Max.small, value.small)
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
