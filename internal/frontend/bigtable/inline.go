package bigtable

import (
	"context"
	"errors"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
)

// A small call for one row runs inline: the goroutine that reads its connection sends the native request, and the one
// that reads the server's connection sends the reply. Neither may block, so a call that would continues on a
// goroutine of its own. See journal/gateway-speed.md.

const (
	// maxInlineRowBytes bounds the estimateRowBytes of a row that is encoded inline. Its message then needs no wait.
	maxInlineRowBytes = 32 << 10
	// A callback may follow its deadline by 200 ms, which reserveReplyTime covers from minInlineWriteTimeout on.
	minInlineWriteTimeout = 2 * time.Second
)

var errWouldBlock = errors.New("an inline call needs a lookup")

// inlineStarters has method names as keys. A starter that reports false has left the call to its handler.
var inlineStarters = map[string]func(*admittedStream) (isStarted bool){"ReadRows": startInlineRead, "MutateRow": startInlineWrite}

// peekSmallRequest returns a small request that has arrived, if its memory is available. RecvMsg may still follow.
func (s *admittedStream) peekSmallRequest() (encoded []byte, isAvailable bool) {
	encoded, isAvailable = s.PeekRequest()
	return encoded, isAvailable && len(encoded) < minBulkRequestBytes && s.memory.TryResize(assumeRequestBytes(len(encoded)))
}

func startInlineRead(call *admittedStream) (isStarted bool) {
	ctx, request := call.ctx, new(bigtablepb.ReadRowsRequest)
	if encoded, isAvailable := call.peekSmallRequest(); !isAvailable || proto.Unmarshal(encoded, request) != nil {
		return false
	}
	r, err := call.server.newRowReader(ctx, request)
	if err != nil {
		call.finishCall(err)
		return true
	}
	onRow := func(stored client.Row, err error) { r.finishInlineRead(call, stored, err) }
	switch isSingle := len(r.ranges) == 1 && !r.plan.HasRemainder() && r.plan.SelectsNamedFamilies() && r.statisticsStartTime.IsZero(); {
	case isSingle && isRowKey(r.ranges[0]):
		r.table.WithRowReuse().StartGet(ctx, r.ranges[0].Start, &r.plan.Selection, onRow)
	case isSingle && r.rowLimit == 1:
		extension.StartFirstPage(ctx, r.table.WithRowReuse(), r.ranges[0], r.isReversed, &r.plan.Selection, errPaused, onRow)
	default:
		call.continueCall(func() error { return r.sendRows(ctx) })
	}
	return true
}

// finishInlineRead does not block. stored is valid only until it returns.
func (r *rowReader) finishInlineRead(call *admittedStream, stored client.Row, err error) {
	if err == nil && estimateRowBytes(stored) <= maxInlineRowBytes {
		if err = r.sendFetchedRow(call.ctx, stored); !errors.Is(err, errPaused) {
			call.finishCall(r.finishRead(call.ctx, err))
			return
		}
	}
	stored = stored.Clone()
	call.continueCall(func() error {
		if err == nil {
			err = r.sendFetchedRow(call.ctx, stored)
		}
		if errors.Is(err, errPaused) || isUnknownFamily(err) || isRowTooLarge(err) {
			r.releaseScratch() // The next fetch then waits for memory.
			return r.sendRows(call.ctx)
		}
		return r.finishRead(call.ctx, err)
	})
}

func (r *rowReader) sendFetchedRow(ctx context.Context, stored client.Row) error {
	if !stored.Exists() {
		return nil
	}
	r.readScratch = readScratches.Get().(*readScratch)
	return r.sendRow(ctx, stored)
}

// startInlineWrite takes both attempts of a call that sets cells with a cookie.
func startInlineWrite(call *admittedStream) (isStarted bool) {
	encoded, isAvailable := call.peekSmallRequest()
	if deadline, hasDeadline := call.ctx.Deadline(); !isAvailable || hasDeadline && time.Until(deadline) < minInlineWriteTimeout {
		return false
	}
	s, request := call.server, decodeSetCells(encoded)
	if request == nil {
		return false
	}
	sources := []rowWrite{request}
	table, err := s.openTable(call.ctx, request)
	if table.isInline = true; err != nil || selectProtection(call.ctx, request, sources) != protectedByCookie {
		return false
	}
	current, err := s.getCookie(call.ctx, table, sources, protectedByCookie)
	if _, isHandshake := errors.AsType[*encodedError](err); isHandshake {
		call.finishCall(err)
		return true
	}
	ids, idErr := current.listRequestIDs(sources)
	if err != nil || idErr != nil {
		return false
	}
	writes := []entryWrite{{source: request, cookieID: ids[0], cookieTableID: current.tableID}}
	write := &writes[0]
	if write.Mutation, err = table.convertWrite(request); err != nil {
		return false
	}
	ctx, cancel := reserveReplyTime(call.ctx)
	sendReply := func() error {
		defer cancel()
		if err := getRowOutcome(writes, s.applyCookieWrites(ctx, table, []*entryWrite{write})); err != nil {
			return err
		}
		return call.QueueMessage(nil, nil) // A MutateRowResponse has no fields.
	}
	table.StartMutate(ctx, extension.WithSharedID(write.Mutation, write.cookieID, write.cookieTableID), func(result client.Result, err error) {
		if write.inlineResult = (&client.BatchResult{Result: result, Err: err}); err == nil {
			call.finishCall(sendReply())
		} else {
			call.continueCall(sendReply)
		}
	})
	return true
}
