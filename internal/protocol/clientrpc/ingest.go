package clientrpc

import (
	"encoding/binary"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// MaxDeletedRangeCount bounds IngestRequest.DeletedRanges.
const MaxDeletedRangeCount = 10_000

// IngestStep is the kind of an IngestRequest. An upload is one IngestBegin, any number
// of IngestRows, and one IngestCommit or IngestAbort, each sent after the previous reply.
type IngestStep uint8

// The steps of an upload.
const (
	IngestBegin IngestStep = iota + 1
	IngestRows
	IngestCommit
	IngestAbort
)

// IngestRequest is one step of an upload, which becomes one file of one region.
type IngestRequest struct {
	// Target has the same Key in every step.
	Target Target
	Step   IngestStep
	// UploadID is from the reply to IngestBegin. As the server chooses it, a delayed
	// request cannot revive an upload that has ended. In IngestBegin it is zero, or the writer
	// token of a pb.Follower.
	UploadID uint64
	// Index counts the earlier steps of the upload. In an IngestBegin that repeats an aborted
	// upload, it is the microseconds since that one began.
	Index uint64
	// ID and DeletedRanges are those of IngestCommit. In an IngestBegin that repeats an aborted
	// upload, the issue time of ID is that upload's timestamp. In IngestBegin, DeletedRanges has the rest
	// of the run's ranges. If that is one range, the commit has its change.DeletionCheck.
	ID            row.RequestID
	DeletedRanges []row.Range
	// Rows are those of IngestRows or IngestCommit; see AppendIngestedRow. In an IngestBegin that
	// repeats an aborted upload, they are the Reason of the reply to that upload's IngestBegin.
	Rows []byte
}

// Append appends the request's encoding.
func (r *IngestRequest) Append(buffer []byte) []byte {
	buffer = append(row.AppendBytes(r.Target.appendHeader(buffer), r.Target.Key), byte(r.Step))
	buffer = append(binary.AppendUvarint(binary.AppendUvarint(buffer, r.UploadID), r.Index), r.ID[:]...)
	buffer = binary.AppendUvarint(buffer, uint64(len(r.DeletedRanges)))
	for _, keys := range r.DeletedRanges {
		buffer = keys.Append(buffer)
	}
	return append(buffer, r.Rows...)
}

// Decode sets the request from payload. It does not decode the rows.
func (r *IngestRequest) Decode(payload []byte) (err error) {
	decoder := r.Target.decodeHeader(payload)
	r.Target.Key = decoder.ReadBytes()
	step := decoder.ReadUvarint()
	r.Step, r.UploadID, r.Index = IngestStep(step), decoder.ReadUvarint(), decoder.ReadUvarint()
	copy(r.ID[:], decoder.ReadFixed(row.RequestIDBytes))
	rangeCount := decoder.ReadCount()
	if step < uint64(IngestBegin) || step > uint64(IngestAbort) || rangeCount > MaxDeletedRangeCount {
		return markInvalid(fmt.Errorf("ingest request has step=%d and %d deleted ranges, expected %d to %d and at most %d",
			step, rangeCount, IngestBegin, IngestAbort, MaxDeletedRangeCount))
	}
	r.DeletedRanges = nil
	for range rangeCount {
		keys := decoder.ReadRange()
		if err := keys.Validate(); err != nil {
			return markInvalid(err)
		}
		r.DeletedRanges = append(r.DeletedRanges, keys)
	}
	r.Rows, err = decoder.GetRest("ingest request")
	return markInvalid(err)
}

// AppendIngestedRow appends one mutation to IngestRequest.Rows.
func AppendIngestedRow(rows, key []byte, mutation *row.Mutation) []byte {
	return mutation.Append(row.AppendBytes(rows, key))
}

// CutIngestedKey returns the first key of rows, and the rest, which starts with a mutation.
func CutIngestedKey(rows []byte) (key, rest []byte, err error) {
	decoder := row.NewDecoder(rows)
	key = decoder.ReadBytes()
	rest, err = decoder.GetRest("ingested row")
	if err == nil {
		err = row.ValidateKey(key)
	}
	return key, rest, err
}

// UploadState is the state of an upload after a step.
type UploadState uint8

// The states of an upload.
const (
	UploadOpen UploadState = iota + 1
	// UploadFull asks the client to commit with its next step.
	UploadFull
	UploadCommitted
	// UploadAborted means that the upload has applied nothing and never will.
	UploadAborted
)

// IngestReply answers an IngestRequest.
type IngestReply struct {
	State UploadState
	// UploadID, and the Timestamp of cells that have none, are set in the reply to IngestBegin.
	// In the reply to IngestRows, Timestamp is a lower bound of that of the upload's receipt.
	// In the reply to IngestAbort, UploadAborted holds only for an upload with a higher Timestamp in any earlier reply.
	UploadID  uint64
	Timestamp int64
	// EndKey, in the reply to IngestBegin, is the end of the region, and so of the upload's rows.
	EndKey []byte
	// Reason explains UploadAborted. In the reply to IngestBegin, it is an IngestBaseline.
	Reason string
}

// Append appends the reply's encoding.
func (r *IngestReply) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(append(buffer, byte(r.State)), r.UploadID), uint64(r.Timestamp))
	return row.AppendBytes(row.AppendBytes(buffer, r.EndKey), []byte(r.Reason))
}

// Decode sets the reply from payload.
func (r *IngestReply) Decode(payload []byte) error {
	decoder := row.NewDecoder(payload)
	*r = IngestReply{UploadState(decoder.ReadUvarint()), decoder.ReadUvarint(), decoder.ReadInt64(), decoder.ReadBytes(), string(decoder.ReadBytes())}
	return decoder.Finish("ingest reply")
}
