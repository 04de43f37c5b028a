package sql

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/multigres/multigres/go/common/parser/ast"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

func getModifiers(tree *ast.TypeCast) []int64 {
	return mapSlice(getItems(tree.TypeName.Typmods), func(modifier ast.Node) int64 {
		number, err := strconv.ParseInt(getNumberText(modifier), 10, 32)
		refuseIf(err != nil, "a type modifier that is not an integer")
		return number
	})
}

// findModifier follows PostgreSQL's rules for the type modifier of tree, which was bound to bound from operands.
func findModifier(tree ast.Node, bound *expression, operands []*expression) string {
	switch tree := tree.(type) {
	case *ast.ColumnRef, *ast.ParenExpr:
		return bound.modifier
	case *ast.CollateClause:
		return combineModifiers(bound.resultType, operands...)
	case *ast.TypeCast:
		if modifiers := getModifiers(tree); len(modifiers) > 0 {
			return fmt.Sprint(append(modifiers, 0)[:2]) // numeric(5) is numeric(5, 0).
		}
	case *ast.A_Expr:
		if tree.Kind == ast.AEXPR_NULLIF {
			return bound.arguments[2].modifier
		}
	case *ast.CoalesceExpr, *ast.MinMaxExpr:
		return combineModifiers(bound.resultType, operands...)
	case *ast.ArrayExpr:
		return combineModifiers(bound.resultType.Element, operands...)
	case *ast.A_Indirection:
		return combineModifiers(bound.resultType.Array, operands[0])
	case *ast.CaseExpr:
		results := []*expression{bound.arguments[len(bound.arguments)-1]}
		for index := 1; index < len(bound.arguments); index += 2 {
			results = append(results, bound.arguments[index])
		}
		return combineModifiers(bound.resultType, results...)
	case *ast.SubLink:
		if tree.SubLinkType == ast.EXPR_SUBLINK || tree.SubLinkType == ast.ARRAY_SUBLINK {
			return bound.subquery.output.modifier
		}
	}
	return ""
}

// combineModifiers returns the modifier of a construct that yields any of expressions as resultType.
func combineModifiers(resultType *value.Type, expressions ...*expression) string {
	if len(expressions) == 0 || slices.ContainsFunc(expressions, func(e *expression) bool { return e.resultType != resultType || e.modifier != expressions[0].modifier }) {
		return ""
	}
	return expressions[0].modifier
}

func (b *builder) setModifier(e *expression, modifier string) *expression {
	if e.modifier == modifier {
		return e
	}
	if e.isSubqueryColumn { // A copy would be another column to the checks of GROUP BY.
		e = b.newOperation(coalesceOperation, e.resultType, e)
	}
	modified := *e
	modified.modifier = modifier
	return &modified
}

// newSlotFor returns a slot that receives the value of any of sources, which have one type.
func (b *builder) newSlotFor(name string, sources ...*expression) *expression {
	slot := b.newSlot(name, sources[0].resultType)
	slot.modifier = combineModifiers(slot.resultType, sources...)
	return slot
}
