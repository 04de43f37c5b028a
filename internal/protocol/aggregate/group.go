package aggregate

import (
	"encoding/binary"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// Group is the result of a Query for adjacent rows whose keys have the same prefix.
type Group struct {
	Prefix        []byte
	Count         int64
	Sum, Min, Max schema.Value
}

// AddGroup adds the rows of other, which follow those of g.
func (g *Group) AddGroup(other *Group) {
	g.Count += other.Count
	g.Sum, g.Min, g.Max = FunctionSum.Combine(g.Sum, other.Sum), FunctionMin.Combine(g.Min, other.Min), FunctionMax.Combine(g.Max, other.Max)
}

// appendGroupPrefix appends the Prefix of the group with the keys of addQuery.
func appendGroupPrefix(buffer []byte, keys []schema.Value) []byte {
	if buffer = append(buffer, keys[0].GetText()...); len(keys) > 1 {
		return binary.BigEndian.AppendUint64(buffer, uint64(keys[1].GetInt64()/microsecondsPerSecond))
	}
	return buffer
}

func (g *Group) appendEncoding(buffer []byte) []byte {
	buffer = binary.AppendUvarint(row.AppendBytes(buffer, g.Prefix), uint64(g.Count))
	return g.Max.AppendNumeric(g.Min.AppendNumeric(g.Sum.AppendNumeric(buffer)))
}

// Decode reads a group from the start of input and returns the rest. Prefix aliases input.
func (g *Group) Decode(input []byte) ([]byte, error) {
	decoder := row.NewDecoder(input)
	g.Prefix, g.Count = decoder.ReadBytes(), decoder.ReadInt64()
	for _, field := range [...]*schema.Value{&g.Sum, &g.Min, &g.Max} {
		var isValid bool
		if *field, isValid = schema.ReadNumeric(&decoder); !isValid {
			return nil, fmt.Errorf("decode group %.64q: invalid coefficient or scale: %w", g.Prefix, row.ErrMalformed)
		}
	}
	return decoder.GetRest("group")
}
