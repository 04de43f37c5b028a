package aggregate

import (
	"fmt"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// computeMaximum returns the maximum of the last formula, whose first operand may be kwh at index 2, over a block with varying scales.
func computeMaximum(t *testing.T, formulas []Formula) (schema.Value, error) {
	readings := parseSchema(t, "{meter:3}#{time:unix}")
	plan, err := NewPlan(&Select{Schema: readings, Formulas: formulas, Aggregates: []Aggregate{{Function: FunctionMax, Column: len(readings.Columns) + len(formulas) - 1}}})
	require.NoError(t, err)
	_, block := buildReadings(t)
	var vectors columnar.Vectors
	vectors.Reset(block, 7)
	reducer, results := NewReducer(plan), make([]schema.Value, 1)
	encoded, err := reducer.FinishPage(reducer.ReduceRun(nil, &vectors, 0, block.GetCount()))
	if err == nil {
		_, err = ReadResult(encoded, results)
	}
	return results[0], err
}

// An evaluation of each use of an operand would take 2^27 steps for each row, and exceed the test's timeout.
func TestSharedOperandIsComputedOnce(t *testing.T) {
	const additionCount = 27
	formulas := []Formula{{Operator: FormulaAdd, Left: 2, Right: 2}}
	for index := range additionCount - 1 {
		formulas = append(formulas, Formula{Operator: FormulaAdd, Left: 5 + index, Right: 5 + index})
	}
	maximum, err := computeMaximum(t, formulas)
	require.NoError(t, err)
	require.Equal(t, schema.NewNumeric(22<<additionCount, 2), maximum)
}

func TestFormulaBeyondTheNumericLimitIsAnError(t *testing.T) {
	large := func(bitCount uint) schema.Value {
		return schema.NewLargeNumeric(new(big.Int).Lsh(big.NewInt(1), bitCount), 0)
	}
	for constant, isValid := range map[schema.Value]bool{
		schema.NewNumeric(1, schema.MaxNumericDigits-2): true, schema.NewNumeric(1, schema.MaxNumericDigits-1): false, large(5990): true, large(6000): false,
	} {
		maximum, err := computeMaximum(t, []Formula{{Constant: constant}, {Operator: FormulaMultiply, Left: 2, Right: 5}})
		if isValid {
			require.NoError(t, err)
			require.Equal(t, schema.MultiplyNumerics(schema.NewNumeric(22, 2), constant), maximum)
		} else {
			require.ErrorIs(t, err, schema.ErrNumericOverflow)
		}
	}
}

// A gathered row has no key, so its failure could not end the page.
func TestFormulaOverflowNamesItsRow(t *testing.T) {
	formulas := []Formula{{Constant: schema.NewLargeNumeric(new(big.Int).Lsh(big.NewInt(1), 5990), 0)}, {Operator: FormulaMultiply, Left: 2, Right: 5}}
	reducer := NewReducer(&Plan{Select: Select{Schema: parseSchema(t, "{meter:3}#{time:unix}"), Formulas: formulas, Aggregates: []Aggregate{{Function: FunctionSum, Column: 6}}}})
	var rows []row.Row
	for index := range 20 {
		rows = append(rows, buildRow(fmt.Sprint("001#", 1792850400+900*index), fmt.Sprint("kwh=", 1<<index)))
	}
	_, err := reducer.FinishPage(reduceAsRecords(reducer, nil, rows))
	require.ErrorIs(t, err, schema.ErrNumericOverflow)
	require.Equal(t, rows[10].Key, reducer.InvalidKey)
	require.Equal(t, 10, reducer.ValidRowCount)
}
