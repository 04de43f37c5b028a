package postgres

import (
	"context"
	"encoding/binary"
	"iter"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

const (
	// The memory of a statement's syntax tree and plan is estimated from its text.
	statementBaseBytes, bytesPerTextByte = 2 << 10, 64
	// suspendedPortalBytes estimates the stack and the pages of a scan that waits for the next Execute.
	suspendedPortalBytes = 1 << 20
	// maxUnreservedTextBytes lets a connection at its limit run ROLLBACK or DEALLOCATE.
	maxUnreservedTextBytes = 128
	// maxColumnCount is PostgreSQL's limit.
	maxColumnCount = 1664
	maxRowBytes    = 64 << 20
)

type preparedStatement struct {
	// Statement is emptyStatement if text has only comments.
	*sql.Statement
	text          string
	reservedBytes int64
}

var emptyStatement = &sql.Statement{}

// A portal is a statement with its parameters, and the state of its execution.
type portal struct {
	statement     *preparedStatement
	parameters    []value.Value
	formats       formatCodes
	reservedBytes int64

	ctx    context.Context
	cancel context.CancelFunc
	// remainingRowCount is how many more rows this Execute may send. It is negative without a limit.
	remainingRowCount, rowCount int64
	// resume and stop control the coroutine of an execution with a limit.
	resume func() (struct{}, bool)
	stop   func()
	tag    string
	err    error
	// duration excludes the time between two Execute messages.
	duration time.Duration
}

// formatCodes has no entry for text, one for all fields, or one for each field.
type formatCodes []int16

func (f formatCodes) getCode(index int) int16 {
	if len(f) == 0 {
		return pgproto3.TextFormat
	}
	return f[min(index, len(f)-1)]
}

func checkFormats(codes []int16, fieldCount int) formatCodes {
	if len(codes) > 1 && len(codes) != fieldCount {
		panic(value.Errorf(protocolViolation, "got %d format codes for %d fields", len(codes), fieldCount))
	}
	for _, code := range codes {
		if code != pgproto3.TextFormat && code != pgproto3.BinaryFormat {
			panic(value.Errorf(value.InvalidParameterValue, "format code is %d, expected 0 or 1", code))
		}
	}
	return codes
}

// estimateStatementBytes leaves a text that is too long to the error of sql.Parse.
func estimateStatementBytes(text string) int64 {
	if len(text) > sql.MaxStatementBytes {
		return 0
	}
	return statementBaseBytes + bytesPerTextByte*int64(len(text))
}

func (c *connection) runSimpleQuery(text string) {
	c.closePortal("")
	c.closeStatement("")
	if len(text) > maxUnreservedTextBytes {
		defer c.releaseMemory(c.reserveMemory(estimateStatementBytes(text)))
	}
	statements, err := sql.Parse(text)
	raiseError(value.SyntaxError, err)
	if len(statements) == 0 {
		c.sendMessage(&pgproto3.EmptyQueryResponse{})
	}
	for _, parsed := range statements {
		statement := c.prepareStatement(text, parsed, nil)
		if len(statement.ParameterTypes) > 0 {
			panic(value.Errorf(value.UndefinedParameter, "there is no parameter $%d", len(statement.ParameterTypes)))
		}
		if statement.Columns != nil {
			c.describeRows(statement, nil)
		}
		c.executePortal(&portal{statement: &preparedStatement{Statement: statement, text: text}}, 0)
	}
}

func (c *connection) prepareStatement(text string, parsed sql.ParsedStatement, parameterTypes []*value.Type) *sql.Statement {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	c.beginActivity(text, cancel)
	defer c.endActivity()
	statement, err := c.session.Prepare(ctx, parsed, parameterTypes)
	raiseError(value.SystemError, err)
	if len(statement.Columns) > maxColumnCount {
		panic(value.Errorf("54011", "the result has %d columns, and the limit is %d", len(statement.Columns), maxColumnCount))
	}
	return statement
}

func (c *connection) parseStatement(message *pgproto3.Parse) {
	if message.Name == "" {
		c.closeStatement("")
	} else if c.statements[message.Name] != nil {
		panic(value.Errorf(duplicateStatement, "prepared statement %.64q already exists", message.Name))
	}
	parameterTypes := make([]*value.Type, len(message.ParameterOIDs))
	for index, oid := range message.ParameterOIDs {
		if parameterTypes[index] = value.FindType(oid); parameterTypes[index] == nil && oid != 0 && oid != value.Unknown.OID {
			panic(value.Unsupportedf("the type with OID %d of parameter $%d", oid, index+1))
		}
	}
	prepared := &preparedStatement{Statement: emptyStatement, text: message.Query}
	prepared.reservedBytes = c.reserveMemory(estimateStatementBytes(message.Query) + int64(len(message.Name)+bytesPerTextByte*len(parameterTypes)))
	defer func() {
		if c.statements[message.Name] == nil {
			c.releaseMemory(prepared.reservedBytes)
		}
	}()
	statements, err := sql.Parse(message.Query)
	raiseError(value.SyntaxError, err)
	if len(statements) > 1 {
		panic(value.Errorf(value.SyntaxError, "cannot insert multiple commands into a prepared statement"))
	} else if len(statements) == 1 {
		prepared.Statement = c.prepareStatement(message.Query, statements[0], parameterTypes)
	}
	c.statements[message.Name] = prepared
	c.sendMessage(&pgproto3.ParseComplete{})
}

func (c *connection) getStatement(name string) *preparedStatement {
	if c.statements[name] == nil {
		panic(value.Errorf(invalidStatementName, "prepared statement %.64q does not exist", name))
	}
	return c.statements[name]
}

func (c *connection) getPortal(name string) *portal {
	if c.portals[name] == nil {
		panic(value.Errorf(invalidCursorName, "portal %.64q does not exist", name))
	}
	return c.portals[name]
}

func (c *connection) bindPortal(message *pgproto3.Bind) {
	if message.DestinationPortal == "" {
		c.closePortal("")
	} else if c.portals[message.DestinationPortal] != nil {
		panic(value.Errorf(duplicateCursor, "portal %.64q already exists", message.DestinationPortal))
	}
	statement := c.getStatement(message.PreparedStatement)
	if len(message.Parameters) != len(statement.ParameterTypes) {
		panic(value.Errorf(protocolViolation, "got %d parameters, expected %d", len(message.Parameters), len(statement.ParameterTypes)))
	}
	p := &portal{statement: statement, parameters: make([]value.Value, len(message.Parameters)), formats: checkFormats(message.ResultFormatCodes, len(statement.Columns))}
	c.ForgetTables() // A parameter of type regclass may name a new table.
	formats, conversion := checkFormats(message.ParameterFormatCodes, len(p.parameters)), c.session.NewContext(c.ctx)
	for index, field := range message.Parameters {
		if t := statement.ParameterTypes[index]; field != nil && formats.getCode(index) == pgproto3.BinaryFormat {
			p.parameters[index] = decodeBinary(&conversion, t, field)
		} else if field != nil {
			p.parameters[index] = t.Parse(&conversion, string(field))
		}
	}
	// A portal keeps its statement in memory, also after that is closed.
	p.reservedBytes = c.reserveMemory(statement.reservedBytes + int64(len(message.DestinationPortal)+value.CountBytes(p.parameters...)))
	c.portals[message.DestinationPortal] = p
	c.sendMessage(&pgproto3.BindComplete{})
}

func (c *connection) describeObject(message *pgproto3.Describe) {
	if message.ObjectType == 'P' {
		p := c.getPortal(message.Name)
		c.describeRows(p.statement.Statement, p.formats)
		return
	}
	statement := c.getStatement(message.Name)
	description := &pgproto3.ParameterDescription{}
	for _, t := range statement.ParameterTypes {
		description.ParameterOIDs = append(description.ParameterOIDs, t.OID)
	}
	c.sendMessage(description)
	c.describeRows(statement.Statement, nil)
}

func (c *connection) describeRows(statement *sql.Statement, formats formatCodes) {
	if statement.Columns == nil {
		c.sendMessage(&pgproto3.NoData{})
		return
	}
	fields := make([]pgproto3.FieldDescription, len(statement.Columns))
	for index, column := range statement.Columns {
		fields[index] = pgproto3.FieldDescription{
			Name: []byte(column.Name), DataTypeOID: column.Type.OID, DataTypeSize: column.Type.Size, TypeModifier: -1, Format: formats.getCode(index),
		}
	}
	c.sendMessage(&pgproto3.RowDescription{Fields: fields})
}

// executePortal sends at most maxRowCount rows, or all if that is zero.
func (c *connection) executePortal(p *portal, maxRowCount uint32) {
	if p.statement.Statement == emptyStatement {
		c.sendMessage(&pgproto3.EmptyQueryResponse{})
		return
	}
	isNew := p.ctx == nil
	if isNew {
		if maxRowCount > 0 && p.statement.Columns != nil {
			p.reservedBytes += c.reserveMemory(suspendedPortalBytes)
		}
		p.ctx, p.cancel = context.WithCancel(c.ctx)
	} else if c.session.GetTransactionStatus() == 'E' {
		panic(value.Errorf(value.InFailedTransaction, "current transaction is aborted, commands ignored until end of transaction block"))
	}
	c.beginActivity(p.statement.text, p.cancel)
	p.remainingRowCount = int64(maxRowCount)
	previousRowCount := p.rowCount
	if isNew && maxRowCount == 0 {
		c.runPortal(p, nil)
	} else if isNew {
		p.resume, p.stop = iter.Pull(func(suspend func(struct{}) bool) { c.runPortal(p, suspend) })
	}
	isSuspended := false
	if p.resume != nil {
		_, isSuspended = p.resume()
	}
	p.duration += c.endActivity()
	if isSuspended {
		c.sendMessage(&pgproto3.PortalSuspended{})
		return
	}
	c.finishPortal(p)
	raiseError(value.SystemError, p.err)
	if !isNew && strings.HasPrefix(p.tag, "SELECT") { // The tag counts the rows of this message.
		p.tag = "SELECT " + strconv.FormatInt(p.rowCount-previousRowCount, 10)
	}
	c.sendMessage(&pgproto3.CommandComplete{CommandTag: []byte(p.tag)})
}

func (c *connection) runPortal(p *portal, suspend func(struct{}) bool) {
	conversion := c.session.NewContext(p.ctx)
	p.tag, p.err = p.statement.Execute(p.ctx, p.parameters, func(row []value.Value) error {
		c.sendRow(&conversion, p, row)
		if p.rowCount, p.remainingRowCount = p.rowCount+1, p.remainingRowCount-1; p.remainingRowCount == 0 && !suspend(struct{}{}) {
			return sql.ErrStopped
		}
		if len(c.output) < flushBytes {
			return nil
		}
		c.flushOutput()
		return p.ctx.Err()
	})
}

// sendRow encodes a DataRow in place, which pgproto3 would copy field by field.
func (c *connection) sendRow(conversion *value.Context, p *portal, row []value.Value) {
	output := binary.BigEndian.AppendUint16(append(c.output, 'D', 0, 0, 0, 0), uint16(len(row)))
	for index, field := range row {
		if output = appendField(conversion, output, p.statement.Columns[index].Type, field, p.formats.getCode(index)); len(output) > maxRowBytes {
			panic(value.Errorf(value.ProgramLimitExceeded, "a row of the result has more than %d bytes", maxRowBytes))
		}
	}
	binary.BigEndian.PutUint32(output[len(c.output)+1:], uint32(len(output)-len(c.output)-1))
	c.output = output
}

// finishPortal ends the execution, if there is one, and logs it if it was slow.
func (c *connection) finishPortal(p *portal) {
	if p.stop != nil {
		p.stop()
	}
	if p.cancel != nil {
		p.cancel()
	}
	if p.duration >= slowQueryDuration {
		c.server.config.Logger.Warn("slow query", "client", c.UserName, "pid", c.processID, "duration_ms", p.duration.Milliseconds(),
			"row_count", p.rowCount, "error", p.err, "query", p.statement.text)
	}
	p.duration = 0
}

func (c *connection) closeObject(message *pgproto3.Close) {
	if message.ObjectType == 'P' {
		c.closePortal(message.Name)
	} else {
		c.closeStatement(message.Name)
	}
	c.sendMessage(&pgproto3.CloseComplete{})
}

func (c *connection) closePortal(name string) {
	if p := c.portals[name]; p != nil {
		c.finishPortal(p)
		c.releaseMemory(p.reservedBytes)
		delete(c.portals, name)
	}
}

func (c *connection) closePortals() {
	for name := range c.portals {
		c.closePortal(name)
	}
}

func (c *connection) closeStatement(name string) {
	if statement := c.statements[name]; statement != nil {
		c.releaseMemory(statement.reservedBytes)
		delete(c.statements, name)
	}
}

// deallocateStatements is sql.SessionOptions.Deallocate.
func (c *connection) deallocateStatements(name string) {
	if name != "" {
		c.getStatement(name)
		c.closeStatement(name)
		return
	}
	for name := range c.statements {
		if name != "" {
			c.closeStatement(name)
		}
	}
}
