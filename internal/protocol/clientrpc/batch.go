package clientrpc

import (
	"encoding/binary"
	"errors"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// A batch is a list of requests of one method, which may address different
// regions. Its reply lists their outcomes in the same order. Each entry and
// outcome has a fixed-size length prefix, so that it is encoded in place.
const (
	// MaxBatchSize bounds the entries of a batch.
	MaxBatchSize = 1000
	// MaxBatchReplyBytes is the reply size after which a server omits the
	// remaining outcomes of a MultiGet. The client sends those entries again.
	MaxBatchReplyBytes = 4 << 20

	lengthBytes = 4
)

// BeginEntry starts an entry of a batch. The caller appends a request and
// passes mark to EndEntry.
func BeginEntry(batch []byte) (extended []byte, mark int) {
	return append(batch, make([]byte, lengthBytes)...), len(batch)
}

// EndEntry completes the entry at mark.
func EndEntry(batch []byte, mark int) []byte {
	binary.BigEndian.PutUint32(batch[mark:], uint32(len(batch)-mark-lengthBytes))
	return batch
}

// AppendPredecessorDistance begins an entry of rpc.MethodMutateBatch. The entry applies
// only after the one that is distance entries earlier. A distance of 0 names none.
func AppendPredecessorDistance(batch []byte, distance int) []byte {
	return binary.AppendUvarint(batch, uint64(distance))
}

// MarkCallerID follows AppendPredecessorDistance for an entry whose request id the caller chose.
// It pads the distance with a zero byte.
func MarkCallerID(batch []byte) []byte {
	batch[len(batch)-1] |= 0x80
	return append(batch, 0)
}

// HasCallerID reports whether an entry of rpc.MethodMutateBatch has the mark of MarkCallerID.
func HasCallerID(entry []byte) bool {
	_, length := binary.Uvarint(entry)
	return length > 1 && entry[length-1] == 0
}

// DecodePredecessorDistance divides the entry at index of a rpc.MethodMutateBatch.
func DecodePredecessorDistance(entry []byte, index int) (distance int, request []byte, err error) {
	value, length := binary.Uvarint(entry)
	if length <= 0 || value > uint64(index) {
		return 0, nil, rpc.Errorf(rpc.CodeInvalid, "batch entry %d lacks a predecessor distance of at most %d", index, index)
	}
	return int(value), entry[length:], nil
}

// DecodeBatch appends the entries of a batch, or of its reply, to entries.
func DecodeBatch(entries [][]byte, payload []byte) ([][]byte, error) {
	for index := 0; len(payload) > 0; index++ {
		if index == MaxBatchSize {
			return entries, rpc.Errorf(rpc.CodeInvalid, "batch has more than %d entries", MaxBatchSize)
		}
		if len(payload) < lengthBytes || int(binary.BigEndian.Uint32(payload)) > len(payload)-lengthBytes {
			return entries, rpc.Errorf(rpc.CodeInvalid, "batch entry %d is truncated", index)
		}
		end := lengthBytes + int(binary.BigEndian.Uint32(payload))
		entries, payload = append(entries, payload[lengthBytes:end:end]), payload[end:]
	}
	return entries, nil
}

// BeginOutcome starts an outcome of a batch reply. The caller appends the
// entry's reply and passes mark to EndOutcome.
func BeginOutcome(reply []byte) (extended []byte, mark int) {
	reply, mark = BeginEntry(reply)
	return append(reply, byte(rpc.CodeOK)), mark
}

// EndOutcome completes the outcome at mark. A non-nil err replaces what the
// caller appended.
func EndOutcome(reply []byte, mark int, err error) []byte {
	if err != nil {
		reply = row.AppendBytes(append(reply[:mark+lengthBytes], byte(rpc.GetCode(err))), []byte(err.Error()))
		if coded, found := errors.AsType[*rpc.Error](err); found {
			reply = append(reply, coded.Detail...)
		}
	}
	return EndEntry(reply, mark)
}

// AppendSkippedOutcome appends the outcome of an entry that was not attempted,
// because its predecessor may not have applied.
func AppendSkippedOutcome(reply []byte) []byte { return EndEntry(BeginEntry(reply)) }

// IsSkippedOutcome reports whether outcome is from AppendSkippedOutcome.
func IsSkippedOutcome(outcome []byte) bool { return len(outcome) == 0 }

// DecodeOutcome returns the reply or the error in an entry of a batch reply.
func DecodeOutcome(outcome []byte) ([]byte, error) {
	decoder := row.NewDecoder(outcome)
	code := rpc.Code(decoder.ReadUvarint())
	var message []byte
	if code != rpc.CodeOK {
		message = decoder.ReadBytes()
	}
	rest, err := decoder.GetRest("batch outcome")
	if err != nil || code == rpc.CodeOK {
		return rest, err
	}
	return nil, &rpc.Error{Code: code, Message: string(message), Detail: rest}
}
