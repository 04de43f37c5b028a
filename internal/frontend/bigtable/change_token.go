package bigtable

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/cespare/xxhash/v2"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/filter"
	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// tokenVersion begins a continuation token. Callers store tokens, so every release must read it.
const tokenVersion = 1

// encodeToken returns the continuation token of a cursor whose positions are contiguous.
func encodeToken(cursor client.ChangeCursor) string {
	token := binary.AppendUvarint(binary.AppendUvarint([]byte{tokenVersion}, cursor.ClusterID), cursor.TableID)
	token = row.AppendBytes(token, cursor.Positions[0].Keys.Start)
	for _, position := range cursor.Positions {
		token = binary.AppendUvarint(binary.AppendUvarint(row.AppendBytes(token, position.Keys.End), uint64(position.Time)), position.Index)
	}
	return base64.RawURLEncoding.EncodeToString(token)
}

// getShortTokenPrefix binds a token without keys to its partition. No other token has a dot.
func getShortTokenPrefix(keys client.Range) string {
	return fmt.Sprintf("%x.", xxhash.Sum64(row.AppendBytes(row.AppendBytes(nil, keys.Start), keys.End)))
}

// encodeShortToken omits the keys of a cursor with one position. The request that has the token supplies them.
func encodeShortToken(cursor client.ChangeCursor) string {
	position := cursor.Positions[0]
	cursor.Positions = []client.ChangePosition{{Time: position.Time, Index: position.Index}}
	return getShortTokenPrefix(position.Keys) + encodeToken(cursor)
}

func intersectCursor(cursor client.ChangeCursor, keys client.Range) client.ChangeCursor {
	part := client.ChangeCursor{ClusterID: cursor.ClusterID, TableID: cursor.TableID}
	for _, position := range cursor.Positions {
		position.Keys = position.Keys.Intersect(keys)
		part.Positions = appendPosition(part.Positions, position)
	}
	return part
}

func decodeToken(token string) (client.ChangeCursor, error) {
	encoded, err := base64.RawURLEncoding.DecodeString(token)
	decoder := row.NewDecoder(encoded)
	isValid := err == nil && decoder.ReadUvarint() == tokenVersion
	cursor := client.ChangeCursor{ClusterID: decoder.ReadUvarint(), TableID: decoder.ReadUvarint()}
	for startKey := decoder.ReadBytes(); isValid && !decoder.IsEmpty(); {
		position := client.ChangePosition{Keys: client.Range{Start: startKey, End: decoder.ReadBytes()}, Time: decoder.ReadInt64(), Index: decoder.ReadUvarint()}
		cursor.Positions, startKey, isValid = append(cursor.Positions, position), position.Keys.End, position.Time > 0
	}
	if !isValid || decoder.Finish("token") != nil || len(cursor.Positions) == 0 {
		return cursor, newInvalidError("continuation token %.64q is not from ReadChangeStream", token)
	}
	return cursor, nil
}

// joinTokens returns the cursor of tokens, which must cover exactly keys.
func joinTokens(tokens []*bigtablepb.StreamContinuationToken, keys client.Range) (joined client.ChangeCursor, _ error) {
	for index, token := range tokens {
		encoded, isShort := strings.CutPrefix(token.Token, getShortTokenPrefix(keys))
		cursor, err := decodeToken(encoded)
		if err != nil {
			return joined, err
		}
		if isShort {
			cursor = intersectCursor(cursor, keys)
		}
		if index > 0 && (cursor.ClusterID != joined.ClusterID || cursor.TableID != joined.TableID) {
			return joined, newInvalidError("continuation tokens 0 and %d are of different tables", index)
		}
		joined.ClusterID, joined.TableID, joined.Positions = cursor.ClusterID, cursor.TableID, append(joined.Positions, cursor.Positions...)
	}
	slices.SortFunc(joined.Positions, func(left, right client.ChangePosition) int { return bytes.Compare(left.Keys.Start, right.Keys.Start) })
	isExact, nextKey := len(tokens) > 0, keys.Start
	for _, position := range joined.Positions {
		isExact, nextKey = isExact && bytes.Equal(position.Keys.Start, nextKey), position.Keys.End
	}
	if !isExact || !bytes.Equal(nextKey, keys.End) {
		return joined, newInvalidError("the %d continuation tokens do not exactly cover the partition [%.64q, %.64q)", len(tokens), keys.Start, keys.End)
	}
	return joined, nil
}

// getCursorKeys requires contiguous positions.
func getCursorKeys(cursor client.ChangeCursor) client.Range {
	return client.Range{Start: cursor.Positions[0].Keys.Start, End: cursor.Positions[len(cursor.Positions)-1].Keys.End}
}

func encodeContinuation(cursor client.ChangeCursor) *bigtablepb.StreamContinuationToken {
	return &bigtablepb.StreamContinuationToken{Partition: encodePartition(getCursorKeys(cursor)), Token: encodeToken(cursor)}
}

func encodePartition(keys client.Range) *bigtablepb.StreamPartition {
	return &bigtablepb.StreamPartition{RowRange: &bigtablepb.RowRange{
		StartKey: &bigtablepb.RowRange_StartKeyClosed{StartKeyClosed: keys.Start}, EndKey: &bigtablepb.RowRange_EndKeyOpen{EndKeyOpen: keys.End},
	}}
}

