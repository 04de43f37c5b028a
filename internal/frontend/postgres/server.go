// Package postgres serves the SQL of package sql by version 3.0 of PostgreSQL's protocol.
package postgres

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"iter"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

const (
	defaultMaxSessionCount = 1000
	// monitorInterval is how long a query may outlast its caller's connection or certificate.
	monitorInterval = 250 * time.Millisecond
	// slowQueryDuration is the duration from which a query is logged.
	slowQueryDuration = time.Second
)

// SQLSTATE codes of the protocol.
const (
	protocolViolation           = "08P01"
	invalidBinaryRepresentation = "22P03"
	invalidStatementName        = "26000"
	invalidAuthorization        = "28000"
	invalidCursorName           = "34000"
	duplicateCursor             = "42P03"
	duplicateStatement          = "42P05"
	tooManyConnections          = "53300"
)

// Config configures a Server.
type Config struct {
	// GetClient returns the native client that has the rights and limits of a caller.
	GetClient func(transport.Identity) (*client.Client, error)
	// TLS secures the port. Nil selects plaintext.
	TLS *tls.Config
	// MemoryBytes is for the rows that running queries hold. A quarter as much again is for messages and prepared statements.
	MemoryBytes     int64
	MaxSessionCount int
	Logger          *slog.Logger
}

// Server is the PostgreSQL port of a gateway.
type Server struct {
	config  Config
	engine  *sql.Engine
	stop    context.CancelFunc
	serving sync.WaitGroup
	// reservedBytes is the sum of connection.reservedBytes.
	reservedBytes atomic.Int64
	// databases maps a transport.Identity to its *clientDatabase.
	databases sync.Map

	mutex         sync.Mutex
	sessions      map[uint32]*connection
	lastProcessID uint32
}

// Start serves on listener until Close, which also closes listener.
func Start(listener net.Listener, config Config) *Server {
	config.MaxSessionCount = cmp.Or(config.MaxSessionCount, defaultMaxSessionCount)
	config.MemoryBytes = cmp.Or(config.MemoryBytes, 2*sql.DefaultStatementMemoryBytes)
	ctx, stop := context.WithCancel(context.Background())
	s := &Server{config: config, stop: stop, sessions: map[uint32]*connection{}}
	s.engine = sql.NewEngine(sql.Options{StatementMemoryBytes: config.MemoryBytes / 2, TotalMemoryBytes: config.MemoryBytes})
	context.AfterFunc(ctx, func() { listener.Close() })
	s.serving.Go(func() {
		// The sockets beyond the sessions are for cancel requests and refusals.
		sockets := make(chan struct{}, 2*config.MaxSessionCount)
		for ctx.Err() == nil {
			sockets <- struct{}{}
			socket, err := listener.Accept()
			if err != nil {
				if <-sockets; !errors.Is(err, net.ErrClosed) {
					config.Logger.Error("PostgreSQL port could not accept a connection", "error", err)
				}
				clock.Sleep(ctx, monitorInterval)
				continue
			}
			s.serving.Go(func() {
				s.serveConnection(ctx, socket)
				<-sockets
			})
		}
	})
	s.serving.Go(func() {
		for clock.Sleep(ctx, monitorInterval) {
			for _, c := range s.listSessions() {
				c.checkCaller()
			}
		}
	})
	return s
}

// Close cancels the running queries and closes all connections.
func (s *Server) Close() {
	s.stop()
	s.serving.Wait()
}

func (s *Server) addSession(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.sessions) >= s.config.MaxSessionCount {
		panic(value.Errorf(tooManyConnections, "too many connections: the limit of a gateway is %d", s.config.MaxSessionCount))
	}
	for c.processID == 0 || s.sessions[c.processID] != nil {
		s.lastProcessID = (s.lastProcessID + 1) % (1 << 31)
		c.processID = s.lastProcessID
	}
	s.sessions[c.processID] = c
}

func (s *Server) removeSession(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, c.processID)
}

func (s *Server) findSession(processID uint32) *connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sessions[processID]
}

func (s *Server) listSessions() []*connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.SortedFunc(maps.Values(s.sessions), func(a, b *connection) int { return cmp.Compare(a.processID, b.processID) })
}

type clientDatabase struct {
	sql.Database
	client *client.Client
}

// callerDatabase asks for the caller's client at each use, because a new certificate of the gateway replaces it.
type callerDatabase struct {
	server *Server
	// identity has no PublicKey.
	identity transport.Identity
}

func (d callerDatabase) getCurrent() *clientDatabase {
	current, err := d.server.config.GetClient(d.identity)
	if err != nil {
		panic(value.WrapError(value.SystemError, err))
	}
	if cached, isCached := d.server.databases.Load(d.identity); isCached && cached.(*clientDatabase).client == current {
		return cached.(*clientDatabase)
	}
	opened := &clientDatabase{sql.NewDatabase(current), current}
	d.server.databases.Store(d.identity, opened)
	return opened
}

func (d callerDatabase) FindSchema(ctx context.Context, tableName string, mustReload bool) (*schema.Schema, error) {
	return d.getCurrent().FindSchema(ctx, tableName, mustReload)
}

func (d callerDatabase) SelectRows(ctx context.Context, tableName string, query *aggregate.Select) iter.Seq2[[]schema.Value, error] {
	return d.getCurrent().SelectRows(ctx, tableName, query)
}

func (d callerDatabase) listTables(ctx context.Context) ([]client.TableInfo, error) {
	return d.getCurrent().client.ListTables(ctx)
}
