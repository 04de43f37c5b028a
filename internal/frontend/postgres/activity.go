package postgres

import (
	"context"
	"net"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/catalog"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/function"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/access"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// maxActivityQueryBytes bounds the text that an idle connection keeps.
const maxActivityQueryBytes = 16 << 10

// activity is what pg_stat_activity shows of a connection.
type activity struct {
	query, applicationName string
	queryStart, changeTime time.Time
	transactionStatus      byte
	// cancel is nil unless a statement is being prepared or executed.
	cancel context.CancelCauseFunc
}

// beginActivity refuses a certificate that was revoked, which the servers cannot see.
func (c *connection) beginActivity(query string, cancel context.CancelCauseFunc) {
	raiseError(value.InsufficientPrivilege, access.Authorize(c.identity, pb.Right_RIGHT_NONE, nil))
	if len(query) > maxActivityQueryBytes {
		query = strings.ToValidUTF8(query[:maxActivityQueryBytes], "") + "..."
	}
	now := time.Now()
	c.stopTimeout = c.session.StartTimeout(cancel)
	c.waitStartNanoseconds.Store(0)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.activity.query, c.activity.cancel, c.activity.queryStart, c.activity.changeTime = query, cancel, now, now
}

// endActivity returns the time since beginActivity.
func (c *connection) endActivity() time.Duration {
	c.stopTimeout()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.activity.cancel, c.activity.changeTime = nil, time.Now()
	c.waitStartNanoseconds.Store(c.activity.changeTime.UnixNano())
	return c.activity.changeTime.Sub(c.activity.queryStart)
}

func (c *connection) getActivity() activity {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.activity
}

func (c *connection) cancelQuery() {
	if cancel := c.getActivity().cancel; cancel != nil {
		cancel(nil)
	}
}

// checkCaller ends the connection if its certificate was revoked, or if the caller has left during a query.
func (c *connection) checkCaller() {
	if access.Authorize(c.identity, pb.Right_RIGHT_NONE, nil) != nil || c.getActivity().cancel != nil && isDisconnected(c.socket) {
		c.terminate()
	}
}

// isDisconnected reports whether the caller has closed or reset the connection, also behind unread messages.
func isDisconnected(socket net.Conn) (hasFailed bool) {
	if tcp, isTCP := socket.(*net.TCPConn); isTCP {
		raw, _ := tcp.SyscallConn()
		_ = raw.Control(func(descriptor uintptr) {
			readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: hangupEvent}}, 0)
			hasFailed = readyCount > 0
		})
	}
	return hasFailed
}

// mayControl reports whether c may see and cancel the queries of other.
func (c *connection) mayControl(other *connection) bool {
	return access.Authorize(c.identity, pb.Right_RIGHT_ADMIN, nil) == nil || c.identity.Name == other.identity.Name && c.identity.Role == other.identity.Role
}

func listActivities(evaluation *value.Context, emit func(catalog.Row)) {
	c := getConnection(evaluation)
	for _, other := range c.server.listSessions() {
		current, state := other.getActivity(), "active"
		if current.cancel == nil {
			state = "idle" + map[byte]string{'T': " in transaction", 'E': " in transaction (aborted)"}[current.transactionStatus]
		}
		if host, _, _ := net.SplitHostPort(other.socket.RemoteAddr().String()); c.mayControl(other) {
			emit(catalog.Row{
				"datname": other.DatabaseName, "pid": other.processID, "usename": other.UserName, "application_name": current.applicationName, "client_addr": host,
				"backend_start": other.startTime, "query_start": current.queryStart, "state_change": current.changeTime, "state": state, "query": current.query,
			})
		}
	}
}

func getConnection(evaluation *value.Context) *connection {
	c, isConnection := evaluation.Extension.(*connection)
	value.RefuseIf(!isConnection, "this function outside a gateway's PostgreSQL port")
	return c
}

func init() {
	catalog.DefineRelation("pg_stat_activity",
		"name: datname; int4: pid; name: usename; text: application_name client_addr; timestamptz: backend_start query_start state_change; text: state query", listActivities)
	function.Define("pg_backend_pid", value.Int4, func(evaluation *value.Context, _ []value.Value) value.Value {
		return value.NewInteger(int64(getConnection(evaluation).processID))
	})
	for name, signal := range map[string]func(*connection){
		"pg_cancel_backend": (*connection).cancelQuery, "pg_terminate_backend": func(target *connection) { target.terminate() },
	} {
		call := func(evaluation *value.Context, arguments []value.Value) value.Value {
			c := getConnection(evaluation)
			target := c.server.findSession(uint32(arguments[0].GetInteger()))
			if target != nil && !c.mayControl(target) {
				panic(value.Errorf(value.InsufficientPrivilege, "%s of another client's connection needs an admin certificate", name))
			} else if target != nil {
				signal(target)
			}
			return value.NewBoolean(target != nil)
		}
		function.Register(function.Function{Name: name, Parameters: []*value.Type{value.Int4}, Result: value.Boolean, HasSideEffect: true, Call: call})
	}
}