func decodePartition(partition *bigtablepb.StreamPartition) (client.Range, error) {
	return filter.ConvertRowRange(partition.GetRowRange())
}

// getChangePosition and getNextPosition return the position of a change, and the least one that
// a cursor has yet to read.
func getChangePosition(source *client.Change) change.Position {
	return change.Position{Time: source.Time, Index: source.Index}
}

func getNextPosition(source client.ChangePosition) change.Position {
	return change.Position{Time: source.Time + 1, Index: source.Index}
}

func getFirstKey(source *client.Change) []byte {
	if len(source.Key) > 0 {
		return source.Key
	}
	return source.Keys.Start
}

// compareChanges is the order in which a batch is sent. It keeps the order of each row.
func compareChanges(left, right *client.Change) int {
	if order := getChangePosition(left).Compare(getChangePosition(right)); order != 0 {
		return order
	}
	return bytes.Compare(getFirstKey(left), getFirstKey(right))
}

func hasKeyIn(source *client.Change, keys client.Range) bool {
	if len(source.Key) > 0 {
		return keys.Contains(source.Key)
	}
	return !keys.Intersect(source.Keys).IsEmpty()
}

// appendAdvancedPositions appends the positions of keys. Each range of batch.Cursor reaches
// getTarget of it, but no less than in previous, and no more than in batch.Cursor.
func appendAdvancedPositions(
	positions []client.ChangePosition, previous client.ChangeCursor, batch *client.ChangeBatch, keys client.Range, getTarget func(client.ChangePosition) change.Position,
) []client.ChangePosition {
	for before, after := previous.Positions, batch.Cursor.Positions; len(before) > 0 && len(after) > 0; {
		next := slices.MaxFunc([]change.Position{getTarget(after[0]), getNextPosition(before[0])}, change.Position.Compare)
		next = slices.MinFunc([]change.Position{next, getNextPosition(after[0])}, change.Position.Compare)
		common := before[0].Keys.Intersect(after[0].Keys)
		positions = appendPosition(positions, client.ChangePosition{Keys: common.Intersect(keys), Time: next.Time - 1, Index: next.Index})
		if bytes.Equal(common.End, before[0].Keys.End) {
			before = before[1:]
		}
		if bytes.Equal(common.End, after[0].Keys.End) {
			after = after[1:]
		}
	}
	return positions
}

// findCursorBefore returns the latest cursor that resumes at all of batch.Changes, which are sorted by
// compareChanges and were read from previous. A slow caller completes no batch, so only this advances its idle ranges.
func findCursorBefore(previous client.ChangeCursor, batch *client.ChangeBatch) client.ChangeCursor {
	cursor := client.ChangeCursor{ClusterID: batch.Cursor.ClusterID, TableID: batch.Cursor.TableID}
	cursor.Positions = appendAdvancedPositions(nil, previous, batch, client.Range{}, func(end client.ChangePosition) change.Position {
		for index := range batch.Changes {
			if source := &batch.Changes[index]; hasKeyIn(source, end.Keys) {
				return getChangePosition(source)
			}
		}
		return getNextPosition(end)
	})
	return cursor
}

// findCursorAfter returns the cursor that resumes after batch.Changes[index]. The changes are
// sorted by compareChanges, and previous resumes at that change. Its ranges reach the position that
// follows it. Other ranges keep theirs, because their regions may refuse that time after a declare-gone.
func findCursorAfter(previous client.ChangeCursor, batch *client.ChangeBatch, index int) client.ChangeCursor {
	if index == len(batch.Changes)-1 {
		return batch.Cursor
	}
	cursor := client.ChangeCursor{ClusterID: batch.Cursor.ClusterID, TableID: batch.Cursor.TableID}
	addKeys := func(keys client.Range, reached change.Position) {
		cursor.Positions = appendAdvancedPositions(cursor.Positions, previous, batch, keys, func(end client.ChangePosition) change.Position {
			if hasKeyIn(&batch.Changes[index], end.Keys) {
				return reached
			}
			return change.Position{}
		})
	}
	sent, unsent := getChangePosition(&batch.Changes[index]), &batch.Changes[index+1]
	following := change.Position{Time: sent.Time, Index: sent.Index + 1}
	if getChangePosition(unsent) == sent { // Changes with equal positions concern disjoint keys.
		addKeys(client.Range{End: getFirstKey(unsent)}, following)
		addKeys(client.Range{Start: getFirstKey(unsent)}, sent)
	} else {
		addKeys(client.Range{}, following)
	}
	return cursor
}

// appendPosition extends the last position if added has the same time and index.
func appendPosition(positions []client.ChangePosition, added client.ChangePosition) []client.ChangePosition {
	switch last := len(positions) - 1; {
	case added.Keys.IsEmpty():
	case last >= 0 && getNextPosition(positions[last]) == getNextPosition(added):
		positions[last].Keys.End = added.Keys.End
	default:
		positions = append(positions, added)
	}
	return positions
}
