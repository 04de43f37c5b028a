package client

import (
	"bytes"
	"context"

	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func (extensions) ReadIngestBaseline(ctx context.Context, t *Table, startKey []byte) (Upload, clientrpc.IngestBaseline, error) {
	begun, err := t.beginUpload(ctx, startKey, nil, 0, nil)
	if err != nil {
		return Upload{}, clientrpc.IngestBaseline{}, t.wrapError("read the clock of the region of", startKey, err)
	}
	defer begun.abortUpload()
	return Upload{Timestamp: begun.timestamp, Keys: Range{Start: begun.keys.Start, End: bytes.Clone(begun.keys.End)}}, clientrpc.DecodeIngestBaseline(begun.clockRepairMark), nil
}

func (extensions) RecordImport(ctx context.Context, t *Table, recorded *pb.RecordImport) error {
	return t.applyChange(ctx, "record an import into", &pb.AdminRequest{Operation: &pb.AdminRequest_RecordImport{RecordImport: recorded}})
}
