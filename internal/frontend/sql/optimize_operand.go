package sql

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/function"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
	"github.com/kobalt-grid/regiondb/internal/protocol/timezone"
)

// sessionZone stands for the time zone at execution in serverOperand.TimeZone.
const sessionZone = "session"

// A serverOperand is an expression that the servers can compute.
type serverOperand struct {
	aggregate.Operand
	// storedType is the type of the servers' result, and output has the expression's type.
	storedType schema.Type
	output     *expression
}

func (o *serverOperand) buildOperand(x *execution) aggregate.Operand {
	operand := o.Operand
	if operand.TimeZone == sessionZone {
		operand.TimeZone = x.Location.String()
	}
	if operand.Function == aggregate.TimeBin && !operand.IsLocal {
		operand.TimeZone = ""
	} else if operand.TimeZone != "" {
		zone, _ := timezone.LoadZone(operand.TimeZone) // value.FindLocation has loaded it.
		operand.TimeZone = zone.Rules.Text
	}
	return operand
}

func (o *serverOperand) convertResult(stored schema.Value) value.Value {
	switch resultType := o.output.resultType; {
	case stored.IsNull():
	case resultType == value.Date:
		return value.NewInteger(stored.GetInt64() / value.Day)
	case resultType == value.Numeric && o.storedType == schema.TypeBigint:
		return value.NewNumeric(stored.GetInt64(), 0)
	case resultType == value.Float8 && o.storedType == schema.TypeBigint:
		return value.NewFloat(float64(stored.GetInt64()))
	}
	return value.ConvertFromStored(stored)
}

func (o *serverOperand) convertConstant(constant value.Value) schema.Value {
	if o.output.resultType == value.Date && !constant.IsNull() {
		return schema.NewTimestamp(constant.GetInteger() * value.Day)
	}
	return constant.ConvertToStored(o.storedType)
}

// truncationLengths holds the greatest length of each unit that the servers truncate to.
var truncationLengths = map[aggregate.TimeUnit]int64{
	"second": value.Second, "minute": value.Minute, "hour": value.Hour, "day": value.Day, "week": 7 * value.Day,
	"month": 31 * value.Day, "quarter": 92 * value.Day, "year": 366 * value.Day,
}

// compileOperand returns nil if the servers cannot compute e.
func (n *scanNode) compileOperand(e *expression) *serverOperand {
	if column := n.findColumn(e); column >= 0 {
		return &serverOperand{aggregate.Operand{Column: column}, n.schema.Columns[column].Type, e}
	}
	if column := n.compileColumn(e); column >= 0 {
		return &serverOperand{aggregate.Operand{Column: column}, schema.TypeNumeric, e}
	}
	if e.operation != callOperation || len(e.arguments) == 0 {
		return nil
	}
	sourceIndex := min(1, len(e.arguments)-1)
	for index, argument := range e.arguments {
		if index != sourceIndex && (argument.operation != literalOperation || argument.literal.IsNull()) {
			return nil
		}
	}
	o := n.compileOperand(e.arguments[sourceIndex])
	if o == nil || o.Function != aggregate.TimeIdentity && o.storedType != schema.TypeBigint {
		return nil
	}
	name, first, source := e.function.Name, e.arguments[0].literal, o.output.resultType
	if o.output = e; o.storedType != schema.TypeTimestamp {
		isExactCast := source == value.Int8 && e.resultType == value.Numeric || o.Function == aggregate.TimeExtract && (e.resultType == value.Int4 || e.resultType == value.Int8)
		if name == function.CastName && isExactCast {
			return o
		}
		return nil
	}
	if !o.IsLocal {
		o.TimeZone = sessionZone
	}
	switch unit := aggregate.TimeUnit(function.GetUnitName(first)); {
	case name == "timezone" && !o.IsLocal:
		o.IsLocal, o.TimeZone = true, value.FindLocation(first.GetText()).String()
	case name == function.CastName && e.resultType == value.Timestamp:
		o.IsLocal = true
	case (name == function.CastName || name == "date") && e.resultType == value.Date:
		o.IsLocal, o.Function, o.Unit = true, aggregate.TimeTruncate, aggregate.UnitDay
	case name == "date_trunc" && truncationLengths[unit] > 0:
		if o.Function, o.Unit = aggregate.TimeTruncate, unit; len(e.arguments) == 3 {
			o.TimeZone = value.FindLocation(e.arguments[2].literal.GetText()).String()
		}
	case name == "date_bin":
		o.Function, o.Stride, o.Origin = aggregate.TimeBin, function.GetStride(first), e.arguments[2].literal.GetInteger()
	case (name == "extract" || name == "date_part") && unit != "second" && (truncationLengths[unit] > 0 || slices.Contains([]aggregate.TimeUnit{"dow", "isodow", "doy", "isoyear"}, unit)):
		o.Function, o.Unit, o.IsLocal, o.storedType = aggregate.TimeExtract, unit, false, schema.TypeBigint
	default:
		return nil
	}
	return o
}
