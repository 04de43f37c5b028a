package clientrpc

import (
	"encoding/binary"
	"math"
)

// IngestBaseline is the state of a region at the beginning of an upload. It is the Reason of the reply to
// IngestBegin, because clients up to 0.4.0 refuse a further field.
type IngestBaseline struct {
	// ClockRepairMark is that of the manifest.
	ClockRepairMark int64 `json:"clock_repair_mark"`
	// MaxStoredTimestamp is an upper bound of the timestamps of the cells.
	MaxStoredTimestamp int64 `json:"max_stored_timestamp"`
	// LastDeletionTimestamp is an upper bound of the region's clock at each deletion or restore.
	LastDeletionTimestamp int64 `json:"last_deletion_timestamp"`
}

// Append appends the fields as signed varints.
func (b IngestBaseline) Append(buffer []byte) []byte {
	return binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(buffer, b.ClockRepairMark), b.MaxStoredTimestamp), b.LastDeletionTimestamp)
}

// DecodeIngestBaseline returns math.MaxInt64 for the bounds that encoded lacks, as it does up to release 0.6.0.
func DecodeIngestBaseline(encoded []byte) IngestBaseline {
	baseline := IngestBaseline{MaxStoredTimestamp: math.MaxInt64, LastDeletionTimestamp: math.MaxInt64}
	for _, field := range []*int64{&baseline.ClockRepairMark, &baseline.MaxStoredTimestamp, &baseline.LastDeletionTimestamp} {
		value, byteCount := binary.Varint(encoded)
		if byteCount <= 0 {
			break
		}
		*field, encoded = value, encoded[byteCount:]
	}
	return baseline
}
