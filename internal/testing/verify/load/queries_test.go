package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueryResultsAreCheckedAgainstWrites(t *testing.T) {
	// The query lasts from 10 to 20. Row 0 was overwritten before it, row 1 is overwritten during it,
	// row 2 has a deletion with an unknown outcome, and row 3 is inserted after it.
	r := &readings{}
	r.writes[0] = []readingWrite{{100, 1, 2, false}, {101, 3, 4, false}}
	r.writes[1] = []readingWrite{{2000, 1, 2, false}, {2001, 9, 15, false}}
	r.writes[2] = []readingWrite{{30, 1, 2, false}, {0, 3, notAcknowledged, false}}
	r.writes[3] = []readingWrite{{}, {400, 21, 22, false}}
	rows := queryShape{meters: [2]int{0, 1}, times: [2]int{0, 4}, metersPerGroup: 1, timesPerGroup: 1, order: 1}
	total, latest := rows, rows
	total.timesPerGroup, latest.isLatestOnly = timeCount, true
	first, second, third := queryResult{0, 1, 101, 101}, queryResult{1, 1, 2000, 2000}, queryResult{2, 1, 30, 30}
	for name, testCase := range map[string]struct {
		shape   queryShape
		results []queryResult
		isRight bool
	}{
		"states before the concurrent writes": {rows, []queryResult{first, second, third}, true},
		"states after the concurrent writes":  {rows, []queryResult{first, {1, 1, 2001, 2001}}, true},
		"omitted row":                         {rows, []queryResult{first, third}, false},
		"repeated row":                        {rows, []queryResult{first, second, second}, false},
		"wrong order":                         {rows, []queryResult{second, first}, false},
		"overwritten value":                   {rows, []queryResult{{0, 1, 100, 100}, second}, false},
		"partial update":                      {rows, []queryResult{first, {1, 1, 2000, 2001}}, false},
		"later write":                         {rows, []queryResult{first, second, {3, 1, 400, 400}}, false},
		"row outside the selection":           {rows, []queryResult{first, second, {4, 1, 1, 1}}, false},
		"last row":                            {latest, []queryResult{second}, true},
		"earlier row as the last":             {latest, []queryResult{first}, false},
		"two last rows":                       {latest, []queryResult{second, third}, false},
		"lowest total":                        {total, []queryResult{{0, 2, 2101, 2101}}, true},
		"highest total":                       {total, []queryResult{{0, 3, 2132, -1}}, true},
		"sum too low":                         {total, []queryResult{{0, 2, 2100, 2100}}, false},
		"sum too high":                        {total, []queryResult{{0, 3, 2133, 2133}}, false},
		"count too high":                      {total, []queryResult{{0, 4, -1, -1}}, false},
		"omitted group":                       {total, nil, false},
	} {
		if err := r.checkResults(testCase.shape, testCase.results, 10, 20); testCase.isRight {
			require.NoError(t, err, name)
		} else {
			require.ErrorIs(t, err, errWrongAnswer, name)
		}
	}
}

func TestExpiryIsNeitherEarlyNorLateNorUndone(t *testing.T) {
	r := &readings{}
	r.writes[0] = []readingWrite{{100, 1, 2, false}, {0, 10, 20, true}}
	shape, present := queryShape{meters: [2]int{0, 1}, times: [2]int{0, 1}, metersPerGroup: 1, timesPerGroup: 1}, []queryResult{{0, 1, 100, 100}}
	require.ErrorIs(t, r.checkResults(shape, nil, 8, 9), errWrongAnswer)
	require.ErrorIs(t, r.checkResults(shape, present, 21, 22), errWrongAnswer)
	require.NoError(t, r.checkResults(shape, present, 15, 16))
	r.raisedPeriods = [][2]time.Duration{{3, 5}, {19, 25}, {26, notAcknowledged}}
	require.NoError(t, r.checkResults(shape, present, 24, 25))
	require.ErrorIs(t, r.checkResults(shape, present, 27, 28), errWrongAnswer)
	require.NoError(t, r.checkResults(shape, nil, 12, 14))
	require.NoError(t, r.checkResults(shape, present, 13, 16))
	require.ErrorIs(t, r.checkResults(shape, present, 15, 16), errWrongAnswer)
}
