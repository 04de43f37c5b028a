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
	duplicateColumn             = "42701"
	duplicateCursor             = "42P03"
	duplicateStatement          = "42P05"
	tooManyConnections          = "53300"
	invalidObjectState          = "55000"
)

// Config configures a Server.
type Config struct {
	// GetClient returns the native client that has the rights and limits of a caller.
	GetClient func(transport.Identity) (*client.Client, error)
	// HoldClient, unless nil, keeps a result of GetClient open until release is called.
	HoldClient func(*client.Client) (release func())
	// TLS secures the port. Nil selects plaintext.
	TLS *tls.Config
	// MemoryBytes is for rows, pages, messages and prepared statements together.
	MemoryBytes int64
	// BorrowMemory, unless nil, gets each change of the used part of MemoryBytes.
	BorrowMemory    func(byteCount int64)
	MaxSessionCount int
	Logger          *slog.Logger
}

// Server is the PostgreSQL port of a gateway.
type Server struct {
	config  Config
	stop    context.CancelFunc
	serving sync.WaitGroup
	// reservedBytes is the sum of connection.reservedBytes.
	reservedBytes atomic.Int64
	// databases maps a transport.Identity to its *clientDatabase.
	databases sync.Map

	mutex    sync.Mutex
	sessions map[uint32]*connection
	// shares has the clients with a session, by user name.
	shares        map[string]*clientShare
	lastProcessID uint32
}

// Start serves on listener until Close, which also closes listener.
func Start(listener net.Listener, config Config) *Server {
	config.MaxSessionCount = cmp.Or(config.MaxSessionCount, defaultMaxSessionCount)
	config.MemoryBytes = cmp.Or(config.MemoryBytes, 2*sql.DefaultStatementMemoryBytes)
	ctx, stop := context.WithCancel(context.Background())
	s := &Server{config: config, stop: stop, sessions: map[uint32]*connection{}, shares: map[string]*clientShare{}}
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
	share := cmp.Or(s.shares[c.UserName], &clientShare{})
	if share.sessionCount >= shareFactor*(s.config.MaxSessionCount-len(s.sessions)) {
		panic(value.Errorf(tooManyConnections, "too many connections: client %q has %d, and the gateway has %d of %d",
			c.UserName, share.sessionCount, len(s.sessions), s.config.MaxSessionCount))
	}
	c.share, s.shares[c.UserName], share.sessionCount = share, share, share.sessionCount+1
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
	if c.share.sessionCount--; c.share.sessionCount == 0 {
		delete(s.shares, c.UserName)
	}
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

// getDatabase asks for the caller's client at each use, because a new certificate of the gateway replaces it.
func (c *connection) getDatabase() *clientDatabase {
	identity := transport.Identity{Name: c.identity.Name, Role: c.identity.Role}
	current, err := c.server.config.GetClient(identity)
	raiseError(value.SystemError, err)
	if cached, isCached := c.server.databases.Load(identity); isCached && cached.(*clientDatabase).client == current {
		return cached.(*clientDatabase)
	}
	opened := &clientDatabase{sql.NewDatabase(current), current}
	c.server.databases.Store(identity, opened)
	return opened
}

func (c *connection) FindSchema(ctx context.Context, tableName string, mustReload bool) (*schema.Schema, uint64, error) {
	return c.getDatabase().FindSchema(ctx, tableName, mustReload)
}

// SelectRows starts no scan while pages have overdrawn the memory.
func (c *connection) SelectRows(ctx context.Context, tableName string, tableID uint64, query *aggregate.Select) iter.Seq2[[]schema.Value, error] {
	c.reserveMemory(0)
	query.ChargeMemory = c.chargePages
	return func(yield func([]schema.Value, error) bool) {
		database := c.getDatabase()
		if c.server.config.HoldClient != nil {
			defer c.server.config.HoldClient(database.client)()
		}
		database.SelectRows(ctx, tableName, tableID, query)(yield)
	}
}
