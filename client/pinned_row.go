package client

import (
	"bytes"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// PinnedRow is one state of a row, which its server holds so that a row above the
// limit of one reply can be read atomically, in parts.
type PinnedRow struct {
	table *Table
	key   []byte
	id    clientrpc.PinID
	// schema is that of the pinned state.
	schema *pb.Schema
}

// PinRow pins the row with key as a Get would see it now. The pin ends with
// [PinnedRow.Unpin], after 10 seconds without a read, after 10 minutes, or when
// the region moves, splits, merges or fails over.
func (t *Table) PinRow(ctx context.Context, key []byte) (*PinnedRow, error) {
	pinned := &PinnedRow{table: t, key: bytes.Clone(key), schema: &pb.Schema{}}
	reply, err := pinned.sendRequest(ctx, rpc.MethodPinRow, nil, nil)
	if err == nil {
		pinned.id, reply, err = clientrpc.CutPinID(reply)
	}
	if err == nil {
		err = proto.Unmarshal(reply, pinned.schema)
	}
	if err != nil {
		return nil, t.wrapError("pin row", key, err)
	}
	return pinned, nil
}

func (extensions) ListPinnedFamilies(p *PinnedRow) []Family { return decodeFamilies(p.schema) }

// Get returns the selected cells of the pinned state. After the pin has ended, it
// fails with [ErrConflict]; discard the parts and pin the row again.
func (p *PinnedRow) Get(ctx context.Context, selection *Selection) (result Row, err error) {
	reply, err := p.sendRequest(ctx, rpc.MethodGetPinned, p.id[:], selection)
	if err == nil {
		result, err = new(Buffer).decodeFirstRow(reply, p.table.admitRow)
	}
	return result, p.table.wrapError("get pinned row", p.key, err)
}

// Unpin ends the pin. If it fails, the pin expires by itself.
func (p *PinnedRow) Unpin(ctx context.Context) error {
	_, err := p.sendRequest(ctx, rpc.MethodUnpinRow, p.id[:], nil)
	return p.table.wrapError("unpin row", p.key, err)
}

func (p *PinnedRow) sendRequest(ctx context.Context, method rpc.Method, prefix []byte, selection *Selection) ([]byte, error) {
	var buffer Buffer
	_, err := p.table.sendGet(ctx, method, prefix, p.key, selection, &buffer)
	return buffer.reply, err
}
