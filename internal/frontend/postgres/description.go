package postgres

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// A provisionalDescription lets a statement that was planned with a stale schema change its columns, until the caller
// can have seen them. The servers check the schema in the first execution, which usually precedes the next flush.
type provisionalDescription struct {
	// formats are those of the statement's latest portal.
	formats formatCodes
	// Unless end is 0, the RowDescription was connection.output[start:end] after flushCount flushes.
	flushCount, start, end int
	// isConfirming is set by confirmColumns. An execution without a description must keep the columns, which the caller knows from elsewhere.
	isConfirming bool
}

// A describedQuery identifies the latest description of the unnamed statement. asyncpg parses the text again, and decodes
// the rows by that description. In PostgreSQL, a lock keeps the table's columns in between.
type describedQuery struct{ parseHash, typesHash [sha256.Size]byte }

func identifyQuery(statement *preparedStatement) *describedQuery {
	return &describedQuery{sha256.Sum256(fmt.Append(nil, statement.declaredTypes, statement.text)), sha256.Sum256(fmt.Append(nil, statement.ParameterTypes, statement.Columns))}
}

// checkDescribedQuery precedes each Bind of the unnamed statement.
func (c *connection) checkDescribedQuery(statement *preparedStatement) {
	if c.describedQuery == nil {
		return
	}
	if described, current := c.describedQuery, identifyQuery(statement); current.parseHash == described.parseHash {
		if c.describedQuery, statement.provisional = nil, nil; *current != *described {
			panic(sql.NewChangedColumnsError())
		}
	}
}

func (c *connection) describeObject(message *pgproto3.Describe) {
	if message.ObjectType == 'P' {
		p := c.getPortal(message.Name)
		if c.describeRows(p.statement, p.formats); len(c.output) >= flushBytes {
			c.confirmColumns(p.statement)
		}
		return
	}
	statement := c.getStatement(message.Name)
	if c.confirmColumns(statement); message.Name == "" && statement.ReadsTables() {
		c.describedQuery = identifyQuery(statement)
	}
	description := &pgproto3.ParameterDescription{}
	for _, t := range statement.ParameterTypes {
		description.ParameterOIDs = append(description.ParameterOIDs, t.OID)
	}
	c.sendMessage(description)
	c.describeRows(statement, nil)
}

func (c *connection) describeRows(statement *preparedStatement, formats formatCodes) {
	start := len(c.output)
	c.sendColumns(c.getColumns(statement), formats)
	if statement.command != nil { // The description is not that of its query.
		return
	}
	if statement.provisional != nil && statement.provisional.end == 0 {
		*statement.provisional = provisionalDescription{formats: formats, flushCount: c.flushCount, start: start, end: len(c.output)}
	} else {
		statement.provisional = nil
	}
}

func (c *connection) sendColumns(columns []sql.Column, formats formatCodes) {
	if columns == nil {
		c.sendMessage(&pgproto3.NoData{})
		return
	}
	fields := make([]pgproto3.FieldDescription, len(columns))
	for index, column := range columns {
		fields[index] = pgproto3.FieldDescription{
			Name: c.session.GetEncoding().EncodeSuffix([]byte(column.Name), 0), DataTypeOID: column.Type.OID, DataTypeSize: column.Type.Size, TypeModifier: -1, Format: formats.getCode(index),
		}
	}
	c.sendMessage(&pgproto3.RowDescription{Fields: fields})
}

// replaceColumns is sql.Statement.AcceptColumns.
func (c *connection) replaceColumns(statement *preparedStatement, columns []sql.Column) (isAccepted bool) {
	sent := statement.provisional
	if sent == nil || len(sent.formats) > 1 || sent.end > 0 && (sent.flushCount != c.flushCount || sent.end != len(c.output)) {
		return false
	}
	if sent.end == 0 {
		return sent.isConfirming
	}
	c.output = c.output[:sent.start]
	c.sendColumns(columns, sent.formats)
	sent.end = len(c.output)
	return true
}

// confirmColumns fixes the columns of a statement that the caller may see before an execution.
func (c *connection) confirmColumns(statement *preparedStatement) {
	// A request to the coordinators would double the time of a short query, so only a likely change gets one.
	if statement.provisional == nil || statement.command == nil && !statement.ExpandsStar() {
		statement.provisional = nil
		return
	}
	ctx, cancel := context.WithCancelCause(c.ctx)
	defer cancel(nil)
	c.beginActivity(statement.text, cancel)
	defer c.endActivity()
	statement.provisional.isConfirming = true
	err := statement.ReloadColumns(ctx)
	statement.provisional = nil
	c.chargeNewPlan(statement)
	raiseError(value.SystemError, err)
}
