package sql

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/multigres/multigres/go/common/parser/ast"
)

// unknownModifier is the expression.modifier of a construct that may keep an operand's.
const unknownModifier = "unknown"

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
	case *ast.TypeCast:
		if modifiers := getModifiers(tree); len(modifiers) > 0 {
			return fmt.Sprint(append(modifiers, 0)[:2]) // numeric(5) is numeric(5, 0).
		}
		if _, isArray := removeParentheses(tree.Arg).(*ast.ArrayExpr); !isArray {
			return ""
		}
	case *ast.FuncCall:
		return ""
	case *ast.A_Expr:
		if tree.Kind != ast.AEXPR_NULLIF {
			return ""
		}
	case *ast.CoalesceExpr, *ast.MinMaxExpr:
		return combineModifiers(operands...)
	case *ast.SubLink:
		if bound.subquery != nil && bound.subquery.output != nil {
			operands = []*expression{bound.subquery.output}
		}
	}
	if slices.ContainsFunc(operands, func(operand *expression) bool {
		return operand.modifier != "" && cmp.Or(operand.resultType.Element, operand.resultType) == cmp.Or(bound.resultType.Element, bound.resultType)
	}) {
		return unknownModifier
	}
	return ""
}

// combineModifiers returns the modifier of a construct that yields any of expressions.
func combineModifiers(expressions ...*expression) (common string) {
	isKnown := true
	for _, e := range expressions {
		switch {
		case e.modifier == unknownModifier:
			isKnown = false
		case e.modifier == "" || common != "" && e.modifier != common:
			return ""
		default:
			common = e.modifier
		}
	}
	if !isKnown {
		return unknownModifier
	}
	return common
}

func withModifier(e *expression, modifier string) *expression {
	if e.modifier == modifier {
		return e
	}
	modified := *e
	modified.modifier = modifier
	return &modified
}

// newSlotFor returns a slot that receives the value of any of sources, which have one type.
func (b *builder) newSlotFor(name string, sources ...*expression) *expression {
	slot := b.newSlot(name, sources[0].resultType)
	slot.modifier = combineModifiers(sources...)
	return slot
}
