package model

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func TestTableFollowsDataModel(t *testing.T) {
	family := []byte("f")
	set := func(timestamp int64, value string) row.Operation {
		return row.Operation{Kind: row.SetCell, Family: family, Timestamp: timestamp, Value: []byte(value)}
	}
	for name, testCase := range map[string]struct {
		operations    []row.Operation
		expectedCells []string
		expectedError error
	}{
		"equal timestamp overwrites":  {operations: []row.Operation{set(95, "a"), set(95, "b")}, expectedCells: []string{"b@95"}},
		"lowest timestamp is surplus": {operations: []row.Operation{set(93, "c"), set(92, "b"), set(91, "a")}, expectedCells: []string{"c@93", "b@92"}},
		"surplus version never returns": {
			operations:    []row.Operation{set(91, "a"), set(92, "b"), set(93, "c"), {Kind: row.DeleteColumn, Family: family, TimeRange: row.TimeRange{Start: 93}}},
			expectedCells: []string{"b@92"},
		},
		"delete hides no later write":  {operations: []row.Operation{set(99, "a"), {Kind: row.DeleteRow}, set(91, "b")}, expectedCells: []string{"b@91"}},
		"cell older than the TTL":      {operations: []row.Operation{set(89, "a"), set(90, "b")}, expectedCells: []string{"b@90"}},
		"append to a future cell":      {operations: []row.Operation{set(200, "a"), {Kind: row.Append, Family: family, Value: []byte("b")}}, expectedCells: []string{"ab@200"}},
		"rejected mutation is ignored": {operations: []row.Operation{set(95, "a"), {Kind: row.Increment, Family: family}}, expectedError: ErrRejected},
	} {
		t.Run(name, func(t *testing.T) {
			table := NewTable(&pb.Schema{Families: []*pb.Family{{Name: "f", MaxVersions: 2, TtlMicroseconds: 10}}})
			table.AdvanceClock(100)
			_, err := table.Mutate("key", &row.Mutation{Operations: testCase.operations})
			require.Equal(t, testCase.expectedError, err)
			// Removing the limits must restore nothing.
			table.SetSchema(&pb.Schema{Families: []*pb.Family{{Name: "f"}}})
			var cells []string
			for _, scanned := range table.Scan(row.Range{}, &row.Selection{}) {
				for _, cell := range scanned.Cells {
					cells = append(cells, fmt.Sprintf("%s@%d", cell.Value, cell.Timestamp))
				}
			}
			require.Equal(t, testCase.expectedCells, cells)
		})
	}
}
