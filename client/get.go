package client

import (
	"context"
	"math"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
)

// Get returns the selected cells of the row with key. It sees every write that
// was acknowledged before the call.
func (t *Table) Get(ctx context.Context, key []byte, selection *Selection) (Row, error) {
	return t.GetInto(ctx, key, selection, &Buffer{})
}

// GetInto is Get without allocation. The row is valid until buffer's next use.
func (t *Table) GetInto(ctx context.Context, key []byte, selection *Selection, buffer *Buffer) (result Row, err error) {
	_, err = t.sendGet(ctx, rpc.MethodGet, nil, key, selection, buffer)
	if err == nil {
		result, err = buffer.decodeFirstRow(buffer.reply, t.admitRow)
	}
	return result, t.wrapError("get row", key, err)
}

// sendGet sends prefix, which may be nil, and then a get request.
func (t *Table) sendGet(ctx context.Context, method rpc.Method, prefix, key []byte, selection *Selection, buffer *Buffer) (destination route, err error) {
	request := clientrpc.GetRequest{Target: clientrpc.Target{Key: key}, Selection: convertSelection(selection)}
	if err := request.Validate(); err != nil {
		return destination, err
	}
	buffer.reply, destination, err = t.sendRouted(ctx, method, request.Target, nil, buffer.reply,
		func(payload []byte, target clientrpc.Target) []byte {
			request.Target = target
			return request.Append(append(payload, prefix...))
		})
	return destination, err
}

// MultiGet returns one row per key, in the order of keys, with one request per
// server. Each row is read as by Get; together they are not a snapshot.
func (t *Table) MultiGet(ctx context.Context, keys [][]byte, selection *Selection) ([]Row, error) {
	return t.MultiGetUpTo(ctx, keys, selection, math.MaxInt)
}

// MultiGetUpTo is MultiGet that sends no more requests once it has received over
// maxBytes. It then returns the rows of only the first keys, possibly of none.
func (t *Table) MultiGetUpTo(ctx context.Context, keys [][]byte, selection *Selection, maxBytes int) ([]Row, error) {
	request := clientrpc.GetRequest{Selection: convertSelection(selection)}
	for _, key := range keys {
		request.Target.Key = key
		if err := request.Validate(); err != nil {
			return nil, t.wrapError("get row", key, err)
		}
	}
	b := t.newBatch(ctx, rpc.MethodMultiGet)
	defer b.releaseBatch()
	if err := b.waitForTurns(len(keys), func(index int) clientrpc.Target { return clientrpc.Target{Key: keys[index]} }); err != nil {
		return nil, t.wrapError("get row", keys[0], err)
	}
	entries := make([]batchEntry, len(keys))
	for index, key := range keys {
		entries[index].key = key
	}
	b.sendEntries(entries, maxBytes, func(payload []byte, _ int, target clientrpc.Target) []byte {
		request.Target = target
		return request.Append(payload)
	})
	const maxCellCapacity = 32
	rows, cellCapacity := make([]Row, len(keys)), 0
	for index := range entries {
		if !entries[index].isDone {
			return rows[:index], nil
		}
		err := entries[index].err
		if err == nil {
			rows[index], err = (&Buffer{cellCapacity: cellCapacity}).decodeFirstRow(entries[index].reply, t.admitRow)
			cellCapacity = min(len(rows[index].Cells), maxCellCapacity) // Rows tend to be alike, and a growth would triple their garbage.
		}
		if err != nil {
			return nil, t.wrapError("get row", keys[index], err)
		}
	}
	return rows, nil
}

// Explanation describes how a get was answered.
type Explanation struct {
	RegionID uint64 `json:"region_id"`
	Epoch    uint64 `json:"epoch"`
	StartKey []byte `json:"start_key"`
	EndKey   []byte `json:"end_key"`
	Server   string `json:"server"`
	Address  string `json:"address"`
	// Sources are the region's memtables and files, newest first.
	Sources []Source `json:"sources"`
}

// Source is a memtable or a file, and whether a get merged or skipped it.
type Source struct {
	Name    string `json:"name"`
	Outcome string `json:"outcome"`
}

// ExplainGet is Get that also reports the route and the sources.
func (t *Table) ExplainGet(ctx context.Context, key []byte, selection *Selection) (Row, Explanation, error) {
	var buffer Buffer
	destination, err := t.sendGet(ctx, rpc.MethodExplainGet, nil, key, selection, &buffer)
	if err != nil {
		return Row{}, Explanation{}, t.wrapError("explain row", key, err)
	}
	trace, page, err := clientrpc.DecodeExplanation(buffer.reply)
	if err != nil {
		return Row{}, Explanation{}, t.wrapError("explain row", key, err)
	}
	explanation := Explanation{
		RegionID: trace.Route.GetRegionId(), Epoch: trace.Route.GetEpoch(),
		StartKey: append([]byte{}, trace.Route.GetStartKey()...), EndKey: append([]byte{}, trace.Route.GetEndKey()...),
		Server: destination.server.name, Address: destination.server.connection.GetAddress(), Sources: []Source{},
	}
	for _, source := range trace.Sources {
		explanation.Sources = append(explanation.Sources, Source{source.Name, source.Outcome})
	}
	result, err := buffer.decodeFirstRow(page, nil)
	return result, explanation, t.wrapError("explain row", key, err)
}
