package sql

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/function"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// lostBoundName is the function that stands for a vector as an array.
const lostBoundName = "vector as array"

// elementFunctions read only the elements of an array, and not its subscripts.
var elementFunctions = []string{"unnest", "_pg_expandarray", "array_to_string", "array_length"}

// isVector reports whether t is an array type such as int2vector, whose first subscript is 0.
func isVector(t *value.Type) bool { return t.Element != nil && t != t.Element.Array }

// castVector returns an expression that fails for each value, because PostgreSQL's result keeps the first subscript 0, which
// an array here lacks. castElements replaces it. It is not refused at once, because psql has it in a query without rows.
func (b *binder) castVector(vector *expression, target *value.Type) *expression {
	return b.newCall(&function.Function{Name: lostBoundName, Result: target, Call: func(*value.Context, []value.Value) value.Value {
		panic(value.Unsupportedf("%s as an array, except with ANY, ALL or unnest,", vector.resultType.SQLName))
	}}, vector)
}

// castElements is castTo for a use that ignores an array's subscripts.
func (b *binder) castElements(e *expression, target *value.Type) *expression {
	if e.operation == callOperation && e.function.Name == lostBoundName {
		e = b.castElements(e.arguments[0], e.resultType)
	}
	if isVector(e.resultType) && e.resultType != target && target.Element != nil {
		return b.newCall(function.FindCast(e.resultType, target), e)
	}
	return b.castTo(e, target)
}

// castArgument converts an argument of the function name.
func (b *binder) castArgument(name string, argument *expression, parameter *value.Type) *expression {
	if slices.Contains(elementFunctions, name) {
		return b.castElements(argument, parameter)
	}
	return b.castTo(argument, parameter)
}
