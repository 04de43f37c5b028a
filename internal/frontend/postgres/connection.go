package postgres

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/catalog"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/access"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	startupTimeout  = 10 * time.Second
	maxStartupBytes = 10_000
	maxMessageBytes = 4 << 20
	// flushBytes is how much output is buffered while the caller has not asked for it.
	flushBytes = 32 << 10
	// The codes that replace the version in a startup message.
	cancelRequestCode, tlsRequestCode, gssRequestCode = 80877102, 80877103, 80877104
)

// reportedSettings are sent at the start. The first variableSettingCount are sent again when they change.
var reportedSettings = [...]string{
	"application_name", "client_encoding", "TimeZone", "DateStyle", "IntervalStyle", "server_encoding",
	"server_version", "integer_datetimes", "standard_conforming_strings", "is_superuser",
}

const variableSettingCount = 3

// A connection is served by one goroutine. Its methods report an error by a panic with a *value.Error, as the engine does.
type connection struct {
	server *Server
	// ctx ends with the connection. terminate ends it, and closes socket.
	ctx       context.Context
	terminate context.CancelFunc
	socket    net.Conn
	// closed is closed when the connection holds no more memory.
	closed chan struct{}
	// stream is socket, or TLS on it.
	stream     net.Conn
	output     []byte
	flushCount int

	catalog.Catalog
	identity  transport.Identity
	processID uint32
	secretKey [4]byte
	startTime time.Time

	session        *sql.Session
	reportedValues [len(reportedSettings)]string
	statements     map[string]*preparedStatement
	portals        map[string]*portal
	describedQuery *describedQuery
	stopTimeout    func() bool

	// share is nil until the server has the session.
	share *clientShare
	// waitStartNanoseconds is the Unix time since which the connection has waited for its caller, or 0.
	reservedBytes, executionCount, waitStartNanoseconds atomic.Int64

	// mutex protects activity, which other connections read.
	mutex    sync.Mutex
	activity activity
}

func (s *Server) serveConnection(ctx context.Context, socket net.Conn) {
	c := &connection{
		server: s, socket: socket, stream: transport.UseRawSyscalls(socket), startTime: time.Now(), closed: make(chan struct{}),
		statements: map[string]*preparedStatement{}, portals: map[string]*portal{},
	}
	c.ctx, c.terminate = context.WithCancel(ctx)
	context.AfterFunc(c.ctx, func() { socket.Close() })
	defer func() {
		if c.terminate(); c.share != nil {
			c.endScope(0, false)
			c.releaseMemory(c.reservedBytes.Load())
			s.removeSession(c)
		}
		close(c.closed)
	}()
	if err := catchError(func() {
		if c.startSession() {
			c.serveMessages()
		}
	}); err != nil {
		c.sendError("FATAL", err)
		c.flushOutput()
	}
}

func catchError(run func()) (err error) {
	defer value.RecoverError(&err)
	run()
	return nil
}

// raiseError panics unless err is nil. code applies if err has no SQLSTATE.
func raiseError(code string, err error) {
	if err != nil {
		panic(value.WrapError(code, err))
	}
}

// readStartupMessage does not read ahead, so that no plaintext passes for a part of the TLS stream.
func (c *connection) readStartupMessage() (code uint32, body []byte) {
	var byteCount uint32
	raiseError(protocolViolation, binary.Read(c.stream, binary.BigEndian, &byteCount))
	if byteCount < 8 || byteCount > maxStartupBytes {
		panic(value.Errorf(protocolViolation, "the startup message has %d bytes, expected 8 to %d", byteCount, maxStartupBytes))
	}
	body = make([]byte, byteCount-4)
	_, err := io.ReadFull(c.stream, body)
	raiseError(protocolViolation, err)
	return binary.BigEndian.Uint32(body), body
}

