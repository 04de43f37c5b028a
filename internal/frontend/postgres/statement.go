package postgres

import (
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/multigres/multigres/go/common/parser/ast"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

const (
	// The memory of a statement's syntax tree is estimated from its text.
	statementBaseBytes, bytesPerTextByte = 2 << 10, 64
	// suspendedPortalBytes estimates the stack and the pages of a scan that waits for the next Execute.
	suspendedPortalBytes = 1 << 20
	// maxUnreservedTextBytes lets a connection at its limit run ROLLBACK or DEALLOCATE.
	maxUnreservedTextBytes = 128
	maxRowBytes            = 64 << 20
)

type preparedStatement struct {
	// Statement is emptyStatement if text has only comments, or a command without a query.
	*sql.Statement
	// command, if set, is executed by the connection; see command.go.
	command       ast.Node
	text          string
	reservedBytes int64
	// declaredTypes are the parameter types of the Parse message, with nil for those that are inferred.
	declaredTypes []*value.Type
	// planBytes is the part of reservedBytes for the plan.
	planBytes int64
	// provisional is nil once the statement's columns are fixed.
	provisional *provisionalDescription
}

var emptyStatement = &sql.Statement{}

// A portal is a statement with its parameters, and the state of its execution.
type portal struct {
	statement     *preparedStatement
	parameters    []value.Value
	formats       formatCodes
	reservedBytes int64
	scopeID       int64
	creationTime  time.Time
	// isHeld lets the portal outlast the commit of its transaction.
	isHeld bool
	// isOpening suspends the execution before its first row; see openCursor.
	isOpening bool
	// copyFormat is set for COPY.
	copyFormat *copyFormat

	// conversion and settings are set by the first execution.
	conversion value.Context
	settings   string
	cancel     context.CancelCauseFunc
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
		c.executeSimpleStatement(statement)
	}
}

func (c *connection) executeSimpleStatement(statement *preparedStatement) {
	if planBytes := statement.CountPlanBytes(); planBytes > flushBytes {
		defer c.releaseMemory(c.reserveMemory(planBytes))
	}
	if c.getColumns(statement) != nil {
		c.describeRows(statement, nil)
	}
	c.executePortal(&portal{statement: statement}, 0)
}

func (c *connection) prepareStatement(text string, parsed sql.ParsedStatement, parameterTypes []*value.Type) *preparedStatement {
	c.session.CheckTransaction(parsed.Tree)
	prepared := &preparedStatement{Statement: emptyStatement, text: text, declaredTypes: parameterTypes}
	if prepared.command, parsed.Tree = splitCommand(parsed.Tree); parsed.Tree == nil {
		return prepared
	}
	ctx, cancel := context.WithCancelCause(c.ctx)
	defer cancel(nil)
	c.beginActivity(text, cancel)
	defer c.endActivity()
	var err error
	prepared.Statement, err = c.session.Prepare(ctx, parsed, parameterTypes)
	raiseError(value.SystemError, err)
	if prepared.ReadsTables() {
		prepared.provisional = &provisionalDescription{}
		prepared.AcceptColumns = func(columns []sql.Column) bool { return c.replaceColumns(prepared, columns) }
	}
	return prepared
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
	reservedBytes := c.reserveMemory(estimateStatementBytes(message.Query) + int64(len(message.Name)+bytesPerTextByte*len(parameterTypes)))
	defer func() {
		if c.statements[message.Name] == nil {
			c.releaseMemory(reservedBytes)
		}
	}()
	prepared := &preparedStatement{Statement: emptyStatement}
	statements, err := sql.Parse(message.Query)
	raiseError(value.SyntaxError, err)
	if len(statements) > 1 {
		panic(value.Errorf(value.SyntaxError, "cannot insert multiple commands into a prepared statement"))
	} else if len(statements) == 1 {
		prepared = c.prepareStatement(message.Query, statements[0], parameterTypes)
	}
	if message.Name != "" {
		c.confirmColumns(prepared)
	}
	prepared.planBytes = c.reserveMemory(prepared.CountPlanBytes())
	c.statements[message.Name], prepared.reservedBytes = prepared, reservedBytes+prepared.planBytes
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
	}
	statement := c.getStatement(message.PreparedStatement)
	if len(message.Parameters) != len(statement.ParameterTypes) {
		panic(value.Errorf(protocolViolation, "got %d parameters, expected %d", len(message.Parameters), len(statement.ParameterTypes)))
	}
	p := &portal{statement: statement, parameters: make([]value.Value, len(message.Parameters)), formats: checkFormats(message.ResultFormatCodes, len(c.getColumns(statement)))}
	if message.PreparedStatement == "" {
		c.checkDescribedQuery(statement)
	}
	if statement.provisional != nil {
		statement.provisional.formats = p.formats
	}
	if message.DestinationPortal != "" { // Its execution begins before its description.
		c.confirmColumns(statement)
	}
	c.ForgetTables() // A parameter of type regclass may name a new table.
	formats, conversion := checkFormats(message.ParameterFormatCodes, len(p.parameters)), c.session.NewChargedContext(c.ctx)
	defer conversion.Memory.ReleaseAll()
	for index, field := range message.Parameters {
		if t := statement.ParameterTypes[index]; field != nil && formats.getCode(index) == pgproto3.BinaryFormat {
			p.parameters[index] = decodeBinary(&conversion, t, field)
		} else if field != nil {
			p.parameters[index] = t.Parse(&conversion, conversion.Encoding.DecodeText(string(field)))
		}
		conversion.Memory.ReserveBytes(p.parameters[index].CountIndirectBytes())
	}
	conversion.Memory.ReleaseAll()
	c.addPortal(message.DestinationPortal, p)
	if c.sendMessage(&pgproto3.BindComplete{}); message.DestinationPortal != "" && statement.command == nil {
		c.openCursor(p)
	}
}

