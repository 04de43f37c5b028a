package function

import (
	"slices"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// FieldPrefix precedes a field's name in the name of the function behind (record).field.
const FieldPrefix = "."

// DefineBounds defines the functions that depend on the first subscript of an array type.
func DefineBounds(array, element *value.Type, first int64) {
	Define(SubscriptName, element, func(_ *value.Context, a []value.Value) value.Value {
		if elements, index := a[0].GetElements(), a[1].GetInteger()-first; index >= 0 && index < int64(len(elements)) {
			return elements[index]
		}
		return value.Null
	}, array, value.Int4)
	for name, getBound := range map[string]func(count int64) int64{
		"array_lower":  func(int64) int64 { return first },
		"array_upper":  func(count int64) int64 { return first + count - 1 },
		"array_length": func(count int64) int64 { return count },
	} {
		Define(name, value.Int4, func(_ *value.Context, a []value.Value) value.Value {
			if len(a[0].GetElements()) == 0 || a[1].GetInteger() != 1 {
				return value.Null
			}
			return value.NewInteger(getBound(int64(len(a[0].GetElements()))))
		}, array, value.Int4)
	}
	Register(Function{Name: "generate_subscripts", Parameters: []*value.Type{array, value.Int4}, Result: value.Int4,
		Generate: func(_ *value.Context, a []value.Value, emit func(value.Value) bool) {
			for index := range a[0].GetElements() {
				if a[1].GetInteger() != 1 || !emit(value.NewInteger(first+int64(index))) {
					return
				}
			}
		}})
}

func splitText(_ *value.Context, a []value.Value) value.Value {
	text, separator := a[0].GetText(), a[1].GetText()
	switch {
	case a[0].IsNull():
		return value.Null
	case text == "":
		return value.NewArray(nil)
	case separator == "" && !a[1].IsNull():
		return value.NewArray([]value.Value{a[0]})
	}
	checkTextBytes(int64(strings.Count(text, separator) * value.CountBytes(value.Null)))
	return value.NewArray(mapSlice(strings.Split(text, separator), func(part string) value.Value { return value.NewSubstring(part, text) }))
}

func init() {
	DefineBounds(AnyArray, AnyElement, 1)
	texts := value.Text.Array
	Register(Function{Name: "string_to_array", Parameters: []*value.Type{value.Text, value.Text}, Result: texts, AcceptsNulls: true, Call: splitText})
	Define("array_to_string", value.Text, func(_ *value.Context, a []value.Value) value.Value {
		return value.NewText(joinTexts(a[0].GetElements(), a[1].GetText()))
	}, texts, value.Text)
	Register(Function{Name: "||", Parameters: []*value.Type{texts, texts}, Result: texts, AcceptsNulls: true, Call: func(_ *value.Context, a []value.Value) value.Value {
		if a[0].IsNull() {
			return a[1]
		}
		checkTextBytes(int64(value.CountBytes(a...)))
		return value.NewArray(slices.Concat(a[0].GetElements(), a[1].GetElements()))
	}})
}
