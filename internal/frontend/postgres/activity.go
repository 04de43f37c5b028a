package postgres

import (
	"context"
	"net"
	"strings"
	"syscall"
	"time"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql"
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

// isDisconnected reports whether the next read would fail. It consumes no input.
func isDisconnected(socket net.Conn) (hasFailed bool) {
	if tcp, isTCP := socket.(*net.TCPConn); isTCP {
		raw, _ := tcp.SyscallConn()
		_ = raw.Control(func(descriptor uintptr) {
			byteCount, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
			hasFailed = err == nil && byteCount == 0 || err == syscall.ECONNRESET
		})
	}
	return hasFailed
}

// mayControl reports whether c may see and cancel the queries of other.
func (c *connection) mayControl(other *connection) bool {
	return access.Authorize(c.identity, pb.Right_RIGHT_ADMIN, nil) == nil || c.identity.Name == other.identity.Name && c.identity.Role == other.identity.Role
}

var activityRelation = &sql.VirtualRelation{
	Columns: []sql.Column{
		{Name: "datname", Type: value.Name}, {Name: "pid", Type: value.Int4}, {Name: "usename", Type: value.Name},
		{Name: "application_name", Type: value.Text}, {Name: "client_addr", Type: value.Text}, {Name: "backend_start", Type: value.Timestamptz},
		{Name: "query_start", Type: value.Timestamptz}, {Name: "state_change", Type: value.Timestamptz},
		{Name: "state", Type: value.Text}, {Name: "query", Type: value.Text},
	},
	ListRows: func(evaluation *value.Context) (rows [][]value.Value) {
		c := evaluation.Extension.(*connection)
		for _, other := range c.server.listSessions() {
			if !c.mayControl(other) {
				continue
			}
			current, state := other.getActivity(), "active"
			if current.cancel == nil {
				state = "idle" + map[byte]string{'T': " in transaction", 'E': " in transaction (aborted)"}[current.transactionStatus]
			}
			host, _, _ := net.SplitHostPort(other.socket.RemoteAddr().String())
			rows = append(rows, []value.Value{
				value.NewText(other.DatabaseName), value.NewInteger(int64(other.processID)), value.NewText(other.UserName),
				value.NewText(current.applicationName), value.NewText(host), convertTime(other.startTime),
				convertTime(current.queryStart), convertTime(current.changeTime), value.NewText(state), value.NewText(current.query),
			})
		}
		return rows
	},
}

func convertTime(instant time.Time) value.Value {
	if instant.IsZero() {
		return value.Null
	}
	return value.NewInteger(instant.UnixMicro())
}

func findRelation(schemaName, name string) *sql.VirtualRelation {
	if name == "pg_stat_activity" && (schemaName == "" || schemaName == "pg_catalog") {
		return activityRelation
	}
	return catalog.FindRelation(schemaName, name)
}

func getConnection(evaluation *value.Context) *connection {
	c, isConnection := evaluation.Extension.(*connection)
	if !isConnection {
		panic(value.Unsupportedf("this function outside a gateway's PostgreSQL port"))
	}
	return c
}

func init() {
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
