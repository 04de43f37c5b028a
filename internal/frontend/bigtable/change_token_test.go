package bigtable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

// Applications store tokens, so this one must stay unchanged.
func TestContinuationTokenOfVersion1IsReadable(t *testing.T) {
	cursor, err := decodeToken("AawCBwFhAW34xNG6hpKZAwIBeo3F0bqGkpkDAA")
	require.NoError(t, err)
	require.Equal(t, client.ChangeCursor{ClusterID: 300, TableID: 7, Positions: []client.ChangePosition{
		{Keys: client.Range{Start: []byte("a"), End: []byte("m")}, Time: 1799421231915640, Index: 2},
		{Keys: client.Range{Start: []byte("m"), End: []byte("z")}, Time: 1799421231915661},
	}}, cursor)
}

// After a plain declare-gone, a region refuses the times between its last record and its recovery.
func TestTokenAdvancesOnlyTheRangesOfSentChanges(t *testing.T) {
	newCursor := func(leftTime int64, leftIndex uint64, rightTime int64) client.ChangeCursor {
		return client.ChangeCursor{Positions: []client.ChangePosition{
			{Keys: client.Range{End: []byte("m")}, Time: leftTime, Index: leftIndex}, {Keys: client.Range{Start: []byte("m")}, Time: rightTime},
		}}
	}
	batch := &client.ChangeBatch{Cursor: newCursor(90, 0, 91), Changes: []client.Change{{Key: []byte("a"), Time: 20}, {Key: []byte("x"), Time: 80}}}
	require.Equal(t, encodeToken(newCursor(19, 1, 11)), encodeToken(findCursorAfter(newCursor(10, 0, 11), batch, 0)))
}

func TestCursorBeforeABatchSkipsOnlyTimesWithoutChanges(t *testing.T) {
	newPosition := func(start, end string, time int64) client.ChangePosition {
		return client.ChangePosition{Keys: client.Range{Start: []byte(start), End: []byte(end)}, Time: time}
	}
	// The regions on both sides of "c" have merged, and the change of "d" at time 30 was already sent.
	previous := client.ChangeCursor{Positions: []client.ChangePosition{newPosition("", "c", 10), newPosition("c", "m", 30), newPosition("m", "", 11)}}
	batch := &client.ChangeBatch{
		Cursor:  client.ChangeCursor{Positions: []client.ChangePosition{newPosition("", "m", 90), newPosition("m", "t", 91), newPosition("t", "", 92)}},
		Changes: []client.Change{{Key: []byte("a"), Time: 20}, {Key: []byte("d"), Time: 40}, {Keys: client.Range{Start: []byte("t")}, Time: 80}},
	}
	expected := client.ChangeCursor{Positions: []client.ChangePosition{
		newPosition("", "c", 19), newPosition("c", "m", 30), newPosition("m", "t", 91), newPosition("t", "", 79),
	}}
	require.Equal(t, encodeToken(expected), encodeToken(findCursorBefore(previous, batch)))
}

func TestTokenPassesNoUnreadTimeOfARangeThatAChangeSpans(t *testing.T) {
	newCursor := func(leftTime int64, leftIndex uint64, rightTime int64) client.ChangeCursor {
		return client.ChangeCursor{Positions: []client.ChangePosition{
			{Keys: client.Range{End: []byte("m")}, Time: leftTime, Index: leftIndex}, {Keys: client.Range{Start: []byte("m")}, Time: rightTime},
		}}
	}
	batch := &client.ChangeBatch{Cursor: newCursor(90, 0, 15), Changes: []client.Change{{Kind: client.ChangeFamilies, Time: 20}, {Key: []byte("a"), Time: 80}}}
	require.Equal(t, encodeToken(newCursor(19, 1, 15)), encodeToken(findCursorAfter(newCursor(10, 0, 11), batch, 0)))
}
