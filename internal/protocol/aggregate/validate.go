package aggregate

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// maxBinMicroseconds, about 30,000 years, keeps the arithmetic of TimeBin within 64 bits.
const maxBinMicroseconds = 1e18

var (
	errTooDeep      = fmt.Errorf("a predicate is nested over %d deep", MaxPredicateDepth)
	errTooManyTerms = fmt.Errorf("it has over %d predicates, columns, group keys and aggregates", MaxTermCount)
	truncatedUnits  = []TimeUnit{UnitSecond, UnitMinute, UnitHour, UnitDay, UnitWeek, UnitMonth, UnitQuarter, UnitYear}
)

// validator keeps the first error.
type validator struct {
	*Select
	termCount int
	err       error
}

func (v *validator) require(isValid bool, message string) bool {
	if !isValid && v.err == nil {
		v.err = errors.New(message)
	}
	return v.err == nil
}

// Validate checks the types and the limits. Its errors are row.ErrInvalid.
func (s *Select) Validate() error {
	v := validator{Select: s, termCount: len(s.Columns) + len(s.GroupKeys) + len(s.Aggregates)}
	if v.require(s.Schema != nil, "the table has no schema; set one with `regiondb table schema`") {
		v.err = ValidateFormulas(s.Schema, s.Formulas)
		v.require(len(s.SortKeys) == 0 || len(s.SortKeys) <= MaxSortKeyCount && s.TopRowCount > 0 && s.Limit == 0 && s.PrefixLimit == 0 && !s.hasGroups(),
			"there are too many sort keys, or they have no TopRowCount, another limit or groups")
		for _, key := range s.SortKeys {
			v.checkOperand(&Operand{Column: key.Column})
		}
		v.require(s.Limit >= 0 && s.PrefixLimit >= 0, "a limit is negative")
		v.require(s.PrefixLimit == 0 || s.PrefixPartCount >= 0 && s.PrefixPartCount <= len(s.Schema.KeyParts), "PrefixPartCount is not a number of key parts")
		v.require(!s.hasGroups() || len(s.Columns)+s.Limit+s.PrefixLimit == 0 && !s.IsReverse, "groups can have no columns, order or limit")
		v.checkPredicate(s.Filter, 1)
		for _, column := range s.Columns {
			v.checkOperand(&Operand{Column: column})
		}
		for index := range s.GroupKeys {
			v.checkOperand(&s.GroupKeys[index])
		}
		for _, aggregate := range s.Aggregates {
			v.require(aggregate.Function <= FunctionMax, "an aggregate's function is unknown")
			if v.checkPredicate(aggregate.Filter, 1); aggregate.Function != FunctionCountRows {
				columnType := v.checkOperand(&Operand{Column: aggregate.Column})
				v.require(aggregate.Function != FunctionSum || isExact(columnType) || columnType == schema.TypeDouble, "a sum needs a bigint, a numeric or a double")
			}
		}
	}
	if v.err == nil && v.termCount > MaxTermCount {
		v.err = errTooManyTerms
	}
	return markInvalid(v.err)
}

// ValidateFormulas checks the Formulas of a Select.
func ValidateFormulas(table *schema.Schema, formulas []Formula) error {
	var v validator
	var factorCounts [maxFormulaCount]int
	for index := 0; v.require(len(formulas) <= maxFormulaCount, "there are too many formulas") && index < len(formulas); index++ {
		f := &formulas[index]
		v.require(f.Operator <= FormulaMultiply && f.Mode <= schema.RoundCeiling && f.Scale >= 0 && f.Scale <= maxFormulaScale &&
			(f.Constant.IsNull() || f.Constant.Type == schema.TypeNumeric), "a formula's operator, rounding or constant is invalid")
		factorCounts[index] = convertFlag(f.Operator == FormulaConstant)
		for _, column := range f.listOperands() {
			factorCount, formulaIndex := 1, column-len(table.Columns)
			if v.require(column >= 0 && formulaIndex < index && (formulaIndex >= 0 || table.Columns[column].KeyIndex < 0 && isExact(table.Columns[column].Type)),
				"an operand of a formula is neither a numeric or bigint outside the key, nor an earlier formula") && formulaIndex >= 0 {
				factorCount = factorCounts[formulaIndex]
			}
			factorCounts[index] = max(factorCounts[index], factorCount+factorCounts[index]*convertFlag(f.Operator == FormulaMultiply))
		}
		v.require(factorCounts[index] <= maxFactorCount, "a formula has too many factors")
	}
	return v.err
}

func markInvalid(err error) error {
	if err == nil || errors.Is(err, row.ErrInvalid) {
		return err
	}
	return fmt.Errorf("query: %w: %w", err, row.ErrInvalid)
}

func (s *Select) hasGroups() bool { return len(s.GroupKeys)+len(s.Aggregates) > 0 }

func isExact(valueType schema.Type) bool {
	return valueType == schema.TypeBigint || valueType == schema.TypeNumeric
}

// checkOperand returns the type of the result.
func (v *validator) checkOperand(o *Operand) schema.Type {
	if !v.require(o.Column >= 0 && o.Column < len(v.Schema.Columns)+len(v.Formulas), "a column's index is outside the schema") {
		return schema.TypeNull
	}
	columnType := v.getColumn(o.Column).Type
	if o.isColumn() || !v.require(columnType == schema.TypeTimestamp && o.Function <= TimeExtract, "a time function is unknown, or its column is not a timestamp") {
		return columnType
	}
	_, v.err = loadRules(o.TimeZone)
	switch o.Function {
	case TimeTruncate:
		v.require(slices.Contains(truncatedUnits, o.Unit), "the unit of a truncation is not one from second to year")
	case TimeBin:
		v.require(o.Stride > 0 && o.Stride <= maxBinMicroseconds && o.Origin >= -maxBinMicroseconds && o.Origin <= maxBinMicroseconds, "a bin's stride or origin is out of range")
	case TimeExtract:
		v.require(o.Unit == UnitMinute || o.Unit == UnitHour || DayFields[o.Unit] != nil, "the extracted field is unknown")
		return schema.TypeBigint
	}
	return columnType
}

func (v *validator) checkPredicate(p *Predicate, depth int) {
	if p == nil || v.err != nil {
		return
	}
	if v.termCount++; depth > MaxPredicateDepth {
		v.err = errTooDeep
		return
	}
	if p.Operator <= OperatorNot {
		v.require(p.Operator != OperatorNot || len(p.Children) == 1, "NOT needs one predicate")
		for index := range p.Children {
			v.checkPredicate(&p.Children[index], depth+1)
		}
		return
	}
	v.require(p.Operator <= OperatorIn || p.Operator <= OperatorGreaterOrEqual && len(p.Values) == 1, "an operator is unknown, or has not exactly one constant")
	operandType := v.checkOperand(&p.Operand)
	for _, value := range p.Values {
		v.require(value.IsNull() || value.Type == operandType || isExact(value.Type) && isExact(operandType), "a constant has another type than its operand")
	}
}