// addPortal reserves the portal's statement again, because it keeps that in memory after a Close.
func (c *connection) addPortal(name string, p *portal) {
	if c.portals[name] != nil {
		panic(value.Errorf(duplicateCursor, "portal %.64q already exists", name))
	}
	p.reservedBytes = c.reserveMemory(estimateStatementBytes(p.statement.text) + p.statement.CountPlanBytes() + int64(len(name)+value.CountBytes(p.parameters...)))
	c.portals[name], p.scopeID, p.creationTime = p, c.session.GetScopeID(), time.Now()
}

// executePortal sends at most maxRowCount rows, or all unless that is positive.
func (c *connection) executePortal(p *portal, maxRowCount int64) {
	switch {
	case p.statement.command != nil:
		c.confirmColumns(p.statement)
		c.sendMessage(&pgproto3.CommandComplete{CommandTag: []byte(c.executeCommand(p, maxRowCount))})
	case p.statement.Statement == emptyStatement:
		c.sendMessage(&pgproto3.EmptyQueryResponse{})
	default:
		isNew := p.cancel == nil
		rowCount := c.advancePortal(p, maxRowCount)
		if p.tag == "" {
			c.sendMessage(&pgproto3.PortalSuspended{})
			return
		} else if !isNew && strings.HasPrefix(p.tag, "SELECT") { // The tag counts the rows of this message.
			p.tag = "SELECT " + strconv.FormatInt(rowCount, 10)
		}
		c.sendMessage(&pgproto3.CommandComplete{CommandTag: []byte(p.tag)})
	}
}

// advancePortal returns the number of rows that it has sent. p.tag is empty until the statement has ended.
func (c *connection) advancePortal(p *portal, maxRowCount int64) (rowCount int64) {
	isNew, maySuspend := p.cancel == nil, maxRowCount > 0 && p.statement.Columns != nil
	if isNew {
		if maySuspend {
			p.reservedBytes += c.reserveMemory(suspendedPortalBytes)
		}
		ctx, cancel := context.WithCancelCause(c.ctx)
		p.conversion, p.settings, p.cancel = c.session.NewChargedContext(ctx), p.statement.FormatSettings(), cancel
	} else if c.session.CheckTransaction(nil); c.hasOtherSettings(p) {
		panic(value.Unsupportedf("continuing a portal or cursor after a change of the time zone, of the encoding, or of the settings that it reads,"))
	}
	c.beginActivity(p.statement.text, p.cancel)
	previousRowCount, isSuspended := p.rowCount, false
	if p.remainingRowCount = maxRowCount; isNew && maySuspend {
		p.resume, p.stop = iter.Pull(func(suspend func(struct{}) bool) { c.runPortal(p, suspend) })
	} else if isNew {
		c.runPortal(p, nil)
	}
	if p.resume != nil {
		_, isSuspended = p.resume()
	}
	p.statement.provisional = nil
	if p.duration += c.endActivity(); !isSuspended {
		c.finishPortal(p)
	}
	raiseError(value.SystemError, p.err)
	return p.rowCount - previousRowCount
}

