package bigtable

import (
	"math"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kobalt-grid/regiondb/client"
)

type (
	dataChange    = bigtablepb.ReadChangeStreamResponse_DataChange
	mutationChunk = bigtablepb.ReadChangeStreamResponse_MutationChunk
)

// changeMessageBytes is the size at which a DataChange is sent, and the most that a chunk of a value has.
const changeMessageBytes = 1 << 20

// changeWriter sends one change of a row, as one message or several.
type changeWriter struct {
	queue     *sendQueue
	message   *dataChange
	sizeBytes int
	err       error
}

// sendRowChange sends a ChangePut or ChangeDelete. Like Bigtable, it reports the deletion of a row
// as that of each of familyNames, because the Java client rejects DeleteFromRow.
func sendRowChange(queue *sendQueue, source *client.Change, familyNames []string, cursor client.ChangeCursor) error {
	w := changeWriter{queue: queue, message: &dataChange{
		Type: bigtablepb.ReadChangeStreamResponse_DataChange_USER, SourceClusterId: clusterID, RowKey: source.Key,
		CommitTimestamp: encodeTimestamp(source.Time), Tiebreaker: int32(min(source.Index, math.MaxInt32)),
	}}
	if source.DeletesRow {
		for _, name := range familyNames {
			w.addFamilyDeletion(name)
		}
	}
	for _, name := range source.DeletedFamilies {
		w.addFamilyDeletion(string(name))
	}
	for _, column := range source.DeletedColumns {
		deletion := &bigtablepb.Mutation_DeleteFromColumn{FamilyName: string(column.Family), ColumnQualifier: column.Qualifier}
		w.addChunk(&bigtablepb.Mutation{Mutation: &bigtablepb.Mutation_DeleteFromColumn_{DeleteFromColumn: deletion}}, nil, len(column.Family)+len(column.Qualifier))
	}
	for index := range source.Cells {
		w.addCell(&source.Cells[index])
	}
	if len(w.message.Chunks) > 0 {
		w.message.Done, w.message.Token, w.message.EstimatedLowWatermark = true, encodeToken(cursor), encodeTimestamp(cursor.GetWatermark())
		w.sendMessage()
	}
	return w.err
}

func (w *changeWriter) addFamilyDeletion(name string) {
	deletion := &bigtablepb.Mutation_DeleteFromFamily{FamilyName: name}
	w.addChunk(&bigtablepb.Mutation{Mutation: &bigtablepb.Mutation_DeleteFromFamily_{DeleteFromFamily: deletion}}, nil, len(name))
}

// addCell splits a large value. Each chunk but the last fills its message, as clients require.
func (w *changeWriter) addCell(cell *client.Cell) {
	for offset := 0; offset == 0 || offset < len(cell.Value); offset += changeMessageBytes {
		end := min(offset+changeMessageBytes, len(cell.Value))
		var info *bigtablepb.ReadChangeStreamResponse_MutationChunk_ChunkInfo
		if len(cell.Value) > changeMessageBytes {
			info = &bigtablepb.ReadChangeStreamResponse_MutationChunk_ChunkInfo{
				ChunkedValueSize: int32(len(cell.Value)), ChunkedValueOffset: int32(offset), LastChunk: end == len(cell.Value),
			}
		}
		set := &bigtablepb.Mutation_SetCell{FamilyName: string(cell.Family), ColumnQualifier: cell.Qualifier, TimestampMicros: cell.Timestamp, Value: cell.Value[offset:end]}
		w.addChunk(&bigtablepb.Mutation{Mutation: &bigtablepb.Mutation_SetCell_{SetCell: set}}, info, len(cell.Family)+len(cell.Qualifier)+end-offset)
	}
}

func (w *changeWriter) addChunk(mutation *bigtablepb.Mutation, info *bigtablepb.ReadChangeStreamResponse_MutationChunk_ChunkInfo, payloadBytes int) {
	if w.sizeBytes >= changeMessageBytes {
		w.sendMessage()
	}
	w.message.Chunks = append(w.message.Chunks, &mutationChunk{Mutation: mutation, ChunkInfo: info})
	w.sizeBytes += payloadBytes + elementBytes
}

func (w *changeWriter) sendMessage() {
	if w.err == nil {
		w.err = w.queue.sendMessage(&bigtablepb.ReadChangeStreamResponse{StreamRecord: &bigtablepb.ReadChangeStreamResponse_DataChange_{DataChange: w.message}})
	}
	w.message, w.sizeBytes = &dataChange{Type: bigtablepb.ReadChangeStreamResponse_DataChange_CONTINUATION}, 0
}

func encodeTimestamp(microseconds int64) *timestamppb.Timestamp {
	return timestamppb.New(time.UnixMicro(microseconds))
}
