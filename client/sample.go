package client

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// KeySample is a section of a key range, from the end of the previous one.
type KeySample struct {
	// EndKey is exclusive, and need not be the key of a row. Empty means unbounded.
	EndKey []byte
	// Bytes estimates the uncompressed size of the section's rows.
	Bytes uint64
}

// SampleKeys divides keys into sections for parallel scans: up to eight of about equal
// size in each region. The owners estimate them from their indexes, so deleted and
// overwritten cells count until they are compacted.
func (t *Table) SampleKeys(ctx context.Context, keys Range) (samples []KeySample, _ error) {
	if err := keys.Validate(); err != nil || keys.IsEmpty() {
		return nil, t.wrapError("sample keys from", keys.Start, err)
	}
	read := partitionedRead{table: t, method: rpc.MethodSampleKeys, appendRequest: (*clientrpc.ScanRequest).Append}
	for encoded, err := range read.fetchChunks(ctx, keys) {
		for err == nil && len(encoded) > 0 {
			decoder := row.NewDecoder(encoded)
			samples = append(samples, KeySample{EndKey: decoder.ReadBytes(), Bytes: decoder.ReadUvarint()})
			encoded, err = decoder.GetRest("key sample")
		}
		if err != nil {
			return nil, t.wrapError("sample keys from", keys.Start, err)
		}
	}
	return samples, nil
}
