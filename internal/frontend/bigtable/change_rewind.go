package bigtable

import (
	"context"
	"slices"

	"github.com/kobalt-grid/regiondb/client"
)

// A feed reads a page for each position, so under a backlog the positions of merged regions never become equal.
// A stream with too many of them reads each region once from its earliest, and skips what it has already sent.

func comparePositions(left, right client.ChangePosition) int {
	return getNextPosition(left).Compare(getNextPosition(right))
}

// rewindEachRegion returns a cursor with the earliest position that sent has in each region. One position
// for all regions could be a time that one of them refuses after a declare-gone.
func rewindEachRegion(ctx context.Context, table *client.Table, sent client.ChangeCursor) (client.ChangeCursor, error) {
	regions, err := findCurrentCursor(ctx, table, getCursorKeys(sent), 0, 0)
	if err != nil {
		return client.ChangeCursor{}, err
	}
	rewound := client.ChangeCursor{ClusterID: sent.ClusterID, TableID: sent.TableID}
	for _, region := range regions.Positions {
		earliest := slices.MinFunc(sent.Clip(region.Keys).Positions, comparePositions)
		earliest.Keys = region.Keys
		rewound.Positions = append(rewound.Positions, earliest)
	}
	return rewound, nil
}

// skipSentChanges returns the changes of batch that follow sent, with a cursor that covers both. It joins no two positions of batch.
func skipSentChanges(sent client.ChangeCursor, batch *client.ChangeBatch) *client.ChangeBatch {
	unsent := &client.ChangeBatch{Cursor: client.ChangeCursor{ClusterID: batch.Cursor.ClusterID, TableID: batch.Cursor.TableID}}
	_, unsent.Changes = sent.SplitChanges(batch.Changes)
	for _, read := range batch.Cursor.Positions {
		var parts []client.ChangePosition
		for _, part := range sent.Clip(read.Keys).Positions {
			if comparePositions(part, read) < 0 {
				part.Time, part.Index = read.Time, read.Index
			}
			parts = appendPosition(parts, part)
		}
		unsent.Cursor.Positions = append(unsent.Cursor.Positions, parts...)
	}
	return unsent
}
