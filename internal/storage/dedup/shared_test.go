package dedup

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func TestClonesShareOnlyTheEarlierIDsAndTheirMemory(t *testing.T) {
	const now = 1 << 50
	newID := func(number byte) (id row.RequestID) {
		binary.BigEndian.PutUint64(id[:], now)
		id[15] = number
		return id
	}
	addID := func(table *Table, number byte) { table.AddEntry(NewEntry(newID(number), Result{number})) }
	listIDs := func(table *Table) (numbers []byte) {
		for number := range byte(8) {
			result, isApplied, err := table.FindResult(newID(number), now)
			require.NoError(t, err)
			if isApplied {
				require.Equal(t, Result{number}, result)
				numbers = append(numbers, number)
			}
		}
		return numbers
	}
	measureTable := func(table *Table) int64 { return table.ExpireEntries(0, Window, now) }

	var parent Table
	addID(&parent, 1)
	sizeBytes := measureTable(&parent)
	left := parent.Clone()
	require.Equal(t, sizeBytes, measureTable(&parent)+measureTable(&left))
	addID(&parent, 2)
	addID(&left, 3)
	nested := left.Clone()
	addID(&nested, 4)
	require.Equal(t, []byte{1, 2}, listIDs(&parent))
	require.Equal(t, []byte{1, 3}, listIDs(&left))
	require.Equal(t, []byte{1, 3, 4}, listIDs(&nested))

	parent.Reset()
	require.Zero(t, left.ExpireEntries(2*Window, Window, now+(2*Window+time.Minute).Microseconds()))
	require.Equal(t, []byte{1, 3, 4}, listIDs(&nested))
	require.Equal(t, 3*sizeBytes, measureTable(&nested))
}
