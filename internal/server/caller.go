package server

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/server/usage"
)

const (
	// slowRequestDuration is the time in this server above which a request is logged.
	slowRequestDuration      = 100 * time.Millisecond
	slowRequestLogsPerSecond = 10
)

// caller is the origin of one request.
type caller struct {
	identity   transport.Identity
	account    *usage.Account
	connection *clientConnection
	// ctx is nil while the request runs on its connection and must not block.
	ctx context.Context
	// queueTime is when the request left its connection, and workTime when it stopped
	// waiting for its region and for the scan limiter. Both are zero if it never left.
	queueTime, workTime time.Time
	// terms are set with queueTime, from which their timeout counts. limiterDelay is the wait for a limiter.
	terms        rpc.Terms
	limiterDelay time.Duration
	// clientDelay is a lower bound of the wait in the client's window.
	clientDelay time.Duration
	// batchSlot is nil unless the request has held a slot of the batch limiter.
	batchSlot *batchSlot
	// route is that of the last region that admitted the request.
	route *pb.Route
	// validatedOwner, unless nil, was the only owner of its regions at an instant after
	// the request arrived. The request takes effect there, even if the lease has lapsed since.
	validatedOwner *incarnation
	// readOwner, unless nil, receives the incarnation that admits a read. The concurrent entries of a batch share it.
	readOwner *atomic.Pointer[incarnation]
	// isRedirected is set once an entry of the batch has received the changed routes.
	isRedirected bool
}

func (c *caller) mayBlock() bool { return c.ctx != nil }

// clientConnection is what the requests of one connection share.
type clientConnection struct {
	// Only the connection's reader uses account.
	account       *usage.Account
	bulkPageCount atomic.Int32
	// bypassedRowCount counts the rows of an unfinished scan since it last held the scan limiter.
	bypassedRowCount atomic.Int64
	// hasLongScans is set if the last scan did not end within a short page.
	hasLongScans atomic.Bool
}

func (s *Server) newCaller(call *rpc.Call) caller {
	connection := s.getConnection(call)
	return caller{identity: call.GetIdentity(), account: connection.account, connection: connection, clientDelay: call.GetTerms().GetMinDelay()}
}

// getConnection names a client by its certificate, or without TLS by its host.
func (s *Server) getConnection(call *rpc.Call) *clientConnection {
	value := call.GetConnectionValue()
	if *value == nil {
		*value = &clientConnection{}
	}
	connection := (*value).(*clientConnection)
	if connection.account == nil || connection.account.IsClosed() {
		connection.account = s.usage.OpenAccount(cmp.Or(call.GetIdentity().Name, call.GetHost()))
	}
	return connection
}

// logIfSlow follows the reply to a request.
func (s *Server) logIfSlow(kind string, from *caller) {
	now := time.Now()
	workTime := cmp.Or(from.workTime, now)
	if now.Sub(from.queueTime) < slowRequestDuration || !s.slowRequestLimiter.Allow() {
		return
	}
	s.logger.Warn("slow request", "kind", kind, "client", from.account.Name,
		"table", s.catalog.GetSnapshot().GetTable(from.route.GetTableId()).GetName(), "region", from.route.GetRegionId(),
		"queue_ms", workTime.Sub(from.queueTime).Milliseconds(), "work_ms", now.Sub(workTime).Milliseconds())
}
