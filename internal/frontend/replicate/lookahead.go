package replicate

import (
	"cmp"

	"github.com/kobalt-grid/regiondb/client"
)

// deletionLookahead spares later rounds the changes that were read ahead.
type deletionLookahead struct {
	// deletions has every range deletion between the applied cursor and cursor.
	deletions []client.Change
	cursor    client.ChangeCursor
}

func (l *deletionLookahead) addBatch(batch *client.ChangeBatch) {
	for _, change := range batch.Changes {
		if change.Kind == client.ChangeDeleteRange {
			change.Keys = change.Keys.Clone() // They would retain their page.
			l.deletions = append(l.deletions, change)
		}
	}
	l.cursor = batch.Cursor
}

// addRound replaces the deletions up to the end of round by those of round.
func (l *deletionLookahead) addRound(round *client.ChangeBatch) {
	known := &client.ChangeBatch{Cursor: round.Cursor}
	known.Cursor.Positions = nil
	for _, position := range round.Cursor.Positions {
		pieces := l.cursor.Clip(position.Keys)
		if pieces.GetLastTime() <= position.Time {
			pieces.Positions = []client.ChangePosition{position}
		}
		for _, piece := range pieces.Positions {
			if cmp.Or(cmp.Compare(piece.Time, position.Time), cmp.Compare(piece.Index, position.Index)) < 0 {
				piece.Time, piece.Index = position.Time, position.Index
			}
			known.Cursor.Positions = append(known.Cursor.Positions, piece)
		}
	}
	_, known.Changes = round.Cursor.SplitChanges(l.deletions)
	l.deletions = nil
	l.addBatch(round)
	l.addBatch(known)
}