// hasOtherSettings reports whether a setting that the result of p may depend on has changed since its execution began.
func (c *connection) hasOtherSettings(p *portal) bool {
	return c.session.NewContext(c.ctx).Location != p.conversion.Location || c.session.GetEncoding() != p.conversion.Encoding || p.statement.FormatSettings() != p.settings
}

func (c *connection) runPortal(p *portal, suspend func(struct{}) bool) {
	c.executionCount.Add(1)
	defer c.executionCount.Add(-1)
	execute := p.statement.Execute
	if p.isHeld {
		execute = p.executeHeld
	}
	p.tag, p.err = execute(p.conversion.Context, p.parameters, func(row []value.Value) error {
		if p.isOpening && !suspend(struct{}{}) {
			return sql.ErrStopped
		}
		c.sendRow(p, row)
		p.rowCount, p.remainingRowCount = p.rowCount+1, p.remainingRowCount-1
		if len(c.output) >= flushBytes {
			p.conversion.Memory.ReleaseAll()
			c.chargePages(cap(c.output))
			defer c.chargePages(-cap(c.output))
			if c.share.reservedBytes.Load() > c.server.config.MemoryBytes*7/8 { // The pages of many admitted scans have overdrawn the client's share.
				c.reserveMemory(0)
			}
			c.flushOutput()
			if c.waitStartNanoseconds.Store(0); p.conversion.Err() != nil {
				return context.Cause(p.conversion.Context)
			}
		}
		if p.remainingRowCount == 0 && !suspend(struct{}{}) {
			return sql.ErrStopped
		}
		return nil
	})
}

// sendRow encodes a DataRow in place, which pgproto3 would copy field by field.
func (c *connection) sendRow(p *portal, row []value.Value) {
	output := binary.BigEndian.AppendUint16(append(c.output, 'D', 0, 0, 0, 0), uint16(len(row)))
	if p.copyFormat != nil {
		output = append(c.output, 'd', 0, 0, 0, 0)
	}
	for index, field := range row {
		if t := p.statement.Columns[index].Type; p.copyFormat == nil {
			output = appendField(&p.conversion, output, t, field, p.formats.getCode(index))
		} else {
			output = p.copyFormat.appendField(&p.conversion, output, t, field, index, len(row))
			checkRowBytes(&p.conversion, output)
		}
	}
	binary.BigEndian.PutUint32(output[len(c.output)+1:], uint32(len(output)-len(c.output)-1))
	c.output = output
}

func checkRowBytes(conversion *value.Context, output []byte) {
	if len(output) > maxRowBytes {
		panic(value.Errorf(value.ProgramLimitExceeded, "a row of the result has more than %d bytes", maxRowBytes))
	} else if len(output) > 2*flushBytes {
		conversion.RequireMemory(len(output))
	}
}

// chargeNewPlan follows an execution, which may have planned statement again. An excess fails the next reservation.
func (c *connection) chargeNewPlan(statement *preparedStatement) {
	if growth := statement.CountPlanBytes() - statement.planBytes; growth != 0 && statement.reservedBytes > 0 {
		c.chargeMemory(growth, 1)
		statement.planBytes, statement.reservedBytes = statement.planBytes+growth, statement.reservedBytes+growth
	}
}

// finishPortal ends the execution, if there is one, and logs it if it was slow.
func (c *connection) finishPortal(p *portal) {
	if p.stop != nil {
		p.stop()
	}
	if p.cancel != nil {
		p.cancel(nil)
		p.conversion.Memory.ReleaseAll()
		c.chargeNewPlan(p.statement)
	}
	if p.duration >= slowQueryDuration {
		code := "00000"
		if p.err != nil && !errors.Is(p.err, sql.ErrStopped) { // Its message may quote a key or a value.
			code = value.WrapError(value.SystemError, p.err).Code
		}
		c.server.config.Logger.Warn("slow query", "client", c.UserName, "pid", c.processID, "duration_ms", p.duration.Milliseconds(),
			"row_count", p.rowCount, "sqlstate", code, "query", sql.RemoveConstants(p.statement.text))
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

// endScope is sql.SessionOptions.EndScope. PostgreSQL computes a held cursor with the settings of its commit, so one that began with others is closed.
func (c *connection) endScope(firstScopeID int64, isCommitted bool) {
	for name, p := range c.portals {
		if p.scopeID >= firstScopeID && (!p.isHeld || !isCommitted || c.hasOtherSettings(p)) {
			c.closePortal(name)
		}
	}
}

func (c *connection) closeStatement(name string) {
	if statement := c.statements[name]; statement != nil {
		c.releaseMemory(statement.reservedBytes)
		statement.reservedBytes = 0
		delete(c.statements, name)
	}
}
