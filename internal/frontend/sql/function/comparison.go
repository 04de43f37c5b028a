package function

import "github.com/kobalt-grid/regiondb/internal/frontend/sql/value"

// comparisons holds each operator's result for less, equal and greater.
var comparisons = map[string][3]bool{
	"<": {true, false, false}, "<=": {true, true, false}, "=": {false, true, false},
	"<>": {true, false, true}, ">=": {false, true, true}, ">": {false, false, true},
}

// IsComparison reports whether name is one of the six comparison operators.
func IsComparison(name string) bool { return comparisons[name] != [3]bool{} }

// DefineComparisons defines the comparison operators of a type, by value.Compare.
func DefineComparisons(operand *value.Type) {
	for name, results := range comparisons {
		Define(name, value.Boolean, func(_ *value.Context, a []value.Value) value.Value {
			return value.NewBoolean(results[1+value.Compare(a[0], a[1])])
		}, operand, operand)
	}
}

func init() {
	for _, operand := range []*value.Type{
		value.Boolean, value.Bytea, value.Text, value.Int2, value.Int4, value.Int8, value.Numeric, value.Float4, value.Float8,
		value.Date, value.Time, value.Timestamp, value.Timestamptz, value.IntervalType,
	} {
		DefineComparisons(operand)
	}
}