// startSession returns false after a cancel request.
func (c *connection) startSession() bool {
	raiseError(protocolViolation, c.socket.SetDeadline(time.Now().Add(startupTimeout)))
	config, plaintext := c.server.config.TLS, c.stream
	code, body := c.readStartupMessage()
	for ; code == tlsRequestCode || code == gssRequestCode; code, body = c.readStartupMessage() {
		if code == tlsRequestCode && config != nil && c.stream == plaintext {
			c.output = append(c.output, 'S')
			c.flushOutput()
			c.stream = tls.Server(plaintext, config)
		} else {
			c.output = append(c.output, 'N')
			c.flushOutput()
		}
	}
	if code == cancelRequestCode { // The key authorizes it: most clients send it without TLS.
		var request pgproto3.CancelRequest
		raiseError(protocolViolation, request.Decode(body))
		if target := c.server.findSession(request.ProcessID); target != nil && subtle.ConstantTimeCompare(target.secretKey[:], request.SecretKey) == 1 {
			target.cancelQuery()
		}
		c.stream.Close() // With TLS, libpq waits for the close_notify alert.
		return false
	}
	if config != nil && c.stream == plaintext {
		panic(value.Errorf(invalidAuthorization, "this port needs TLS with a client certificate: set sslmode, sslrootcert, sslcert and sslkey"))
	}
	c.identity = transport.GetIdentity(c.stream)
	raiseError(invalidAuthorization, access.Authorize(c.identity, pb.Right_RIGHT_NONE, nil))
	var startup pgproto3.StartupMessage
	raiseError(protocolViolation, startup.Decode(body))
	c.applyStartupMessage(&startup)
	_, _ = rand.Read(c.secretKey[:])
	c.server.addSession(c)
	raiseError(protocolViolation, c.socket.SetDeadline(time.Time{}))
	c.sendMessage(&pgproto3.AuthenticationOk{})
	c.reportSettings(len(reportedSettings))
	c.sendMessage(&pgproto3.BackendKeyData{ProcessID: c.processID, SecretKey: c.secretKey[:]})
	c.sendReady()
	return true
}

func (c *connection) applyStartupMessage(startup *pgproto3.StartupMessage) {
	// The certificate decides the rights, whatever user the caller names.
	c.UserName = value.Name.Parse(nil, cmp.Or(c.identity.Name, startup.Parameters["user"])).GetText()
	c.DatabaseName = value.Name.Parse(nil, cmp.Or(startup.Parameters["database"], startup.Parameters["user"])).GetText()
	c.ListTables = func(ctx context.Context) ([]client.TableInfo, error) {
		return extension.ListRecentTables(ctx, c.getDatabase().client)
	}
	c.session = sql.NewSession(sql.SessionOptions{
		Database: c, FindRelation: catalog.FindRelation, Extension: c, EndScope: c.endScope,
		StatementMemoryBytes: c.server.config.MemoryBytes / 2, ReserveMemory: func(byteCount int64) { c.reserveMemory(byteCount) },
	})
	for option := range strings.FieldsSeq(startup.Parameters["options"]) {
		if option != "-c" {
			name, text, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(option, "--"), "-c"), "=")
			raiseError(protocolViolation, c.session.SetDefault(strings.ReplaceAll(name, "-", "_"), text))
		}
	}
	var unknownOptions []string
	for name, text := range startup.Parameters {
		switch {
		case strings.HasPrefix(name, "_pq_."):
			unknownOptions = append(unknownOptions, name)
		case name == "client_encoding" && text == "SQL_ASCII": // It asks for no conversion. psql sends it in the C locale.
		case name != "user" && name != "database" && name != "options":
			raiseError(protocolViolation, c.session.SetDefault(name, text))
		}
	}
	if startup.ProtocolVersion != pgproto3.ProtocolVersion30 || unknownOptions != nil {
		c.sendMessage(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: unknownOptions})
	}
}

func (c *connection) serveMessages() {
	reader := bufio.NewReader(c.stream)
	body := &io.LimitedReader{R: reader}
	// After an error in the extended protocol, the messages before the next Sync are skipped.
	for isSkipping := false; c.ctx.Err() == nil; {
		header, err := reader.Peek(5)
		if err != nil || header[0] == 'X' {
			return
		}
		kind, bodyBytes := header[0], int(int32(binary.BigEndian.Uint32(header[1:])))-4
		if bodyBytes < 0 || !strings.Contains("QPBDECHSFdcf", string(rune(kind))) {
			panic(value.Errorf(protocolViolation, "invalid message of type %q with %d bytes", kind, bodyBytes))
		}
		_, _ = reader.Discard(len(header))
		body.N = int64(bodyBytes)
		if isSkipping = isSkipping && kind != 'S'; !isSkipping {
			err = catchError(func() { c.receiveMessage(kind, body) })
		}
		_, _ = reader.Discard(int(body.N))
		if err != nil {
			c.session.FailTransaction()
			c.sendError("ERROR", err)
		}
		if !isSkipping && (kind == 'Q' || kind == 'S' || kind == 'F') {
			c.sendReady()
		} else if isSkipping = isSkipping || err != nil; kind == 'H' || err != nil || len(c.output) >= flushBytes {
			c.flushOutput()
		}
	}
}

