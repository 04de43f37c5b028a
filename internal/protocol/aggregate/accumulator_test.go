package aggregate

import (
	"fmt"
	"math"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

func TestSumNumbersReportsTheMagnitudeOfSelectedNumbers(t *testing.T) {
	for _, large := range []int64{math.MinInt64, -maxSummedMagnitude - 2, maxSummedMagnitude + 1} {
		numbers := []int64{1, large, -1, large, 2}
		for _, mask := range [][]uint8{nil, {1, 1, 0, 1, 1}, {1, 0, 1, 0, 1}} {
			_, magnitude, _ := sumNumbers(numbers, mask, span{end: 5})
			require.Equal(t, mask == nil || mask[1] == 1, magnitude > maxSummedMagnitude, "numbers %v, mask %v", numbers, mask)
		}
	}
}

func TestLoadCurveSumsNumbersOfAnySize(t *testing.T) {
	const meterCount, readingCount = 40, 32
	for _, kwh := range []int64{maxWindowAddend, 1e18 - 1, -1e18 + 1} {
		reducer := NewReducer(&Plan{Select: Select{
			Schema: parseSchema(t, "{meter:3}#{time:unix}"), GroupKeys: []Operand{{Column: 1}}, Aggregates: []Aggregate{{Function: FunctionSum, Column: 2}},
		}})
		var rows []row.Row
		for index := range meterCount * readingCount {
			rows = append(rows, buildRow(fmt.Sprintf("%03d#%d", index/readingCount, 1792850400+900*(index%readingCount)), fmt.Sprint("kwh=", kwh)))
		}
		encoded, err := reducer.FinishPage(reduceAsRecords(reducer, nil, rows))
		for values, index := make([]schema.Value, 2), 0; index < readingCount; index++ {
			require.NoError(t, err)
			encoded, err = ReadResult(encoded, values)
			require.Equal(t, new(big.Int).Mul(big.NewInt(kwh), big.NewInt(meterCount)).String(), values[1].String())
		}
	}
}

func TestLoadCurveOfEachKeyPrefixHasItsOwnSums(t *testing.T) {
	const meterCount, readingCount = 5, 32
	reducer := NewReducer(&Plan{Select: Select{
		Schema: parseSchema(t, "{quality}#{meter:3}#{time:unix}"), GroupKeys: []Operand{{Column: 3}, {Column: 1}}, Aggregates: []Aggregate{{Function: FunctionSum, Column: 2}},
	}})
	var rows []row.Row
	for index := range 2 * meterCount * readingCount {
		prefix := 1 + index/(meterCount*readingCount)
		rows = append(rows, buildRow(fmt.Sprintf("%d#%03d#%d", prefix, index/readingCount, 1792850400+900*(index%readingCount)), fmt.Sprint("kwh=", prefix)))
	}
	encoded, err := reducer.FinishPage(reduceAsRecords(reducer, nil, rows))
	require.NoError(t, err)
	for values, index := make([]schema.Value, 3), 0; index < 2*readingCount; index++ {
		encoded, err = ReadResult(encoded, values)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(meterCount*(1+index/readingCount)), values[2].String(), "group %v", values[:2])
	}
}
