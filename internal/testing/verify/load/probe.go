package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

// probeTimeout lets a probe outlast the pause of its server.
const probeTimeout = 10 * time.Second

// probeServer asks one server for recently written rows without routing, and
// without waiting for earlier replies. So a paused or isolated former owner gets
// reads of rows that its successor has changed. It must refuse them; every row
// that it returns is recorded.
func (l *Load) probeServer(ctx context.Context, address string, tableID uint64, random *rand.Rand) {
	network := l.options.Client.Network
	if l.options.Client.TLS != nil {
		network = transport.TLS{Base: network, DialConfig: l.options.Client.TLS}
	}
	connection := rpc.NewClient(network, address)
	defer connection.Close()
	var probes sync.WaitGroup
	defer probes.Wait()
	for clock.Sleep(ctx, drawPause(random, l.options.ThinkTime)) {
		key, isScan := l.recorder.getRecentKey(random.Int()), random.IntN(2) == 0
		probes.Go(func() {
			probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			operation := history.Operation{Kind: history.KindProbe, Client: address, Call: l.recorder.getTime(), Key: key}
			page, err := fetchPage(probeCtx, connection, clientrpc.Target{TableID: tableID, Key: []byte(key)}, isScan)
			if err == nil {
				operation.Row, err = decodePage(key, page)
				l.recorder.recordOperation(operation, err)
			}
		})
	}
}

// fetchPage reads the row of target by a get, or by a scan of that one key.
func fetchPage(ctx context.Context, connection *rpc.Client, target clientrpc.Target, isScan bool) ([]byte, error) {
	if !isScan {
		return connection.Call(ctx, rpc.MethodGet, (&clientrpc.GetRequest{Target: target}).Append(nil))
	}
	request := clientrpc.ScanRequest{
		Target: target, Range: row.Range{Start: target.Key, End: []byte(string(target.Key) + "\x00")},
		MaxRows: 1, MaxBytes: clientrpc.MaxPageBytes,
	}
	reply, err := connection.Call(ctx, rpc.MethodScan, request.Append(nil))
	if err != nil {
		return nil, err
	}
	page, _, err := clientrpc.DecodeScanReply(reply)
	return page, err
}

func decodePage(key string, page []byte) (history.Row, error) {
	var reader row.PageReader
	reader.Reset(page)
	if !reader.Next() {
		return history.Row{}, reader.Err()
	}
	cells, err := reader.Row.AppendCells(nil)
	if err != nil {
		return history.Row{}, err
	}
	stored := client.Row{Key: reader.Row.Key}
	for _, cell := range cells {
		stored.Cells = append(stored.Cells, client.Cell(cell))
	}
	return decodeReply(key, stored)
}
