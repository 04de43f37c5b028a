package sql

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/function"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// A serverFormula is arithmetic on numerics that the servers compute as a further column. It fails only on a result of over 1,800 digits.
type serverFormula struct {
	aggregate.Formula
	source *expression
}

var formulasByName = map[string]aggregate.Formula{
	"+": {Operator: aggregate.FormulaAdd}, "-": {Operator: aggregate.FormulaSubtract}, "*": {Operator: aggregate.FormulaMultiply},
	"round": {Operator: aggregate.FormulaRound, Mode: schema.RoundHalfAway}, "trunc": {Operator: aggregate.FormulaRound, Mode: schema.RoundTowardZero},
	"floor": {Operator: aggregate.FormulaRound, Mode: schema.RoundFloor}, "ceil": {Operator: aggregate.FormulaRound, Mode: schema.RoundCeiling},
	"ceiling": {Operator: aggregate.FormulaRound, Mode: schema.RoundCeiling},
}

// maxFormulaSize bounds the expression of a formula, and so the time to try each part of a larger one.
const maxFormulaSize = 64

// compileColumn returns the index of the column or the formula that is e, or -1.
func (n *scanNode) compileColumn(e *expression) int {
	if column := n.findColumn(e); column >= 0 || e.isConstant || e.size > maxFormulaSize {
		return column
	}
	previousCount := len(n.formulas)
	column := n.addFormula(e)
	if column < 0 || len(n.formulas) > previousCount && aggregate.ValidateFormulas(n.schema, mapSlice(n.formulas, func(f serverFormula) aggregate.Formula { return f.Formula })) != nil {
		n.formulas = n.formulas[:previousCount]
		return -1
	}
	return column
}

// addFormula returns the index of the numeric e among the columns and formulas, or -1.
func (n *scanNode) addFormula(e *expression) int {
	if index := slices.IndexFunc(n.formulas, func(f serverFormula) bool { return isEqual(f.source, e) }); index >= 0 {
		return len(n.columns) + index
	}
	var formula aggregate.Formula
	// A literal is evaluated before any row anyway. Any other constant could fail although a CASE guards it.
	isKnown := e.isLiteral || isParameter(e) || isIntegerCast(e) && isParameter(e.arguments[0])
	if !e.isConstant && e.operation == callOperation {
		formula, isKnown = formulasByName[e.function.Name]
	}
	switch {
	case !isKnown || e.resultType != value.Numeric:
		return -1
	case e.isConstant:
	case formula.Operator == aggregate.FormulaRound:
		if formula.Left = n.addFormulaOperand(e.arguments[0]); len(e.arguments) > 1 {
			if formula.Scale = int(e.arguments[1].literal.GetInteger()); e.arguments[1].operation != literalOperation || e.isAlwaysNull {
				return -1
			}
		}
	case len(e.arguments) == 2:
		formula.Left, formula.Right = n.addFormulaOperand(e.arguments[0]), n.addFormulaOperand(e.arguments[1])
	default:
		return -1
	}
	n.formulas = append(slices.Clip(n.formulas), serverFormula{formula, e}) // A copy of the scan may share the slice.
	return len(n.columns) + len(n.formulas) - 1
}

func isParameter(e *expression) bool { return e.isConstant && e.operation == slotOperation }

func isIntegerCast(e *expression) bool {
	return e.isCallOf(function.CastName) && len(e.arguments) == 1 && slices.Contains([]*value.Type{value.Int2, value.Int4, value.Int8}, e.arguments[0].resultType)
}

// addFormulaOperand may return an index that ValidateFormulas refuses.
func (n *scanNode) addFormulaOperand(e *expression) int {
	if isIntegerCast(e) && !e.isConstant {
		return n.findColumn(e.arguments[0])
	}
	if column := n.findColumn(e); column >= 0 {
		return column
	}
	return n.addFormula(e)
}

// getColumnExpression takes a result of compileColumn.
func (n *scanNode) getColumnExpression(column int) *expression {
	if column < len(n.columns) {
		return n.columns[column]
	}
	return n.formulas[column-len(n.columns)].source
}

func (n *scanNode) buildFormulas(x *execution) []aggregate.Formula {
	return mapSlice(n.formulas, func(formula serverFormula) aggregate.Formula {
		if formula.Operator == aggregate.FormulaConstant {
			formula.Constant = x.evaluate(formula.source).ConvertToStored(schema.TypeNumeric)
		}
		return formula.Formula
	})
}