func (c *connection) receiveMessage(kind byte, source *io.LimitedReader) {
	if source.N > maxMessageBytes {
		panic(value.Errorf(value.ProgramLimitExceeded, "the message has %d bytes, and the limit is %d", source.N, maxMessageBytes))
	}
	// Small messages need no reservation, so that a caller can always close a statement.
	if source.N > flushBytes {
		defer c.releaseMemory(c.reserveMemory(source.N))
	}
	body := make([]byte, source.N)
	_, err := io.ReadFull(source, body)
	raiseError(protocolViolation, err)
	switch kind {
	case 'Q':
		message := decodeMessage[pgproto3.Query](body)
		c.decodeTexts(&message.String)
		c.runSimpleQuery(message.String)
	case 'P':
		message := decodeMessage[pgproto3.Parse](body)
		c.decodeTexts(&message.Name, &message.Query)
		c.parseStatement(message)
	case 'B':
		message := decodeMessage[pgproto3.Bind](body)
		c.decodeTexts(&message.DestinationPortal, &message.PreparedStatement)
		c.bindPortal(message)
	case 'D':
		message := decodeMessage[pgproto3.Describe](body)
		c.decodeTexts(&message.Name)
		c.describeObject(message)
	case 'E':
		message := decodeMessage[pgproto3.Execute](body)
		c.decodeTexts(&message.Portal)
		c.executePortal(c.getPortal(message.Portal), int64(int32(message.MaxRows)))
	case 'C':
		message := decodeMessage[pgproto3.Close](body)
		c.decodeTexts(&message.Name)
		c.closeObject(message)
	case 'F':
		panic(value.Unsupportedf("a function call message"))
	}
}

// decodeTexts converts each of texts from the client's encoding.
func (c *connection) decodeTexts(texts ...*string) {
	for _, text := range texts {
		*text = c.session.GetEncoding().DecodeText(*text)
	}
}

func decodeMessage[Message any, Pointer interface {
	*Message
	pgproto3.FrontendMessage
}](body []byte) *Message {
	message := new(Message)
	raiseError(protocolViolation, Pointer(message).Decode(body))
	return message
}

func (c *connection) sendMessage(message pgproto3.BackendMessage) {
	output, err := message.Encode(c.output)
	raiseError(value.ProgramLimitExceeded, err)
	c.output = output
}

func (c *connection) sendError(severity string, err error) {
	failure := value.WrapError(value.SystemError, err)
	if failure.Code == value.InternalError { // Only the caller gets the message, which may quote a value.
		c.server.config.Logger.Error("SQL statement failed with an internal error", "stack", failure.Cause)
	}
	text := c.session.GetEncoding().EncodeMessage(strings.ReplaceAll(strings.ToValidUTF8(failure.Message, "?"), "\x00", "?"))
	c.sendMessage(&pgproto3.ErrorResponse{Severity: severity, SeverityUnlocalized: severity, Code: failure.Code, Message: text, Routine: failure.Routine})
}

// reportSettings sends those of the first settingCount reportedSettings that have changed.
func (c *connection) reportSettings(settingCount int) {
	for index, name := range reportedSettings[:settingCount] {
		if text, _ := c.session.GetSetting(name); text != c.reportedValues[index] {
			c.reportedValues[index] = text
			c.sendMessage(&pgproto3.ParameterStatus{Name: name, Value: text})
		}
	}
}

func (c *connection) sendReady() {
	c.session.EndImplicitTransaction()
	status := c.session.GetTransactionStatus()
	c.reportSettings(variableSettingCount)
	c.mutex.Lock()
	c.activity.transactionStatus, c.activity.applicationName = status, c.reportedValues[0]
	c.mutex.Unlock()
	c.sendMessage(&pgproto3.ReadyForQuery{TxStatus: status})
	c.flushOutput()
}

// flushOutput ends the connection, and with it the running query, if the write fails.
func (c *connection) flushOutput() {
	c.flushCount++
	c.waitStartNanoseconds.Store(time.Now().UnixNano())
	if _, err := c.stream.Write(c.output); err != nil {
		c.terminate()
	}
	if c.output = c.output[:0]; cap(c.output) > 2*flushBytes {
		c.output = nil
	}
}
