package function

import (
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// CastName is the Name of every cast.
const CastName = "::"

type cast struct {
	function   *Function
	isImplicit bool
}

var casts = map[[2]*value.Type]cast{}

func newCast(from, to *value.Type, call Implementation) *Function {
	return &Function{Name: CastName, Parameters: []*value.Type{from}, Result: to, Call: call}
}

// DefineCast adds a cast. Call it while packages are initialized.
func DefineCast(from, to *value.Type, isImplicit bool, call Implementation) {
	casts[[2]*value.Type{from, to}] = cast{newCast(from, to, call), isImplicit}
}

// ReturnArgument implements a cast between types with the same representation.
func ReturnArgument(_ *value.Context, a []value.Value) value.Value { return a[0] }

// IsImplicit reports whether from converts to to without a written cast.
func IsImplicit(from, to *value.Type) bool {
	if from.Element != nil && to.Element != nil && to == to.Element.Array {
		return IsImplicit(from.Element, to.Element)
	}
	return from == to || from == value.Unknown || casts[[2]*value.Type{from, to}].isImplicit
}

// FindCast returns the conversion between two different types.
func FindCast(from, to *value.Type) *Function {
	if found, exists := casts[[2]*value.Type{from, to}]; exists {
		return found.function
	}
	if from.Element != nil && to.Element != nil {
		castElement := FindCast(from.Element, to.Element).Call
		return newCast(from, to, func(c *value.Context, a []value.Value) value.Value {
			byteCount := 0
			return value.NewArray(mapSlice(a[0].GetElements(), func(element value.Value) value.Value {
				if c.CheckCanceled(); !element.IsNull() {
					element = castElement(c, []value.Value{element})
				}
				byteCount += value.CountBytes(element)
				c.RequireMemory(byteCount)
				return element
			}))
		})
	}
	if from.Category != value.StringCategory && to.Category != value.StringCategory {
		panic(value.Unsupportedf("a cast from %s to %s", from, to))
	}
	return newCast(from, to, func(c *value.Context, a []value.Value) value.Value { return to.Parse(c, from.Format(c, a[0])) })
}

// NewFormatter returns the conversion of an argument for a parameter of type AnyFormatted.
func NewFormatter(from *value.Type) *Function {
	return &Function{Name: "format", Result: value.Text, Call: func(c *value.Context, a []value.Value) value.Value {
		return value.NewText(from.Format(c, a[0]))
	}}
}

// FindModifier returns the function that applies the modifiers of a type such as numeric(10,2).
// They follow the value as its arguments.
func FindModifier(to *value.Type, modifiers []int64) *Function {
	modifier := &Function{Name: to.Name, Result: to}
	switch {
	case to == value.Numeric && len(modifiers) == 2 && modifiers[0] >= 1 && modifiers[0] <= 1000 && modifiers[1] >= 0 && modifiers[1] <= modifiers[0]:
		modifier.Call = func(_ *value.Context, a []value.Value) value.Value {
			rounded := value.RoundNumeric(a[0], a[2].GetInteger(), schema.RoundHalfAway)
			if !value.IsZeroNumeric(value.RoundNumeric(rounded, a[2].GetInteger()-a[1].GetInteger(), schema.RoundTowardZero)) {
				panic(value.Errorf(value.NumericValueOutOfRange, "numeric field overflow for precision %d and scale %d", a[1].GetInteger(), a[2].GetInteger()))
			}
			return rounded
		}
	case to == value.Varchar && len(modifiers) == 1 && modifiers[0] >= 1 && modifiers[0] <= 10<<20:
		modifier.Call = func(_ *value.Context, a []value.Value) value.Value {
			return value.NewSubstring(sliceCharacters(a[0].GetText(), 0, a[1].GetInteger()), a[0].GetText())
		}
	default:
		panic(value.Unsupportedf("type %s with the modifiers %v", to, modifiers))
	}
	return modifier
}

// sliceCharacters returns the characters from start to before end. Both may be outside text.
func sliceCharacters(text string, start, end int64) string {
	findOffset := func(characterCount int64) (offset int) {
		for ; characterCount > 0 && offset < len(text); characterCount-- {
			_, byteCount := utf8.DecodeRuneInString(text[offset:])
			offset += byteCount
		}
		return offset
	}
	return text[findOffset(min(start, end)):findOffset(end)]
}

var integerTypes = []*value.Type{value.Int2, value.Int4, value.Int8}

// AreDifferentIntegers reports whether PostgreSQL has operators for a and b where this package casts one to the other.
func AreDifferentIntegers(a, b *value.Type) bool {
	return a != b && slices.Contains(integerTypes, a) && slices.Contains(integerTypes, b)
}

func init() {
	for _, integer := range integerTypes {
		for _, from := range integerTypes {
			DefineCast(from, integer, from.Size < integer.Size, func(_ *value.Context, a []value.Value) value.Value {
				return integer.CheckInteger(a[0].GetInteger())
			})
		}
		DefineCast(integer, value.Numeric, true, func(_ *value.Context, a []value.Value) value.Value { return value.NewNumeric(a[0].GetInteger(), 0) })
		DefineCast(integer, value.Float8, true, func(_ *value.Context, a []value.Value) value.Value { return value.NewFloat(float64(a[0].GetInteger())) })
		DefineCast(value.Numeric, integer, false, func(_ *value.Context, a []value.Value) value.Value {
			rounded, fits := value.RoundToInteger(a[0])
			if !fits {
				panic(integer.NewRangeError())
			}
			return integer.CheckInteger(rounded)
		})
		DefineCast(value.Float8, integer, false, func(_ *value.Context, a []value.Value) value.Value {
			rounded := math.RoundToEven(a[0].GetFloat())
			if !(rounded >= -(1<<63) && rounded < 1<<63) {
				panic(integer.NewRangeError())
			}
			return integer.CheckInteger(int64(rounded))
		})
	}
	DefineCast(value.Numeric, value.Float8, true, func(c *value.Context, a []value.Value) value.Value {
		if float, isNearest := value.RoundToFloat(a[0]); isNearest {
			return value.NewFloat(float)
		}
		return value.Float8.Parse(c, value.Numeric.Format(c, a[0]))
	})
	DefineCast(value.Float8, value.Numeric, false, func(c *value.Context, a []value.Value) value.Value {
		return value.Numeric.Parse(c, strconv.FormatFloat(a[0].GetFloat(), 'g', 15, 64))
	})
	DefineCast(value.Float4, value.Float8, true, ReturnArgument)
	for _, exact := range append(integerTypes, value.Numeric) {
		DefineCast(exact, value.Float4, false, func(c *value.Context, a []value.Value) value.Value {
			return value.Float4.Parse(c, exact.Format(c, a[0]))
		})
	}
	DefineCast(value.Float8, value.Float4, false, func(_ *value.Context, a []value.Value) value.Value {
		return checkFloat(float64(float32(a[0].GetFloat())), a[0].GetFloat(), 0, a[0].GetFloat() == 0)
	})
	Define("+ - * /", value.Float4, nil, value.Float4, value.Float4)
	Define("+ - abs sum", value.Float4, nil, value.Float4)
	DefineCast(value.Boolean, value.Int4, false, ReturnArgument)
	DefineCast(value.Int4, value.Boolean, false, func(_ *value.Context, a []value.Value) value.Value { return value.NewBoolean(a[0].IsTrue()) })
	for _, text := range []*value.Type{value.Text, value.Varchar} {
		DefineCast(value.Boolean, text, false, func(_ *value.Context, a []value.Value) value.Value {
			return value.NewText(strconv.FormatBool(a[0].IsTrue()))
		})
		DefineCast(text, value.Name, true, func(c *value.Context, a []value.Value) value.Value { return value.Name.Parse(c, a[0].GetText()) })
	}
	DefineCast(value.Text, value.Varchar, true, ReturnArgument)
	DefineCast(value.Varchar, value.Text, true, ReturnArgument)
	DefineCast(value.Name, value.Text, true, ReturnArgument)
}
