package aggregate

import (
	"math"

	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// The limits of a Select. A larger one is a row.ErrInvalid.
const (
	// MaxPredicateDepth bounds the nesting of a Predicate.
	MaxPredicateDepth = 32
	// MaxTermCount bounds the sum of the predicate nodes, columns, group keys and aggregates.
	MaxTermCount = 2048
	// MaxSelectBytes bounds the encoding of what the servers evaluate. A constant takes about its own size.
	// Constants that become key ranges do not count.
	MaxSelectBytes = 1 << 20
	// MaxConstantCount bounds the constants that do not become key ranges.
	MaxConstantCount = 32 << 10
	// MaxSortKeyCount bounds the SortKeys.
	MaxSortKeyCount = 32
	// maxFormulaCount bounds the Formulas, and maxFactorCount the columns and constants that one multiplies, and so its digits.
	maxFormulaCount, maxFactorCount = 64, 8
)

// Select reads one table through its schema. Without GroupKeys and Aggregates its result is
// rows, which have Columns, in key order.
//
// Otherwise the result is partial groups, which have GroupKeys and then Aggregates. One group may
// come in several parts, which Function.Combine adds. The parts come in the key order of their first
// rows, which lets SQL stream groups by a prefix of the key. Without matching rows there is no group.
type Select struct {
	Schema *schema.Schema
	// Formulas are further columns, whose indexes follow those of Schema.Columns.
	Formulas []Formula
	// Filter selects the rows for which it is true. The key ranges and the skip scan are derived
	// from those of its top-level conjuncts that compare a key part with constants. Nil selects all rows.
	Filter *Predicate
	// KeyFilter, unless nil, is true for each row that the caller needs. It narrows the key ranges, also by its disjunctions.
	// The servers do not get it, so it has no limit and no validation, and the result may have rows for which it is false.
	KeyFilter *Predicate

	// Columns are indexes in Schema.Columns. There may be none.
	Columns []int
	// IsReverse returns rows in descending key order.
	IsReverse bool
	// Limit, unless 0, bounds the rows.
	Limit int
	// PrefixLimit, unless 0, bounds the rows that agree in the first PrefixPartCount key parts.
	// With IsReverse and 1, the result is the last matching row of each prefix.
	PrefixLimit, PrefixPartCount int
	// SortKeys permit the servers to omit a row that TopRowCount results precede or equal in that order.
	// The others still come in key order. They exclude the two limits.
	SortKeys    []SortKey
	TopRowCount int

	GroupKeys  []Operand
	Aggregates []Aggregate

	// ChargeMemory, if set, counts the pages that the client holds, from any goroutine. A negative byteCount
	// releases them. While it returns false, the client requests only small pages that the caller needs next.
	ChargeMemory func(byteCount int) (hasRoom bool)
}

// SortKey is a term of SQL's ORDER BY.
type SortKey struct {
	Column                      int
	IsDescending, AreNullsFirst bool
}

// Formula is a numeric column that is computed as in PostgreSQL. It is NULL if an operand is.
type Formula struct {
	Operator FormulaOperator
	// Left and Right are the indexes of numeric or bigint columns outside the key, or of earlier formulas.
	Left, Right int
	// Constant is a numeric or NULL.
	Constant schema.Value
	// Scale, from 0 to 18, and Mode are those of FormulaRound, which has only Left.
	Scale int
	Mode  schema.RoundingMode
}

// FormulaOperator is the kind of a Formula. The values are part of the wire format.
type FormulaOperator uint8

// The operators of formulas.
const (
	FormulaConstant FormulaOperator = iota
	FormulaRound
	FormulaAdd
	FormulaSubtract
	FormulaMultiply
)

func (f *Formula) listOperands() []int { return []int{f.Left, f.Right}[:min(f.Operator, FormulaAdd)] }

var formulaColumn = schema.Column{Name: "a formula", Type: schema.TypeNumeric, KeyIndex: -1}

// getColumn also takes the index of a formula.
func (s *Select) getColumn(index int) *schema.Column {
	if index < len(s.Schema.Columns) {
		return &s.Schema.Columns[index]
	}
	return &formulaColumn
}

// Operand is a column, or a function of a timestamp column. It is NULL if the column is.
type Operand struct {
	// Column is an index in Schema.Columns.
	Column   int
	Function TimeFunction
	Unit     TimeUnit
	// TimeZone is a timezone.Rules.Text. A name, which earlier releases send, has each server's own rules. The default is UTC.
	TimeZone string
	// IsLocal first applies AT TIME ZONE. A resulting timestamp is the local time, as if that were UTC.
	IsLocal bool
	// Stride, which is positive, and Origin are the microseconds of TimeBin.
	Stride, Origin int64
}

// TimeFunction is a function of a timestamp. The values are part of the wire format.
type TimeFunction uint8

// The functions.
const (
	// TimeIdentity is the column, of any type unless IsLocal is set.
	TimeIdentity TimeFunction = iota
	// TimeTruncate is date_trunc(Unit, column, TimeZone), for UnitSecond to UnitYear.
	TimeTruncate
	// TimeBin is date_bin(Stride, column, Origin).
	TimeBin
	// TimeExtract is extract(Unit FROM column AT TIME ZONE TimeZone) as a bigint, for all units but UnitSecond.
	TimeExtract
	// timePeriodStart is the start of a Query's period.
	timePeriodStart
)

// TimeUnit is a unit or a field of the calendar, with PostgreSQL's name.
type TimeUnit string

// The units.
const (
	UnitSecond       TimeUnit = "second"
	UnitMinute       TimeUnit = "minute"
	UnitHour         TimeUnit = "hour"
	UnitDay          TimeUnit = "day"
	UnitWeek         TimeUnit = "week"
	UnitMonth        TimeUnit = "month"
	UnitQuarter      TimeUnit = "quarter"
	UnitYear         TimeUnit = "year"
	UnitDayOfWeek    TimeUnit = "dow"
	UnitISODayOfWeek TimeUnit = "isodow"
	UnitDayOfYear    TimeUnit = "doy"
	UnitISOYear      TimeUnit = "isoyear"
)

// Predicate is a condition with SQL's three-valued logic.
type Predicate struct {
	Operator Operator
	// Children are those of OperatorAnd and OperatorOr, which may have any number, and the one of OperatorNot.
	Children []Predicate
	// Operand is compared with Values, of which OperatorIn has any number, OperatorIsNull none,
	// and the others one. Each is NULL or has the operand's type; bigint and numeric may mix.
	Operand Operand
	Values  []schema.Value
}

// Operator is the kind of a Predicate. The values are part of the wire format.
type Operator uint8

// The operators.
const (
	OperatorAnd Operator = iota
	OperatorOr
	OperatorNot
	OperatorIsNull
	OperatorIn
	OperatorEqual
	OperatorNotEqual
	OperatorLess
	OperatorLessOrEqual
	OperatorGreater
	OperatorGreaterOrEqual
)

// Aggregate is a function of a group's rows.
type Aggregate struct {
	Function Function
	// Column is an index in Schema.Columns. FunctionCountRows ignores it.
	Column int
	// Filter, unless nil, is that of SQL's FILTER (WHERE ...).
	Filter *Predicate
}

// Function is the kind of an Aggregate. The values are part of the wire format.
type Function uint8

// The functions. The counts are bigints. The others are NULL without a value.
const (
	FunctionCountRows Function = iota
	FunctionCount
	// FunctionSum is a numeric for a bigint or a numeric, and a double for a double.
	FunctionSum
	FunctionMin
	FunctionMax
)

// OverflowedSum is a sum of doubles in which two finite parts overflowed. It is a NaN that arithmetic does not produce.
var OverflowedSum = schema.NewDouble(math.Float64frombits(0x7ffc_0f10_0f10_0f10))

// Combine returns the aggregate of two parts of a group. Either may be NULL, as before the first part.
// Of equal numerics, a minimum or maximum keeps a.
func (f Function) Combine(a, b schema.Value) schema.Value {
	switch {
	case a.IsNull():
		return b
	case b.IsNull():
		return a
	case f <= FunctionCount:
		return schema.NewBigint(a.GetInt64() + b.GetInt64())
	case f == FunctionSum && a.Type == schema.TypeDouble:
		sum := a.GetDouble() + b.GetDouble()
		if !(math.Abs(sum) <= math.MaxFloat64) && (a == OverflowedSum || b == OverflowedSum || max(math.Abs(a.GetDouble()), math.Abs(b.GetDouble())) <= math.MaxFloat64) {
			return OverflowedSum
		}
		return schema.NewDouble(sum)
	case f == FunctionSum:
		return schema.AddNumerics(a, b)
	}
	if order := schema.Compare(b, a); order != 0 && (order < 0) == (f == FunctionMin) {
		return b
	}
	return a
}
